package connect_test

import (
	"io"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

// Bug 4391. Sites at port 9 take connections, and send nothing.
func TestTheStatusSaysWhenSitesDoNotAnswer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		targets []string
		silent  bool
	}{
		"one site, again and again":  {[]string{"a:9", "a:9", "a:9"}, true},
		"all but one that is polled": {[]string{"echo:7", "a:9", "b:9", "c:9", "echo:7"}, true},
		"control: two tries":         {[]string{"a:9", "b:9"}, false},
		"control: one site is down":  {[]string{"a:9", "a:9", "a:9", "echo:7"}, false},
	} {
		fakeclock.Run(t, func(t *testing.T) {
			w := newWorld(t)
			s := w.open(w.restarted(), 0)
			for _, target := range c.targets {
				if target == "echo:7" {
					w.dial(s)
				} else if _, err := s.Dial(w.context(), target); err != nil {
					t.Fatal(err)
				}
			}
			if time.Sleep(20 * time.Second); s.Status().SitesSilent != c.silent {
				t.Errorf("%s: %+v", name, s.Status())
			}
			if time.Sleep(2 * time.Minute); s.Status().SitesSilent {
				t.Errorf("%s: it says so for good", name)
			}
			w.wantHomes(1)
		})
	}
}

// Bug 5095.
func TestALongDownloadShowsThatSitesAnswer(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s := w.open(w.restarted(), 0)
		w.dial(s)
		time.Sleep(3 * time.Minute)
		for range 3 {
			s.Dial(w.context(), "a:9")
		}
		if time.Sleep(20 * time.Second); s.Status().SitesSilent {
			t.Error("it says that they do not")
		}
	})
}

// Bug 5094. The relay is sound, and the line was not tried.
func TestTwoStallsAreNotCalledAFreezingLine(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		conns := make(chan *mutedConn, 100)
		s, told := w.openFiltered(new(disk), machine.LineFrozen, func(c net.Conn) net.Conn {
			muted := &mutedConn{Conn: c}
			conns <- muted
			return muted
		})
		conn, page := w.dial(s), make([]byte, 1000)
		for range 3 {
			conn.Write(page)
			if _, err := io.ReadFull(conn, page); err != nil {
				t.Fatal(err)
			}
			for len(conns) > 0 {
				(<-conns).muted.Store(true)
			}
		}
		select {
		case <-told:
			t.Error("the person was told that their line freezes")
		default:
		}
	})
}

// Bug 4052. One stall has left the guess in the wallet.
func TestAGuessThatTheLineFreezesIsNotToldAndIsSoonDropped(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		d.edit(t, func(saved *wallet.Wallet) { saved.Frozen = true })
		s := w.open(d, 0)
		before := s.Status().Line
		w.dial(s)
		time.Sleep(time.Second)
		s.Close()
		if saved, _ := wallet.Decode(d.saved); before != "" || s.Status().Line != "" || saved.Frozen {
			t.Errorf("it said %q and then %q, and keeps the guess: %v", before, s.Status().Line, saved.Frozen)
		}
	})
}
