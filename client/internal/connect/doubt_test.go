package connect_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// trapped returns a client that knows its relay, which takes connections and carries nothing. It has
// done so for some time already, by the wallet. Member may replace the council's answers.
func trapped(t *testing.T, unserved time.Duration, member func(uint16, *message.RawRequest, message.Reply) message.Reply) (*world, *connect.Client) {
	w := newWorld(t)
	d := w.unservedFor(unserved)
	w.swallowing.Store(1)
	w.with(func() { w.member = member })
	return w, w.open(d, 0)
}

func (w *world) unservedFor(unserved time.Duration) *disk {
	d := w.restarted()
	d.edit(w.t, func(saved *wallet.Wallet) {
		saved.Unserved = wallet.Unserved{Relay: saved.Relays[0].Key, At: time.Now(), Poorly: unserved, AtAll: unserved}
	})
	return d
}

// nearlyDoubted is ten seconds short of the bound on doubt.
const nearlyDoubted = timing.DoubtBound - 10*time.Second

func noFact(s *message.Standing) { s.Fact = nil }

func connectsInAMinute(t *testing.T, s *connect.Client) bool {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	return s.Connect(ctx) == nil
}

func TestNoDoubtOutlastsItsBound(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var cases sync.WaitGroup // They only wait, so they need not queue for processors.
		for name, change := range map[string]func(*message.Standing){
			"a silent portal": noFact,
			"a forged fact":   func(s *message.Standing) { s.Fact.Signature[0]++ },
		} {
			_, s := trapped(t, nearlyDoubted, amending(change))
			cases.Go(func() {
				if began := time.Now(); !connectsInAMinute(t, s) || time.Since(began) < 10*time.Second {
					t.Errorf("%s: after %v the status is %+v", name, time.Since(began), s.Status())
				}
			})
		}
		cases.Wait()
	})
}

func TestNobodyPaysWhileTheServersAreDown(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var cases sync.WaitGroup
		for name, answer := range map[string]message.Reply{
			"busy":                message.Later(time.Second, ""),
			"busy for long":       message.Later(time.Hour, ""),
			"refused":             message.Decline(message.Refused, ""),
			"nonsense":            {Status: message.OK},
			"a successor is due":  (&message.Standing{Prospect: message.Due}).Reply(),
			"all portals stalled": (&message.Standing{Prospect: message.Outage}).Reply(),
		} {
			w, s := trapped(t, nearlyDoubted, func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				if isQuestion(req) {
					return answer
				}
				return reply
			})
			cases.Go(func() {
				if connectsInAMinute(t, s) {
					t.Errorf("%s: it moved", name)
				}
				if w.swallowing.Store(0); !connectsInAMinute(t, s) {
					t.Errorf("%s: it does not return to its relay", name)
				}
			})
			defer w.wantHomes(1)
		}
		cases.Wait()
	})
}

// A mutedConn delivers nothing once it is muted.
type mutedConn struct {
	net.Conn
	muted atomic.Bool
}

func (c *mutedConn) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); !c.muted.Load() || errors.Is(err, net.ErrClosed) {
			return n, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// cutTwice has a client lose two young connections, the second to whatever end does.
func (w *world) cutTwice(end func(*relay)) (*connect.Client, net.Conn) {
	conns := make(chan *mutedConn, 100)
	s, _ := w.openFiltered(new(disk), machine.LineFrozen, func(c net.Conn) net.Conn {
		muted := &mutedConn{Conn: c}
		conns <- muted
		return muted
	})
	conn := w.dial(s)
	for _, last := range []bool{false, true} {
		page := make([]byte, 5000)
		conn.Write(page)
		if _, err := io.ReadFull(conn, page); err != nil {
			w.t.Fatal(err)
		}
		if last {
			w.with(func() { end(w.relays[1][0]) })
		}
		for len(conns) > 0 {
			(<-conns).muted.Store(true)
		}
	}
	return s, conn
}

func TestTwoCutsAreNoReasonToStay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var cases sync.WaitGroup
		for want, change := range map[string]func(*message.Standing){"your relay is gone": vacant, "your relay is blocked": func(*message.Standing) {}} {
			w := newWorld(t)
			w.with(func() { w.member = amending(change) })
			_, conn := w.cutTwice(func(r *relay) { r.stop() })
			cases.Go(func() {
				conn.SetDeadline(time.Now().Add(time.Minute))
				conn.Write([]byte("x"))
				if _, err := conn.Read(make([]byte, 1)); err != nil {
					t.Errorf("%s: %v", want, err)
				}
				if got := w.movedBecause.Load(); got != want {
					t.Errorf("the client moved because %q, want %q", got, want)
				}
			})
		}
		cases.Wait()
	})
}

