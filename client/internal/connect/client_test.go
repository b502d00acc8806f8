package connect_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
)

func TestAnyClockWillDo(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		for _, clockError := range []time.Duration{0, -20 * time.Hour, 400 * 24 * time.Hour} {
			w, d := newWorld(t), new(disk)
			s := w.open(d, clockError)
			w.dial(s)
			s.Close()

			s = w.open(d, clockError)
			if l := w.lookup(s); l.Err != nil || len(l.Relays) != 1 || l.Shard.Epoch().Number() != worldEpoch {
				t.Fatalf("clock off by %v: got %+v", clockError, l)
			}
			if w.dial(s); s.Status().ClockError != clockError {
				t.Errorf("clock off by %v: the status says %v", clockError, s.Status().ClockError)
			}
			w.wantHomes(1)
		}
	})
}

func TestOneGoodGatewayIsEnough(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		var first []byte
		for name, lie := range map[string]func([]byte) []byte{
			"junk":   func([]byte) []byte { return []byte("junk") },
			"a hint": func([]byte) []byte { return wire.Marshal(new(message.Later(time.Hour, ""))) },
			"altered": func(b []byte) []byte {
				for i := 60; i < len(b); i += 40 {
					b[i]++
				}
				return b
			},
			"replayed": func(b []byte) []byte {
				if first == nil {
					first = b
				}
				return first
			},
		} {
			for hostile := range 2 {
				w := newWorld(t)
				first = nil
				w.with(func() {
					w.gateway = func(n int, reply []byte) []byte {
						if n == hostile {
							return lie(reply)
						}
						return reply
					}
				})
				s := w.open(new(disk), 0)
				w.dial(s)
				if l := w.lookup(s); l.Err != nil {
					t.Errorf("%s: %v", name, l.Err)
				}
				s.Close()
				w.with(func() { w.gateway = nil })
			}
		}
	})
}

func TestADeadRelayCostsNoVoucher(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		conn := w.dial(w.open(new(disk), 0))
		w.with(func() {
			w.member = func(id uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				if id == 1 && isQuestion(req) {
					return (&message.Standing{Relay: w.relays[1][0].Signer.Key()}).Reply()
				}
				return reply
			}
			w.relays[1][0].dead = true
			w.relays[1][0].stop()
		})
		w.echo(conn)
		w.wantHomes(1)
	})
}

func TestABlockedClientMoves(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		s := w.open(d, 0)
		w.dial(s)
		s.Close()
		w.with(func() {
			w.blocked[w.relays[1][0].Contact.Addr.String()] = true
			w.member = func(id uint16, _ *message.RawRequest, reply message.Reply) message.Reply {
				if id == 1 {
					return message.Decline(message.Refused, "")
				}
				return reply
			}
		})
		w.dial(w.open(d, 0))
		w.wantHomes(2)
	})
}

func TestAClientMovesIfNoSuccessorWillCome(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		s := w.open(d, 0)
		w.dial(s)
		s.Close()
		w.with(func() {
			w.member = amending(vacant)
			w.relays[1][0].stop()
		})
		w.dial(w.open(d, 0))
		w.wantHomes(2)
	})
}

func TestAnIdentitySurvivesAFailedSave(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				if d.Lock(); req.Kind == message.KindHome {
					d.err = errors.New("disk full")
				}
				d.Unlock()
				return reply
			}
		})
		s := w.open(d, 0)
		if w.dial(s); s.Status().SaveError == "" {
			t.Error("the failure is not reported")
		}
		s.Close()
		w.dial(w.open(d, 0))
		w.wantHomes(1)
	})
}

func TestEffortRisesUnderPressure(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var r message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&r) == nil && r.Voucher.Effort < 4*puzzle.Cheap.Effort {
					return message.NoHomeYet(10 * time.Minute)
				}
				return reply
			}
		})
		s := w.open(new(disk), 0)
		w.dial(s)
		s.Close()
		w.with(func() {
			if len(w.vouched) != 2 {
				t.Errorf("solved %d puzzles, want 2", len(w.vouched))
			}
		})
	})
}

func TestPuzzlesStopAtTheCapUntilItIsRaised(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		slowly := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }
		s, err := connect.New(connect.Config{Link: new(w.council.Link()), Store: d, Host: w.host, PuzzleCap: 50 * time.Millisecond, Pace: slowly})
		if err != nil {
			t.Fatal(err)
		}
		go s.Connect(t.Context())
		w.eventually("the person is told", func() bool { return strings.Contains(s.Status().Reason, "cap") })
		s.Close()
		w.wantHomes(0)
		if saved, _ := wallet.Decode(d.saved); saved.Work == (ladder.Work{}) {
			t.Error("a restart would forget the day's work")
		}
		w.dial(w.open(d, 0))
	})
}

func TestDamagedOrForeignStateIsLeftAlone(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		s := w.open(d, 0)
		w.dial(s)
		s.Close()
		if _, err := connect.New(connect.Config{Link: new(newWorld(t).council.Link()), Store: d}); err == nil {
			t.Error("another network's link was accepted")
		}
		d.saved[9]++
		if _, err := connect.New(connect.Config{Link: new(w.council.Link()), Store: d}); err == nil {
			t.Error("a damaged wallet was accepted")
		}
	})
}
