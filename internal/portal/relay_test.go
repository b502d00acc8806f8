package portal_test

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
)

func TestAMemberThatMissesARegistrationIsSentItAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		w.members[0].crash()
		w.council.seat(r.key, 7)
		w.await("a registration", time.Second, func() bool { return w.listed(7) })
		w.members[0].start()
		w.await("the copy, before the relay renews", lease/5, func() (has bool) {
			w.council.locked(func() { has = len(w.council.copies[w.roster.Members[0].ID]) > 0 })
			return has
		})
	})
}

func TestRelayServesAcrossEpochs(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		w.council.seat(r.key, 7)
		w.council.seat(r.key, 8)
		w.await("every member to have a copy", 300*time.Millisecond, func() (all bool) {
			w.council.locked(func() {
				all = true
				for _, copies := range w.council.copies {
					all = all && len(copies) > 0
				}
			})
			return all
		})
		w.await("both homes to be listed", time.Second, func() bool { return w.listed(7) && w.listed(8) })
		opened, err := w.lookUp(7).Open(w.council.HomeKey(7))
		if err != nil {
			w.Fatal(err)
		}
		if err := w.echo(opened.Contact(), 1<<20); err != nil {
			w.Fatal(err)
		}
		w.staysListed(7, 6*epoch) // past every grant that was issued at first
		w.nobodyGone()
		if s, _ := r.now(); s.State != relay.Serving || s.Homes != 2 {
			w.Errorf("status: %+v", s)
		}
	})
}

func TestRelayWithdrawsAndReturns(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		r.stop(nil)
		if e := w.lookUp(7); e == nil || !e.Withdrawn() {
			w.Fatal("no withdrawal")
		}
		w.await("the report", time.Second, func() bool { return len(w.council.reported(control.Withdrawn)) > 0 })
		r.start()
		w.await("its return", 3*time.Second, func() bool { return w.listed(7) && !w.council.state(r.key).gone })
		w.staysListed(7, 2*epoch)
	})
}

func TestRelayWithAWrongClock(t *testing.T) {
	inWorld(t, func(w *world) {
		for i, offset := range []time.Duration{-5 * time.Hour, 5 * time.Hour} {
			r := w.newRelay(i)
			r.Host.NowFunc = func() time.Time { return time.Now().Add(offset) }
			w.serve(r, uint32(i))
			w.staysListed(uint32(i), epoch)
		}
	})
}

func TestRelayBeatsARecordThatItHasForgotten(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		r.crash()
		old, _ := record.ParseRegistration(w.lookUp(7).Bytes())
		old.Sequence, old.Sealed, old.Expires = 1<<62, nil, w.roster.Params.End(old.Grant.Epoch)
		store := &message.Store{Registration: old.Sign(w.council.ID(), r.Signer)}
		for range w.client.AskAll(w.Context(), w.council.table(0).Directory().Nodes, store) {
		}
		if w.listed(7) {
			w.Fatal("the withdrawal was not stored")
		}
		r.start()
		w.await("a higher sequence number", 3*time.Second, func() bool { return w.listed(7) })
	})
}

func TestSavedMeansAMajorityAndWritingGoesOn(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		last := func() (write relay.Write) {
			if _, writes := r.now(); len(writes) > 0 {
				write = writes[len(writes)-1]
			}
			return write
		}
		w.isolate(w.nodes[0].ip, w.nodes[1].ip, w.nodes[2].ip, w.nodes[3].ip)
		w.council.seat(r.key, 7)
		time.Sleep(8 * time.Second)
		if _, writes := r.now(); len(writes) == 0 || slices.ContainsFunc(writes, func(w relay.Write) bool { return w.Saved }) {
			w.Fatalf("with 4 of 8 replicas cut off: %d writes, and one counted as saved", len(writes))
		}
		w.isolate(w.nodes[0].ip)
		w.await("a majority", 10*time.Second, func() bool { return last().Saved })
		w.setCut(nil)
		w.await("every replica", 10*time.Second, func() bool { return len(last().Acknowledged) == record.Replicas })
	})
}

func TestRelayMovesToASibling(t *testing.T) {
	faults := map[string]func(*world){
		"killed": func(w *world) { w.portals[0].crash() },
		"silent": func(w *world) { w.isolate(w.portals[0].ip) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				fault(w)
				var client sync.WaitGroup
				defer client.Wait()
				client.Go(func() { w.echo(r.Contact, 1) }) // it shows the relay that its portal is silent
				w.await("the move", 2500*time.Millisecond, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
				if err := w.echo(r.Contact, 100); err != nil {
					w.Fatal(err)
				}
				w.staysListed(7, epoch)
				w.setCut(nil)
				w.staysListed(7, epoch)
				w.nobodyGone()
			})
		})
	}
}