func TestANewcomerOutlastsOneBadMember(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*world, *message.HomeRequest, message.Reply) message.Reply{
		"deaf": func(*world, *message.HomeRequest, message.Reply) message.Reply { return message.Later(time.Second, "") },
		"a false key": func(w *world, homeRequest *message.HomeRequest, _ message.Reply) message.Reply {
			got := w.redeem(1, homeRequest)
			got.SealPart(w.council.ID(), homeRequest.ReplyKey, w.council.Dealer().Share(1).Sign([]byte("another home")).Value)
			return got.Reply()
		},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Run(t, func(t *testing.T) {
				w, d := newWorld(t), new(disk)
				w.with(func() {
					w.member = func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply {
						var q message.HomeRequest
						if id == 1 && req.Kind == message.KindHome && req.Decode(&q) == nil && q.Voucher != nil {
							return spoil(w, &q, reply)
						}
						return reply
					}
				})
				w.dial(w.open(d, 0))
				w.wantHomes(1)
			})
		})
	}
}

// A grant binds only the address, so a relay can change the rest of its contact at will.
func TestARelayCannotRenewTheBoundOnDoubt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var cases, relays sync.WaitGroup
		done := make(chan struct{})
		for _, every := range []time.Duration{time.Second, 10 * time.Second} {
			w, s := trapped(t, timing.DoubtBound-30*time.Second, amending(noFact))
			reseal := func() {
				r := w.relays[1][0]
				r.Contact.Secret = record.NewSeed()
				r.Registration.Sealed, _ = r.Contact.Seal(w.council.ID(), r.Registration.Grant)
				r.Registration.Sequence = uint64(time.Now().UnixMilli())
				w.records[1] = [][]byte{r.Register(time.Now().Add(9 * time.Minute))}
			}
			relays.Go(func() {
				for {
					select {
					case <-time.After(every):
						w.with(reseal)
					case <-done:
						return
					}
				}
			})
			cases.Go(func() {
				if !connectsInAMinute(t, s) {
					t.Errorf("a new contact every %v: after a minute the status is %+v", every, s.Status())
				}
			})
		}
		cases.Wait()
		close(done)
		relays.Wait()
	})
}

// movesInAMinute reports whether a second voucher is redeemed within a minute.
func (w *world) movesInAMinute() (moved bool) {
	for began := time.Now(); !moved && time.Since(began) < time.Minute; {
		time.Sleep(100 * time.Millisecond)
		w.with(func() { moved = len(w.homes) > 1 })
	}
	return moved
}

// fewKilobytes is the most that a relay passes of each connection, which is room for a few pages.
const fewKilobytes = 60_000

func TestARelayCannotShedItsStrikesByChangingPortals(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		siblings := []*tunnelserver.Server{w.newPortal("operator"), w.newPortal("operator")}
		var cuts atomic.Int64
		w.portalOf.Store(new(func(uint64) *tunnelserver.Server { return siblings[cuts.Load()%2] }))
		conns := make(chan net.Conn, 1000)
		s, _ := w.openFiltered(new(disk), "", func(c net.Conn) net.Conn {
			conns <- c
			return &frozenConn{c, fewKilobytes}
		})
		go func() {
			for s.Connect(t.Context()) == nil && host.Sleep(t.Context(), time.Second) {
				for cuts.Add(1); len(conns) > 0; {
					(<-conns).Close()
				}
			}
		}()
		if !w.movesInAMinute() {
			t.Errorf("it stays after %d cuts", cuts.Load())
		}
	})
}

// The relay cuts every connection after a second, and changes portals. A few of them carry
// a page, which looks like a frozen line.
func TestAFewKilobytesBuyARelayNoMoreTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var cases sync.WaitGroup
		for _, pagesAt := range [][]int64{{0, 1, 13}, {0, 1, 13, 25, 37, 38}} {
			w := newWorld(t)
			siblings := []*tunnelserver.Server{w.newPortal("operator"), w.newPortal("operator")}
			var cuts atomic.Int64
			w.portalOf.Store(new(func(uint64) *tunnelserver.Server { return siblings[cuts.Load()%2] }))
			conns := make(chan net.Conn, 1000)
			s, _ := w.openFiltered(new(disk), "", func(c net.Conn) net.Conn {
				conns <- c
				return &frozenConn{c, fewKilobytes}
			})
			go func() {
				for t.Context().Err() == nil && s.Connect(t.Context()) == nil {
					if slices.Contains(pagesAt, cuts.Load()) {
						go echoPage(t.Context(), s)
					}
					host.Sleep(t.Context(), time.Second)
					for cuts.Add(1); len(conns) > 0; {
						(<-conns).Close()
					}
					host.Sleep(t.Context(), 20*time.Millisecond) // for the client to notice
				}
			}()
			cases.Go(func() {
				if !w.movesInAMinute() {
					t.Errorf("with pages at %v, it stays after %d cuts", pagesAt, cuts.Load())
				}
			})
		}
		cases.Wait()
	})
}

