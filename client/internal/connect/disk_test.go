package connect_test

import (
	"testing"

	"example.com/hopscotch/client/internal/wallet"
)

// A disk that fails has never stopped a client. One that did not answer stopped its puzzles.
func TestAClientConnectsThoughItsDiskHangs(t *testing.T) {
	t.Parallel()
	w, d := newWorld(t), new(disk)
	s := w.open(d, 0)
	func() {
		d.Lock()
		defer d.Unlock()
		w.dial(s)
		if s.Status().SaveError == "" {
			t.Error("the user is not told")
		}
	}()
	s.Close()
	if saved, err := wallet.Decode(d.saved); err != nil || saved.Identity == nil || s.Status().SaveError != "" {
		t.Errorf("once the disk answered, the identity was not saved: %v, %q", err, s.Status().SaveError)
	}
}
