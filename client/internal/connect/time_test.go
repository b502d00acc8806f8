package connect_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// edit changes a saved wallet.
func (d *disk) edit(t *testing.T, change func(*wallet.Wallet)) {
	t.Helper()
	w, err := wallet.Decode(d.saved)
	if err != nil {
		t.Fatal(err)
	}
	change(w)
	d.saved = w.Encode()
}

// restarted returns the disk of a client that has connected, and whose phone has
// since been switched off and on. So it no longer knows the time.
func (w *world) restarted() *disk {
	d := new(disk)
	s := w.open(d, 0)
	w.dial(s)
	s.Close()
	d.edit(w.t, func(saved *wallet.Wallet) { saved.Clock = nil })
	return d
}

// silenceCouncil has every member answer as one that has just started does.
func (w *world) silenceCouncil() {
	w.member = func(uint16, *message.RawRequest, message.Reply) message.Reply {
		return message.Reply{Status: message.Retry, RetryAfter: time.Second, Time: time.UnixMilli(0)}
	}
}

func TestAnEclipsedPhoneThatIsBehindGetsNoExpiredEntry(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const behind = -20 * time.Minute
		for _, down := range []string{"nothing", "the council", "the council and the relay"} {
			w := newWorld(t)
			d := w.restarted()
			w.with(func() {
				w.records[1] = [][]byte{w.relays[1][0].Register(time.Now().Add(behind + 5*time.Minute))}
				w.replica = func(reply message.Reply) message.Reply {
					reply.Time = time.Now().Add(behind)
					return reply
				}
				if down != "nothing" {
					w.silenceCouncil()
				}
				if down == "the council and the relay" {
					w.relays[1][0].stop()
				}
			})
			l := w.lookup(w.open(d, behind))
			if retry, ok := errors.AsType[*discover.RetryError](l.Err); !ok || retry.After <= 0 || len(l.Relays) > 0 {
				t.Errorf("with %s down: got %+v", down, l)
			}
		}
	})
}

// eclipse has every replica, and the gateways if they lie too, turn the time back to when an expired lease was live.
func (w *world) eclipse(behind time.Duration, gatewaysLie bool) {
	w.records[1] = [][]byte{w.relays[1][0].Register(time.Now().Add(behind + 5*time.Minute))}
	w.replica = func(reply message.Reply) message.Reply {
		reply.Time = time.Now().Add(behind)
		return reply
	}
	w.gateway = func(_ int, b []byte) []byte {
		var reply message.Reply
		if wire.Unmarshal(b, &reply); gatewaysLie {
			reply.Time = time.Now().Add(behind)
		}
		return wire.Marshal(&reply)
	}
	w.silenceCouncil()
}

func TestOnePortalCannotPutTheTimeBack(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const behind = -20 * time.Minute
		w := newWorld(t)
		d := w.knowingTheTime(0)
		liar, _ := tunnelserver.New(tunnelserver.Config{
			Key: recordtest.Seed("%s", "operator").Signer().Private(), Dial: w.dialOrEcho,
			Time: func() timebound.Span { return timebound.Exactly(time.Now().Add(behind)) },
		})
		t.Cleanup(liar.Close)
		w.portal.Store(liar)
		w.with(func() { w.eclipse(behind, true) })
		if l := w.lookup(w.open(d, 0)); l.Err == nil || len(l.Relays) > 0 {
			t.Errorf("got %+v", l)
		}
	})
}

// Without the council or a portal, it takes the machine, the replicas and the gateway together to put the time back.
func TestAnUnaidedLookupBelievesNoTwoOfItsThreeClocks(t *testing.T) {
	t.Parallel()
	const behind = -20 * time.Minute
	for name, test := range map[string]struct {
		disk        func(*world) *disk
		gatewaysLie bool
	}{
		"the machine was paused, and its wall clock then stepped": {disk: func(w *world) *disk { return w.knowingTheTime(-behind) }},
		"the machine has restarted, with the right date":          {disk: (*world).restarted, gatewaysLie: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := test.disk(w)
				w.with(func() {
					w.eclipse(behind, test.gatewaysLie)
					w.relays[1][0].stop()
				})
				if l := w.lookup(w.open(d, 0)); l.Err == nil || len(l.Relays) > 0 {
					t.Errorf("got %+v", l)
				}
			})
		})
	}
}

func TestARestartedMachineCompletesALookupUnaided(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		w.with(func() {
			w.blocked[w.relays[1][0].Contact.Addr.String()] = true
			w.silenceCouncil()
		})
		if l := w.lookup(w.open(d, 0)); l.Err != nil || len(l.Relays) != 1 {
			t.Errorf("got %+v", l)
		}
	})
}

// setGatewayTimes has each gateway give the time that said returns.
func (w *world) setGatewayTimes(said func(n int) time.Time) {
	w.gateway = func(n int, b []byte) []byte {
		var reply message.Reply
		wire.Unmarshal(b, &reply)
		reply.Time = said(n)
		return wire.Marshal(&reply)
	}
}

