package portal_test

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/uplink"
)

// A laggard holds up the reads that late picks, for longer than a status message may wait.
type laggard struct {
	net.Conn
	late func(read []byte) bool
}

func (c laggard) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.late(p[:n]) {
		time.Sleep(uplink.MaxStatusDelay + 200*time.Millisecond)
	}
	return n, err
}

// A relay ignores the seats in a late status message. However many were late, it must not wait a lease for the next.
func TestRelayThatWasBusyGetsItsStatusAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		var busy atomic.Bool
		r := w.newRelay(100)
		// Only status messages with seats, whose grants name the relay, are late.
		late := func(read []byte) bool { return busy.Load() && bytes.Contains(read, r.key[:]) }
		r.Hooks.Portal = func(c net.Conn) net.Conn { return laggard{c, late} }
		w.enrol(r)
		time.Sleep(epoch - 8*time.Second) // until an epoch has just begun, so that the portal has no other news
		busy.Store(true)
		w.council.seat(r.key, 7)
		time.Sleep(3 * time.Second)
		defer time.Sleep(time.Second) // Closing an uplink during a late read would stop the fake clock.
		if w.listed(7) {
			w.Fatal("it took a late status message, so this shows nothing")
		}
		busy.Store(false) // Only now, or a prompt message could get it listed during that lookup.
		w.await("a registration", 3*time.Second, func() bool { return w.listed(7) })
	})
}

// If other reads are late too, so may be the round trip by which the relay judges a status
// message, and it may take a late one. Either way it must register as soon.
func TestRelayWhoseWholeUplinkWasSlowRegisters(t *testing.T) {
	inWorld(t, func(w *world) {
		var busy atomic.Bool
		r := w.newRelay(100)
		late := func(read []byte) bool { return busy.Load() && len(read) > 200 }
		r.Hooks.Portal = func(c net.Conn) net.Conn { return laggard{c, late} }
		w.enrol(r)
		time.Sleep(epoch - 8*time.Second)
		busy.Store(true)
		w.council.seat(r.key, 7)
		time.Sleep(3 * time.Second)
		busy.Store(false)
		defer time.Sleep(time.Second) // Closing an uplink during a late read would stop the fake clock.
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