func echoPage(ctx context.Context, s *connect.Client) {
	if conn, err := s.Dial(ctx, "echo:7"); err == nil {
		defer conn.Close()
		page := make([]byte, 10_000)
		conn.Write(page)
		io.ReadFull(conn, page)
	}
}

// Whoever stole an operator's key keeps the portal running after it has been removed.
func TestAClientLeavesAnOperatorThatWasRemoved(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		thief, heir := w.portal.Load(), w.newPortal("heir")
		w.portalOf.Store(new(func(home uint64) *tunnelserver.Server {
			if home == 1 {
				return thief
			}
			return heir
		}))
		s := w.open(new(disk), 0)
		w.dial(s)
		w.with(func() {
			next := *w.council.Roster()
			next.Version++
			next.Portals = []record.Portal{{Key: recordtest.Seed("new portal").Signer().Key(), Operator: recordtest.Seed("heir").Signer().Key()}}
			next.Signatures = w.council.Votes(next.Statement(w.council.ID()))
			if err := w.council.Extend(next); err != nil {
				t.Fatal(err)
			}
		})
		if !w.movesInAMinute() {
			t.Fatal("it stays with the thief")
		}
		w.dial(s)
		if heir.Sessions() == 0 {
			t.Error("it does not use the new operator")
		}
	})
}

// A dawdler is a hostile relay's side of a connection. It holds back the portal's handshake,
// then passes so many TLS records from the portal, and drops the rest.
type dawdler struct {
	net.Conn
	ctx     context.Context
	delay   time.Duration
	records int
	shaken  bool
}

func (d *dawdler) Write(p []byte) (int, error) {
	switch {
	case !d.shaken:
		d.shaken = true
		host.Sleep(d.ctx, d.delay)
		return d.Conn.Write(p)
	case d.records > 0:
		d.records--
		d.Conn.Write(p[:5+binary.BigEndian.Uint16(p[3:])])
	}
	return len(p), nil
}

// takeOver replaces the first relay of home 1 by one that passes each connection through meddle.
func (w *world) takeOver(meddle func(context.Context, net.Conn) net.Conn) {
	var r *relay
	w.with(func() { r = w.relays[1][0] })
	r.stop()
	ln, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: w.host.Sockets(), Addr: r.Contact.Addr.String(), Key: r.key, Now: time.Now, Leeway: 2 * time.Second})
	if err != nil {
		w.t.Fatal(err)
	}
	go tunnel.ServeRelay(w.t.Context(), ln, tunnel.RelayConfig{Forward: func(ctx context.Context, c net.Conn) {
		w.portal.Load().Serve(meddle(ctx, c), tunnelserver.Origin{})
	}})
}

// An answer is late only after as long as the dial took, which the relay chooses.
func TestASlowHandshakeHoldsNoClientPastTheMinute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const patience = 100 * time.Second
		var cases sync.WaitGroup
		for name, c := range map[string]struct {
			delay   time.Duration
			records int
		}{
			"control: a prompt handshake, and one frame": {0, 1},
			"a handshake of 16 s, and one frame":         {16 * time.Second, 1},
			"a handshake of 38 s, and nothing":           {38 * time.Second, 0},
		} {
			w := newWorld(t)
			d := w.restarted()
			w.takeOver(func(ctx context.Context, conn net.Conn) net.Conn {
				return &dawdler{Conn: conn, ctx: ctx, delay: c.delay, records: c.records}
			})
			time.Sleep(2 * time.Second) // A relay that has just started ignores earlier timestamps.
			s := w.open(d, 0)
			var got atomic.Int64
			go func() {
				if conn, err := s.Dial(t.Context(), "echo:7"); err == nil {
					go conn.Write(make([]byte, 100_000))
					for b := make([]byte, 1); err == nil; got.Add(1) {
						_, err = io.ReadFull(conn, b)
					}
				}
			}()
			began := time.Now()
			cases.Go(func() {
				moved := false
				for !moved && time.Since(began) < patience {
					time.Sleep(100 * time.Millisecond)
					w.with(func() { moved = len(w.homes) > 1 })
				}
				took := time.Since(began).Round(time.Second)
				t.Logf("%s: moved is %v after %v; the application had got %d bytes", name, moved, took, got.Load())
				if took > time.Minute {
					t.Errorf("%s: the client stayed for over a minute", name)
				}
			})
		}
		cases.Wait()
	})
}