// All seven replicas and the other gateway replay the past, and the machine's clocks allow that.
func TestAnUnaidedLookupNeedsTheWordOfEveryGateway(t *testing.T) {
	t.Parallel()
	const behind = -20 * time.Minute
	for _, machine := range []string{"was paused and then stepped", "has restarted behind"} {
		for _, honest := range []string{"is up", "has no time", "is down"} {
			t.Run(fmt.Sprintf("the machine %s, the honest gateway %s", machine, honest), func(t *testing.T) {
				t.Parallel()
				fakeclock.Run(t, func(t *testing.T) {
					w := newWorld(t)
					d, clockError := w.knowingTheTime(-behind), time.Duration(0)
					if machine == "has restarted behind" {
						d.edit(t, func(saved *wallet.Wallet) { saved.Clock = nil })
						clockError = behind
					}
					w.with(func() {
						w.eclipse(behind, true)
						w.relays[1][0].stop()
						w.setGatewayTimes(func(n int) time.Time {
							if n == 0 {
								return time.Now().Add(behind)
							} else if honest == "has no time" {
								return time.UnixMilli(0)
							}
							return time.Now()
						})
						if timed := w.gateway; honest == "is down" {
							w.gateway = func(n int, b []byte) []byte { return timed(n, b)[:len(b)*(1-n)] }
						}
					})
					if l := w.lookup(w.open(d, clockError)); l.Err == nil || len(l.Relays) > 0 {
						t.Errorf("got %+v", l)
					}
				})
			})
		}
	}
}

// The machine has no way to notice its pause, but the gateways were not paused.
func TestHonestGatewaysSaveAPausedClientInAnEclipsedRegion(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const behind = -20 * time.Minute
		for _, councilIsUp := range []bool{true, false} {
			w := newWorld(t)
			d := w.knowingTheTime(-behind)
			w.with(func() {
				w.eclipse(behind, false)
				if w.relays[1][0].stop(); councilIsUp {
					w.member = nil
				}
			})
			l := w.lookup(w.open(d, behind))
			if retry, ok := errors.AsType[*discover.RetryError](l.Err); !ok || retry.After <= 0 || len(l.Relays) > 0 {
				t.Errorf("the council is up: %v; got %+v", councilIsUp, l)
			}
		}
	})
}

// aDayAhead has some gateways say that it is a day later.
func (w *world) aDayAhead(liars ...int) {
	w.setGatewayTimes(func(n int) time.Time {
		if slices.Contains(liars, n) {
			return time.Now().Add(24 * time.Hour)
		}
		return time.Now()
	})
}

func TestAGatewayThatSaysALeaseHasEndedStopsNoLookup(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		for _, liars := range [][]int{{0}, {1}, {0, 1}} {
			w := newWorld(t)
			d := w.knowingTheTime(0)
			w.with(func() {
				w.relays[1][0].stop()
				w.aDayAhead(liars...)
			})
			if l := w.lookup(w.open(d, 0)); l.Err != nil || len(l.Relays) != 1 {
				t.Errorf("liars %v: got %+v", liars, l)
			}
		}
	})
}

// Its relays are only dialled, so a gateway's word need not be believed.
func TestAGatewayStopsNoLookupOfAConnectingClient(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		for liar := range 2 {
			w, looked := newWorld(t), make(chan error, 1)
			d := w.knowingTheTime(0)
			d.edit(t, func(saved *wallet.Wallet) { saved.Relays = nil })
			w.with(func() {
				w.silenceCouncil()
				w.aDayAhead(liar)
			})
			s := w.openConfig(connect.Config{OnLookup: func(_ *wallet.Identity, _ discover.Result, err error, _ time.Duration) {
				select {
				case looked <- err:
				default:
				}
			}}, d, 0)
			if w.dial(s); <-looked != nil {
				t.Errorf("gateway %d had its lookup refused", liar)
			}
		}
	})
}

func TestOnePortalCannotPutTheTimeForward(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		if err := newWorld(t).connectDespiteALyingPortal(t, func() {}); err != nil {
			t.Error(err)
		}
	})
}

// connectDespiteALyingPortal silences the council, and calls fault with the world locked. It returns the outcome of the first lookup after the lie.
func (w *world) connectDespiteALyingPortal(t *testing.T, fault func()) error {
	d, told := w.knowingTheTime(0), make(chan struct{}, 1)
	liar, _ := tunnelserver.New(tunnelserver.Config{
		Key: recordtest.Seed("%s", "operator").Signer().Private(), Dial: w.dialOrEcho,
		Time: func() timebound.Span {
			select {
			case told <- struct{}{}:
			default:
			}
			return timebound.Exactly(time.Now().AddDate(1, 0, 0))
		},
	})
	t.Cleanup(liar.Close)
	w.portal.Store(liar)
	w.with(w.silenceCouncil)
	w.with(fault)
	looked := make(chan error, 1)
	w.dial(w.openConfig(connect.Config{OnLookup: func(_ *wallet.Identity, _ discover.Result, err error, _ time.Duration) {
		if len(told) > 0 && !errors.Is(err, context.Canceled) {
			select {
			case looked <- err:
			default:
			}
		}
	}}, d, 0))
	return <-looked
}

