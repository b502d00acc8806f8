package portal_test

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

// A laggard holds up every status message with seats, whose grants name the relay. If it held up
// a probe's bytes too, the whole uplink would seem slow, and that excuses a late message.
type laggard struct {
	net.Conn
	relay record.Key
	busy  *atomic.Bool
}

func (c laggard) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if bytes.Contains(p[:n], c.relay[:]) && c.busy.Load() {
		time.Sleep(uplink.MaxStatusDelay + 200*time.Millisecond)
	}
	return n, err
}

// A relay ignores the seats in a late status message. However many were late, it must not wait a lease for the next.
func TestRelayThatWasBusyGetsItsStatusAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		var busy atomic.Bool
		r := w.newRelay(100)
		r.Hooks.Portal = func(c net.Conn) net.Conn { return laggard{c, r.key, &busy} }
		w.enrol(r)
		time.Sleep(epoch - 8*time.Second) // until an epoch has just begun, so that the portal has no other news
		busy.Store(true)
		w.council.seat(r.key, 7)
		time.Sleep(3 * time.Second)
		if busy.Store(false); w.listed(7) {
			w.Fatal("it took a late status message, so this shows nothing")
		}
		w.await("a registration", 3*time.Second, func() bool { return w.listed(7) })
	})
}

// A meter counts what a relay reads from its portal.
type meter struct {
	net.Conn
	read *atomic.Int64
}

func (c meter) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

// Volunteers pay for their status messages, so one member must not be able to make news at will.
func TestAMemberThatKeepsChangingItsWordCausesNoStatusMessages(t *testing.T) {
	inWorld(t, func(w *world) {
		var read atomic.Int64
		r := w.newRelay(100)
		r.Hooks.Portal = func(c net.Conn) net.Conn { return meter{c, &read} }
		w.serve(r, 7)
		time.Sleep(5 * time.Second)
		var lies byte
		w.council.locked(func() {
			w.council.lie = func(member uint16, c *control.Changes) {
				if member != 1 {
					return
				}
				epoch := w.council.Params().EpochAt(time.Now())
				last := control.Grants{Epoch: epoch, All: true}
				if lies++; lies%3 > 0 { // two wrong signatures, and then none
					last.Endorsed = w.council.endorse(line{member, w.portals[0].key}, r.key, epoch)
					last.Endorsed[0].Endorsement.Signature[0] = lies
				}
				c.Grants = []control.Grants{last}
			}
		})
		read.Store(0)
		for range 200 {
			w.council.locked(w.council.news.Notify)
			time.Sleep(10 * time.Millisecond)
		}
		if read.Load() > 4<<10 {
			w.Errorf("the relay read %d bytes", read.Load())
		}
	})
}
