package connect_test

import (
	"errors"
	"testing"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Bugs 4736 and 5448.
func TestAHomeThatWasBoughtOnAFailingDiskOutlastsACrash(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*disk){
		"from the start": func(d *disk) { d.err = errors.New("the disk is read-only") },
		"from the puzzle's first save": func(d *disk) {
			d.fills = func(saving []byte) bool {
				w, err := wallet.Decode(saving)
				return err == nil && w.Puzzle != nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := w.blockedWith(nil)
				spoil(d)
				s := w.open(d, 0)
				w.dial(s)
				s.Close()
				if w.wantHomes(2); d.err == nil {
					t.Fatal("the disk never failed")
				}

				w.with(func() { w.member = amending(func(s *message.Standing) { s.Left = true }) })
				w.dial(w.openConfig(connect.Config{PuzzleCap: 1}, &disk{saved: d.saved}, 0))
				w.wantHomes(2)
			})
		})
	}
}