func TestIdleRelayLeavesASilentPortal(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		w.isolate(w.portals[0].ip)
		w.await("the move", longestIdle+3*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		w.nobodyGone()
	})
}

func TestRelayHearsOfANewSibling(t *testing.T) {
	inWorld(t, func(w *world) {
		first := w.portals[0]
		restart := func(siblings ...string) {
			first.crash()
			first.Siblings = siblings
			first.start()
			time.Sleep(5 * time.Second)
		}
		restart()
		r := w.serve(w.newRelay(1), 7)
		restart(enrollerOf(1)) // The relay returns to the ingress, with no need of the enroller.
		first.crash()
		w.await("the move", 5*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
	})
}

func TestBriefSilenceMovesNoRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		w.isolate(r.ip)
		time.Sleep(1400 * time.Millisecond)
		w.setCut(nil)
		time.Sleep(10 * time.Second)
		if n := len(w.council.reported(control.Attached)); n != 1 {
			w.Errorf("it attached %d times", n)
		}
	})
}

func TestClosedPortIsExplained(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Dir, r.Advertise = w.TempDir(), netip.AddrPortFrom(r.ip, 8443)
		r.start()
		w.await("the finding", 10*time.Second, r.is(relay.Unreachable))
		s, err := relay.ReadStatus(r.Dir)
		if err != nil || s.State != relay.Unreachable || !strings.Contains(s.Reason, "port 8443") {
			w.Errorf("status: %+v, %v", s, err)
		}
		if len(w.council.reported(control.Attached)) > 0 {
			w.Error("it was enrolled")
		}
	})
}

func TestNewAddressIsANewRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		r, moved := w.newRelay(1), netip.MustParseAddrPort("9.9.9.9:443")
		var where atomic.Pointer[host.Host]
		where.Store(r.Host)
		r.Host = &host.Host{
			DialFunc:   func(ctx context.Context, addr string) (net.Conn, error) { return where.Load().Dial(ctx, addr) },
			ListenFunc: func(addr string) (net.Listener, error) { return where.Load().Listen(addr) },
		}
		w.enrol(r)
		where.Store(w.host(moved.Addr()))
		w.isolate(r.ip)
		w.await("the old to go and the new to come", 10*time.Second, func() bool {
			return w.council.state(r.key).gone && w.council.state(relay.NewIdentity(r.Seed, moved, kinds.TCP, "").Signer.Key()).ContactBackup != nil
		})
	})
}

func TestCaps(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.newRelay(1)
		r.Dir, r.Caps = w.TempDir(), relay.Caps{Rate: 100 << 10, MonthlyBytes: 2 << 20, Clients: 1}
		w.serve(r, 7)
		if told := w.council.state(r.key).MaxClients; told != 1 {
			w.Errorf("seating was told of room for %d", told)
		}

		only, err := w.dialTunnel(r.Contact)
		if err != nil {
			w.Fatal(err)
		}
		if _, err := w.dialTunnel(r.Contact); !errors.Is(err, tunnel.ErrRelayFull) {
			w.Errorf("a second client got %v", err)
		}
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("a full relay to pass", 3*time.Second, func() bool { return len(w.council.reported(alive)) > 0 })
		only.Close()
		time.Sleep(time.Second)

		began := time.Now()
		if err := w.echo(r.Contact, 500<<10); err != nil || time.Since(began) < 9*time.Second {
			w.Errorf("1000 KiB at 100 KiB/s took %v: %v", time.Since(began), err)
		}
		time.Sleep(time.Second)
		if w.echo(r.Contact, 1<<20) == nil {
			w.Error("it carried more than its month's bytes")
		}
		w.await("it to rest", 5*time.Second, r.is(relay.Resting))
		if w.listed(7) || !w.council.state(r.key).gone {
			w.Error("it did not withdraw")
		}
		r.crash()
		r.start()
		w.await("it to remember", time.Second, r.is(relay.Resting))
	})
}

func TestRelayFollowsTheRoster(t *testing.T) {
	inWorld(t, func(w *world) {
		w.serve(w.newRelay(1), 7)
		next := w.roster
		next.Version, next.Members = 1, append(slices.Clone(next.Members[1:]), recordtest.Member(5))
		next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
		if err := w.council.Extend(next); err != nil {
			w.Fatal(err)
		}
		w.startMember(recordtest.Member(5))
		w.members[0].crash()
		w.staysListed(7, 2*epoch)
		if _, err := w.lookUp(7).Open(w.council.HomeKey(7)); err != nil {
			w.Errorf("with the new member's key and two of the old: %v", err)
		}
	})
}