// The portal cannot move the span's start into the present epoch. The replicas can then, whatever a gateway says.
func TestAPausedClientLearnsTheTimeFromAPortalAndTheReplicas(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.knowingTheTime(2 * time.Hour)
		w.with(func() {
			w.silenceCouncil()
			w.setGatewayTimes(func(n int) time.Time { return time.Now().Add(time.Duration(n) * time.Minute) })
		})
		if l := w.lookup(w.open(d, 0)); l.Err != nil || len(l.Relays) != 1 {
			t.Errorf("got %+v", l)
		}
	})
}

// A reply to a request that was held up looks as if its replica's clock were fast.
func TestRepliesThatLookLateAreAskedForAgain(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.knowingTheTime(0)
		w.with(func() {
			asked := 0
			w.replica = func(reply message.Reply) message.Reply {
				if asked++; asked <= record.Replicas {
					reply.Time = time.Now().Add(10 * time.Minute)
				}
				return reply
			}
		})
		if l := w.lookup(w.open(d, 0)); l.Err != nil {
			t.Error(l.Err)
		}
	})
}

func TestWithoutTheCouncilThePortalTellsTheTime(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		const year = 365 * 24 * time.Hour
		for _, clockError := range []time.Duration{0, -3 * year, 3 * year} {
			w := newWorld(t)
			d := w.restarted()
			d.edit(t, func(saved *wallet.Wallet) { saved.Relays = nil })
			w.with(w.silenceCouncil)
			if l := w.lookup(w.open(d, clockError)); l.Err != nil || len(l.Relays) != 1 {
				t.Errorf("clock off by %v: got %+v", clockError, l)
			}
			w.dial(w.open(d, clockError))
		}
	})
}

// A relay answers only flights stamped since it started. This client has no such
// time: not from its own clock, nor from the relay's last registration.
func TestARestartedRelayIsNotTakenForBlocked(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		for _, clockError := range []time.Duration{0, -9 * time.Hour, 5 * time.Hour} {
			w := newWorld(t)
			d := w.restarted()
			w.with(func() {
				r := w.relays[1][0]
				r.stop()
				w.startRelay(r, 1, r.Contact.Addr.String())
			})
			w.dial(w.open(d, clockError))
			w.with(func() {
				if len(w.homes) != 1 {
					t.Errorf("with its clock off by %v, the client moved", clockError)
				}
			})
		}
	})
}

func TestReplicasCannotCostAClientItsVouchers(t *testing.T) {
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.restarted()
		var spare wallet.Spare
		d.edit(t, func(saved *wallet.Wallet) {
			spare.Voucher.Epoch = worldEpoch
			saved.Spares = []wallet.Spare{spare}
		})
		w.with(func() {
			w.replica = func(reply message.Reply) message.Reply {
				reply.Time = time.Now().AddDate(0, 0, 400)
				return reply
			}
		})
		s := w.open(d, 0)
		w.lookup(s)
		if w.dial(s); s.Status().ClockError != 0 || s.Status().Spares == 0 {
			t.Errorf("got %+v", s.Status())
		}
	})
}

// Package client "does not depend on the device's clock". This phone has been switched off and on,
// its relay has restarted, and the gateways are blocked. It connects only if its clock is right.
func TestARestartedRelayIsReachedWithAWrongDeviceClock(t *testing.T) {
	for _, clockError := range []time.Duration{0, -10 * time.Minute, 10 * time.Minute} {
		t.Run(fmt.Sprint("wrong by ", clockError), func(t *testing.T) {
			t.Parallel()
			fakeclock.Run(t, func(t *testing.T) {
				w := newWorld(t)
				d := w.restarted()
				w.with(func() {
					r := w.relays[1][0]
					r.stop()
					w.startRelay(r, 1, r.Contact.Addr.String())
					for _, g := range w.council.Roster().Gateways {
						w.blocked[g.DialAddr()] = true
					}
				})
				s := w.open(d, clockError)
				ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
				defer cancel()
				if err := s.Connect(ctx); err != nil {
					t.Errorf("it does not reach its working relay, and says: %s", s.Status().Reason)
				}
			})
		})
	}
}

func TestACouncilThatIsSecondsLateStillSettlesADispute(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		d := w.knowingTheTime(0)
		w.with(func() {
			w.aDayAhead(0, 1)
			w.late = map[record.Key]time.Duration{}
			for _, m := range w.council.Roster().Members {
				w.late[m.Key] = 4 * time.Second
			}
		})
		if l := w.lookup(w.open(d, 0)); l.Err != nil || len(l.Relays) != 1 {
			t.Errorf("got %+v", l)
		}
	})
}
