package connect_test

import (
	"errors"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAFailedSaveIsTriedAgain(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"soon", "at the close", "in vain"} {
		fakeclock.Run(t, func(t *testing.T) {
			w, d := newWorld(t), &disk{err: errors.New("the disk is full")}
			s := w.open(d, 0)
			w.dial(s)
			time.Sleep(20 * time.Second) // By then nothing else has it save.
			if when == "in vain" {
				if !errors.Is(s.Close(), d.err) {
					t.Error("Close does not say that the wallet is lost")
				}
				return
			}
			d.Lock()
			d.err = nil
			d.Unlock()
			if when == "soon" {
				time.Sleep(5 * time.Second)
			} else if err := s.Close(); err != nil {
				t.Error(err)
			}
			file, _ := d.Load()
			if saved, _ := wallet.Decode(file); saved.Identity == nil || s.Status().SaveError != "" {
				t.Errorf("the identity was not saved %s: %q", when, s.Status().SaveError)
			}
		})
	}
}
