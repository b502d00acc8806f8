package portal_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/censor"
)

func (w *world) askedGone() bool {
	return slices.ContainsFunc(w.council.reported(control.Gone), func(r report) bool { return r.Asked })
}

// secondLook is how much longer a sibling takes to confirm that a relay is gone.
const secondLook = 500 * time.Millisecond

// mayWake is how much longer the verdict takes on a relay that is merely silent.
const mayWake = 3 * time.Second

// mayHeal is how long a lone portal holds its verdict on a silent relay, and the rounds that then repeat it.
const mayHeal = 22 * time.Second

// aloneAndWithSibling runs a test at a lone portal, which must decide with no allowance if it is refused, and at one that asks a sibling.
func aloneAndWithSibling(t *testing.T, test func(w *world, allowance time.Duration)) {
	t.Parallel()
	t.Run("alone", func(t *testing.T) {
		inWorldOf(t, 1, func(w *world) {
			w.resets.Store(true)
			test(w, 0)
		})
	})
	t.Run("alone, and the dead are silent", func(t *testing.T) { inWorldOf(t, 1, func(w *world) { test(w, mayHeal) }) })
	t.Run("with a sibling", func(t *testing.T) { inWorld(t, func(w *world) { test(w, secondLook+mayWake) }) })
}

func TestDemandedProbe(t *testing.T) {
	aloneAndWithSibling(t, func(w *world, allowance time.Duration) {
		if allowance != secondLook+mayWake {
			w.enrol(w.newRelay(2)) // A lone portal needs a control.
		}
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("a live relay's answer", 300*time.Millisecond, func() bool { return len(w.council.reported(alive)) > 0 })

		w.isolate(r.ip)
		time.Sleep(time.Second) // a client must first have found it silent
		held := allowance == mayHeal
		if held { // The client goes on complaining.
			w.complainOf(r, 19*time.Second)
			allowance -= 19 * time.Second
		}
		w.council.askProbe(w.portals[0].key, r.key)
		w.await("a silent relay's decision", 1300*time.Millisecond+allowance, w.askedGone)

		w.setCut(nil)
		w.await("its return", 10*time.Second, func() bool { return !w.council.state(r.key).gone })
		if held { // Its lease has run out meanwhile.
			w.await("its registration", 5*time.Second, func() bool { return w.listed(7) })
		}
		w.staysListed(7, 2*epoch)
	})
}

func TestDieOffIsReportedPromptly(t *testing.T) {
	aloneAndWithSibling(t, func(w *world, allowance time.Duration) {
		relays := w.enrolMany(20)
		var dead []netip.Addr
		for _, r := range relays[:10] {
			dead = append(dead, r.ip)
		}
		w.isolate(dead...)
		w.council.askProbe(w.portals[0].key, relays[0].key) // one complaint, of one of them
		w.await("half the relays to be reported", 3*time.Second+allowance, func() bool { return len(w.council.reported(control.Gone)) >= 10 })
		time.Sleep(20 * time.Second)
		for i, r := range relays {
			if gone := w.council.state(r.key).gone; gone != (i < 10) {
				w.Errorf("relay %d: gone is %v", i, gone)
			}
		}
	})
}

// longestIdle is the most that an uplink goes without a ping.
const longestIdle = 25 * time.Second

func TestDeathThatNobodyComplainsOfIsFound(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrolMany(5)[0]
		w.isolate(r.ip)
		w.await("the report", longestIdle+3*time.Second, func() bool { return w.council.state(r.key).gone })
	})
}

// swallower forwards nothing once it is awake.
type swallower struct {
	net.Conn
	awake *atomic.Bool
}

func (s swallower) Read(p []byte) (int, error) {
	if s.awake.Load() {
		io.Copy(io.Discard, s.Conn)
	}
	return s.Conn.Read(p)
}

func TestRelayThatForwardsNothingLeavesTheReserve(t *testing.T) {
	inWorld(t, func(w *world) {
		var awake atomic.Bool
		r := w.newRelay(1)
		r.Hooks.Client = func(c net.Conn) net.Conn { return swallower{c, &awake} }
		w.enrol(r)
		awake.Store(true)
		w.await("a routine probe", 100*time.Second, func() bool { return w.council.state(r.key).gone })
		time.Sleep(30 * time.Second)
		if !w.council.state(r.key).gone {
			w.Error("its heartbeat brought it back")
		}
		awake.Store(false)
		w.await("its return", 20*time.Second, func() bool { return !w.council.state(r.key).gone })
	})
}

// A sound relay whose line a client has filled looks the same, so neither may earn a successor.
func TestDeafRelayIsAlive(t *testing.T) {
	inWorld(t, func(w *world) {
		var awake atomic.Bool
		wake := time.Now().Add(time.Minute)
		r := w.newRelay(100)
		r.Hooks.Client = func(c net.Conn) net.Conn { return swallower{c, &awake} }
		r.Hooks.Portal = func(c net.Conn) net.Conn { return censor.Deafen(c, wake) }
		w.serve(r, 7)
		w.enrolMany(5)
		time.Sleep(time.Until(wake))
		awake.Store(true)
		for second := range 120 {
			answers := len(w.council.reported(alive))
			w.council.askProbe(w.portals[0].key, r.key)
			time.Sleep(time.Second)
			if w.council.state(r.key).gone {
				w.Errorf("it is gone after %d s", second)
				break
			}
			if second == 5 && len(w.council.reported(alive)) == answers {
				w.Error("its users are still waiting for an answer")
			}
		}
		r.crash()
		time.Sleep(time.Second) // for its pings to end
	})
}

// With no sibling to move to, every relay is silent through each of these.
func TestTroubledPortalLosesNoRelay(t *testing.T) {
	cut := func(lasts time.Duration, lost func(w *world, from, to netip.Addr) bool) func(*world) {
		return func(w *world) {
			w.setCut(func(from, to netip.Addr) bool { return lost(w, from, to) })
			time.Sleep(lasts)
			w.setCut(nil)
		}
	}
	both := func(w *world, from, to netip.Addr) bool { return from == w.portals[0].ip || to == w.portals[0].ip }
	restart := func(damage func(data string)) func(*world) {
		return func(w *world) {
			w.portals[0].crash()
			damage(filepath.Join(w.portals[0].Dir, "data"))
			time.Sleep(20 * time.Second)
			w.portals[0].start()
		}
	}
	faults := map[string]func(*world){
		"cut off for 1s":  cut(time.Second, both),
		"cut off for 2s":  cut(2*time.Second, both),
		"cut off for 90s": cut(90*time.Second, both),
		"deaf":            cut(20*time.Second, func(w *world, _, to netip.Addr) bool { return to == w.portals[0].ip }),
		"mute":            cut(20*time.Second, func(w *world, from, _ netip.Addr) bool { return from == w.portals[0].ip }),
		"cut off from relays alone": cut(40*time.Second, func(w *world, from, to netip.Addr) bool {
			return both(w, from, to) && (from.As4()[0] == 9 || to.As4()[0] == 9)
		}),
		"restart":       restart(func(string) {}),
		"restart empty": restart(func(data string) { os.RemoveAll(data) }),
		"restart damaged": restart(func(data string) {
			files, _ := filepath.Glob(filepath.Join(data, "grants", "*"))
			for _, file := range append(files, filepath.Join(data, "grants", "stray"), filepath.Join(data, "checkpoint-1")) {
				os.WriteFile(file, []byte(strings.Repeat("junk", 9000)), 0o600)
			}
		}),
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.portals[1].crash()
				relays := w.enrolMany(5)
				w.council.seat(relays[0].key, 7)
				time.Sleep(time.Second)
				// Clients complain all the while.
				asking := time.NewTicker(700 * time.Millisecond)
				defer asking.Stop()
				go func() {
					for {
						select {
						case <-asking.C:
							w.council.askProbe(w.portals[0].key, relays[0].key)
						case <-w.Context().Done():
							return
						}
					}
				}()
				fault(w)
				w.await("service", 10*time.Second, func() bool { return w.listed(7) && w.echo(relays[0].Contact, 1) == nil })
				w.staysListed(7, 20*time.Second)
				w.nobodyGone()
			})
		})
	}
}

func TestRelayThatDiesWithItsPortal(t *testing.T) {
	inWorld(t, func(w *world) {
		relays := w.enrolMany(2)
		w.isolate(w.portals[0].ip, relays[0].ip, relays[1].ip)
		w.council.askProbe(w.portals[1].key, relays[0].key)
		time.Sleep(90 * time.Second)
		w.nobodyGone() // a sibling knows nothing of it

		w.portals[0].crash()
		os.RemoveAll(filepath.Join(w.portals[0].Dir, "data"))
		w.isolate(relays[0].ip, relays[1].ip)
		w.portals[0].start()
		w.await("a portal with an empty disk to miss both", 15*time.Second, func() bool {
			return w.council.state(relays[0].key).gone && w.council.state(relays[1].key).gone
		})
	})
}

// A thief has all of a sibling's keys, and a member gives it all that the council keeps.
func TestAStolenSiblingOpensNothing(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.enrol(w.newRelay(1))[0]
		kept := w.council.state(r.key)
		if _, ok := enrolment.ContactBackups(portalSeed(0)).Open(r.key, kept.ContactBackup); !ok {
			w.Fatal("its own portal cannot open the contact backup")
		}
		for _, stolen := range []*enrolment.Sealer{enrolment.ContactBackups(portalSeed(1)), enrolment.ContactBackups(operator), enrolment.NewOperator(operator).Tokens} {
			if _, ok := stolen.Open(r.key, kept.ContactBackup); ok {
				w.Error("the thief opened the contact backup")
			}
		}
		if !kept.Consents(w.council.ID(), w.portals[0].key) || kept.Consents(w.council.ID(), w.portals[1].key) {
			w.Error("the relay's consent is not for its own portal alone")
		}
	})
}

func TestPortalThatHearsNoRelaySaysSo(t *testing.T) {
	t.Run("on a complaint", func(t *testing.T) { hearsNoRelay(t, true, 20*time.Second) })
	t.Run("unasked", func(t *testing.T) { hearsNoRelay(t, false, longestIdle+20*time.Second) })
}

func hearsNoRelay(t *testing.T, complaint bool, within time.Duration) {
	inWorld(t, func(w *world) {
		var all []netip.Addr
		relays := w.enrolMany(5)
		for _, r := range relays {
			all = append(all, r.ip)
		}
		stalled := func() (is bool) {
			w.council.locked(func() { is = w.council.stalled[w.portals[0].key] })
			return is
		}
		w.isolate(all...)
		if complaint {
			w.council.askProbe(w.portals[0].key, relays[0].key)
		}
		w.await("the council to be told", within, stalled)
		w.setCut(nil)
		w.await("its recovery", 20*time.Second, func() bool { return !stalled() })
		w.nobodyGone()
	})
}

func TestRelayVisitsTheEnrollerOnlyOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		var visits atomic.Int32
		r := w.newRelay(1)
		r.Dir = w.TempDir()
		dial := r.Host.DialFunc
		r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == enrollerOf(0) || addr == enrollerOf(1) {
				visits.Add(1)
			}
			return dial(ctx, addr)
		}
		w.serve(r, 7)
		visits.Store(0)
		r.crash()
		r.start()
		time.Sleep(2 * time.Second)
		w.staysListed(7, 2*epoch)
		if n := visits.Load(); n > 0 {
			w.Errorf("it came %d more times", n)
		}
	})
}

func TestEpochsGoOnWithoutTheCouncil(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		w.staysListed(7, epoch)

		r.crash()
		w.portals[0].crash()
		w.portals[0].start()
		r.start()
		time.Sleep(12 * time.Second)
		w.staysListed(7, 2*epoch)
	})
}

func TestGoneRelayLosesItsGrants(t *testing.T) {
	// Each brings back a portal after the relay has been reported gone.
	faults := map[string]func(w *world, before string){
		"as the disk was at the report, with no council": func(w *world, _ string) { w.stopCouncil() },
		"with an old disk": func(w *world, before string) { w.portals[0].Dir = before },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				p := w.portals[0]
				r := w.serve(w.newRelay(1), 7)
				snapshot := func() string {
					dir := w.TempDir()
					if err := os.CopyFS(dir, os.DirFS(p.Dir)); err != nil {
						w.Fatal(err)
					}
					return dir
				}
				time.Sleep(3 * time.Second)
				before := snapshot()
				r.crash()
				w.await("the report", 3*time.Second+secondLook, func() bool { return w.council.state(r.key).gone })
				atReport := snapshot()
				w.portals[1].crash()
				w.council.locked(func() { w.council.relays[r.key].homes = nil })
				p.crash()
				p.Dir = atReport
				fault(w, before)

				time.Sleep(epoch)
				p.start()
				r.start()
				time.Sleep(epoch)
				_, writes := r.now()
				for _, write := range writes {
					if reg, _ := record.ParseRegistration(write.Registration); reg.Grant.Epoch > 0 {
						w.Fatalf("it registered for epoch %d", reg.Grant.Epoch)
					}
				}
			})
		})
	}
}

func TestNoMemberIsBelievedOrAwaited(t *testing.T) {
	lie := func(f func(*control.Changes)) func(*world) {
		return func(w *world) {
			w.council.locked(func() {
				w.council.lie = func(member uint16, c *control.Changes) {
					if member == 1 {
						f(c)
					}
				}
			})
		}
	}
	spoil := func(f func(*control.Endorsed)) func(*world) {
		return lie(func(c *control.Changes) {
			for _, grants := range c.Grants {
				for i := range grants.Endorsed {
					f(&grants.Endorsed[i])
				}
			}
		})
	}
	faults := map[string]func(*world){
		"silent": func(w *world) { w.isolate(w.members[0].ip) },
		"says gone": lie(func(c *control.Changes) {
			for i := range c.Relays {
				c.Relays[i].RelayState = control.RelayState{State: message.Probation, Gone: true}
			}
		}),
		"says there is nothing": lie(func(c *control.Changes) {
			c.All, c.Relays = true, nil
			for i, grants := range c.Grants {
				c.Grants[i] = control.Grants{Epoch: grants.Epoch, All: true}
			}
		}),
		"signs badly":      spoil(func(e *control.Endorsed) { e.Endorsement.Signature[0] ^= 1 }),
		"invents seats":    spoil(func(e *control.Endorsed) { e.Grant.Seat = 2 }),
		"signs as another": spoil(func(e *control.Endorsed) { e.Endorsement.Member = 2 }),
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			inWorld(t, func(w *world) {
				fault(w)
				r := w.serve(w.newRelay(1), 7)
				w.staysListed(7, epoch)
				if s, _ := r.now(); s.State != relay.Serving || s.Homes != 1 {
					w.Errorf("status: %+v", s)
				}
				r.crash()
				w.await("the report", 2*time.Second+secondLook, func() bool { return w.council.state(r.key).gone })
			})
		})
	}
}

func TestLimitPerPrefix(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		at := func(last byte) *testRelay {
			return w.newRelayAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{9, 1, 1, last}), 443))
		}
		for i := range byte(8) {
			w.enrol(at(i + 1))
		}
		ninth := at(9)
		ninth.start()
		w.await("a refusal", 5*time.Second, func() bool { s, _ := ninth.now(); return strings.Contains(s.Reason, "enough relays") })
	})
}

func TestStrangersGetNowhere(t *testing.T) {
	inWorld(t, func(w *world) {
		honest, stranger := w.enrol(w.newRelay(1))[0], w.newRelay(2)
		stolen := enrolment.NewOperator(operator).Tokens.Seal(honest.key, honest.Contact)
		ask := func(to uplink.Endpoint, request, answer wire.Coder) {
			conn, err := uplink.Dial(w.Context(), stranger.Host, to, stranger.Signer, time.Now())
			if err != nil {
				w.Fatal(err)
			}
			defer conn.Close()
			if err := uplink.Exchange(w.Context(), conn, request, answer); err != nil {
				w.Fatal(err)
			}
		}
		apply := func(a *uplink.Application, want uplink.Outcome) (d uplink.Decision) {
			w.Helper()
			if ask(w.enroller(0), a, &d); d.Outcome != want || d.Ingress != (uplink.Endpoint{}) || d.Token != nil {
				w.Errorf("want outcome %d and no more, got %+v", want, d)
			}
			return d
		}
		claimOf := func(addr netip.AddrPort) *uplink.Application {
			id := stranger.Identity
			id.Contact.Addr = addr
			return id.Application(operator.Signer().Key(), nil)
		}
		apply(&uplink.Application{Contact: &honest.Contact, Token: stolen}, uplink.Refused)
		apply(stranger.Application(operator.Signer().Key(), stolen), uplink.Solve)
		apply(claimOf(netip.MustParseAddrPort("10.0.0.1:22")), uplink.Refused)
		apply(claimOf(honest.Contact.Addr), uplink.Refused)

		// From behind the same router it pays, but claims a port at which another relay answers.
		stranger.Host = w.host(honest.ip)
		apply(&uplink.Application{Contact: &honest.Contact, Token: stolen}, uplink.Refused)
		claim := claimOf(honest.Contact.Addr)
		d := apply(claim, uplink.Solve)
		claim.Puzzle, claim.Solution = d.Puzzle, make([]byte, puzzle.SolutionSize)
		apply(claim, uplink.Solve)
		claim.Solution, _ = puzzle.Solve(w.Context(), d.Puzzle[:], d.Price)
		apply(claim, uplink.Unreachable)

		var welcome uplink.Decision
		if ask(w.ingress(0), &uplink.Attach{Token: stolen}, &welcome); welcome.Outcome == uplink.Admitted {
			w.Error("the ingress took another relay's token")
		}
	})
}

func TestAnApplicantCannotBorrowAListener(t *testing.T) {
	inWorld(t, func(w *world) {
		honest, stranger, key := w.enrol(w.newRelay(1))[0], w.newRelay(2), operator.Signer().Key()
		stranger.Host = w.host(honest.ip) // they are behind one router
		apply := func(a *uplink.Application) (d uplink.Decision) {
			conn, err := uplink.Dial(w.Context(), stranger.Host, w.enroller(0), stranger.Signer, time.Now())
			if err != nil {
				w.Fatal(err)
			}
			defer conn.Close()
			if err := uplink.Exchange(w.Context(), conn, a, &d); err != nil {
				w.Fatal(err)
			}
			return d
		}
		// signature is the claim to addr of the stranger's relay key, signed by id's listener.
		signature := func(id relay.Identity, operator record.Key, addr netip.AddrPort) []byte {
			id.Signer, id.Contact.Addr = stranger.Signer, addr
			return id.Application(operator, nil).Signature
		}
		addr := honest.Contact.Addr
		d := apply(&uplink.Application{Contact: &record.Contact{Addr: addr, Public: stranger.Contact.Public}, Signature: signature(stranger.Identity, key, addr)})
		if d.Outcome != uplink.Solve {
			w.Fatalf("got no puzzle: %+v", d)
		}
		paid := &uplink.Application{Contact: &honest.Contact, Puzzle: d.Puzzle}
		paid.Solution, _ = puzzle.Solve(w.Context(), d.Puzzle[:], d.Price)

		for name, forged := range map[string][]byte{
			"unsigned":             nil,
			"by another listener":  signature(stranger.Identity, key, addr),
			"for another relay":    honest.Application(key, nil).Signature,
			"for another operator": signature(honest.Identity, record.Key{1}, addr),
			"for another address":  signature(honest.Identity, key, stranger.Contact.Addr),
		} {
			paid.Signature = forged
			if d := apply(paid); d.Outcome != uplink.Refused || d.Ingress != (uplink.Endpoint{}) || d.Token != nil {
				w.Errorf("%s: got %+v", name, d)
			}
		}
		paid.Signature = signature(honest.Identity, key, addr)
		if d := apply(paid); d.Outcome != uplink.Admitted {
			w.Errorf("with the listener's consent: got %+v", d)
		}
	})
}

func TestSlowRelayIsNotGoneAndDoesNotThrash(t *testing.T) {
	inWorld(t, func(w *world) {
		var dials atomic.Int32
		r := w.newRelay(1)
		dial := r.Host.DialFunc
		r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return dial(ctx, addr)
		}
		w.enrol(r)
		dials.Store(0)
		w.slow.Store(r.ip, 900*time.Millisecond)
		time.Sleep(50 * time.Second)
		w.Logf("%d dials", dials.Load())
		w.nobodyGone()
		if dials.Load() > 6 {
			w.Error("it kept looking for another portal")
		}
	})
}

func TestPortalRestartsWhileTheCouncilIsDown(t *testing.T) {
	inWorld(t, func(w *world) {
		w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		w.portals[0].crash()
		time.Sleep(3 * time.Second) // the relay moves to a sibling, which has no grants for it
		w.portals[0].start()
		w.staysListed(7, 2*epoch)
	})
}

func TestReplacedRelayDoesNotRegisterOnItsReturn(t *testing.T) {
	for _, at := range []string{"its own portal", "a sibling"} {
		t.Run(at, func(t *testing.T) {
			inWorld(t, func(w *world) {
				r := w.serve(w.newRelay(1), 7)
				w.isolate(r.ip)
				w.council.askProbe(w.portals[0].key, r.key)
				w.await("the report", 5*time.Second+mayWake, func() bool { return w.council.state(r.key).gone })
				w.council.locked(func() { w.council.relays[r.key].homes = nil })
				if at == "a sibling" {
					w.portals[0].crash()
				}
				time.Sleep(lease)
				w.setCut(nil)
				for range 40 {
					if time.Sleep(250 * time.Millisecond); w.listed(7) {
						w.Fatal("it registered again")
					}
				}
				if s, _ := r.now(); w.council.state(r.key).gone || s.Homes != 0 {
					w.Errorf("it is not back, or still holds its seat: %+v", s)
				}
			})
		})
	}
}

// The council seats a relay that is just falling silent, and a status message waits for it.
// Which one that is depends on the moment, so several are tried.
func TestAStatusThatWaitedIsNotFollowed(t *testing.T) {
	for after := time.Duration(0); after < 16*oneWay; after += oneWay {
		for _, replaced := range []bool{true, false} {
			t.Run(fmt.Sprint(after, " replaced=", replaced), func(t *testing.T) {
				inWorld(t, func(w *world) { waitingStatus(w, after, replaced) })
			})
		}
	}
}

func waitingStatus(w *world, silentAfter time.Duration, replaced bool) {
	r := w.enrolMany(3)[0]
	time.Sleep(time.Second) // for the last status message to be acknowledged
	w.council.seat(r.key, 7)
	time.Sleep(silentAfter)
	w.isolate(r.ip)
	time.Sleep(700 * time.Millisecond)
	if !replaced {
		w.setCut(nil)
		w.await("a registration", 2*time.Second, func() bool { return w.listed(7) })
		return
	}
	w.council.askProbe(w.portals[0].key, r.key)
	w.await("the report", 5*time.Second+mayWake, func() bool { return w.council.state(r.key).gone })
	w.council.locked(func() { w.council.relays[r.key].homes = nil })
	_, before := r.now()
	w.setCut(nil)
	time.Sleep(5 * time.Second)
	if _, writes := r.now(); len(before) == 0 && len(writes) > 0 {
		w.Error("it began to register in a seat that it had lost")
	}
}

func TestWrongClocksWithoutTheCouncil(t *testing.T) {
	wrong := func(offset time.Duration) func() time.Time {
		return func() time.Time { return time.Now().Add(offset) }
	}
	inWorld(t, func(w *world) {
		r := w.serve(w.newRelay(1), 7)
		time.Sleep(3 * time.Second)
		w.stopCouncil()
		r.crash()
		for _, p := range w.portals {
			p.crash()
			p.Host.NowFunc = wrong(6 * time.Minute)
			p.start()
		}
		r.Host.NowFunc = wrong(-time.Hour)
		r.start()
		time.Sleep(5 * time.Second)
		w.staysListed(7, 2*epoch)
	})
}

func TestSiblingWaitsForARelayThatIsSlowToMove(t *testing.T) {
	inWorld(t, func(w *world) {
		var refusing atomic.Bool
		r := w.newRelay(1)
		dial := r.Host.DialFunc
		r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
			if refusing.Load() {
				return nil, net.ErrClosed
			}
			return dial(ctx, addr)
		}
		w.enrol(r)
		refusing.Store(true)
		w.portals[0].crash()
		w.council.askProbe(w.portals[1].key, r.key)
		time.Sleep(12 * time.Second)
		refusing.Store(false)
		w.await("the move", 10*time.Second, func() bool { return w.council.state(r.key).portal == w.portals[1].key })
		w.nobodyGone()
	})
}

// The portal keeps some of its relays and half of the council, and loses the rest.
func TestPortalOnAMutedSiteLosesNoRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.portals[1].crash()
		relays := w.enrolMany(20)
		site := []netip.Addr{w.portals[0].ip, w.members[0].ip, w.members[1].ip}
		for _, r := range relays[:8] {
			site = append(site, r.ip)
		}
		w.setCut(func(from, to netip.Addr) bool { return slices.Contains(site, from) && !slices.Contains(site, to) })
		time.Sleep(20 * time.Second)
		w.setCut(nil)
		time.Sleep(20 * time.Second)
		w.nobodyGone()
	})
}

func TestPoorLinksLoseNoRelay(t *testing.T) {
	for _, whose := range []string{"portals", "relays"} {
		t.Run(whose, func(t *testing.T) {
			inWorld(t, func(w *world) {
				poor := []netip.Addr{w.portals[0].ip, w.portals[1].ip}
				relays := w.enrolMany(20)
				if whose == "relays" {
					poor = nil
					for _, r := range relays {
						poor = append(poor, r.ip)
					}
				}
				for _, ip := range poor {
					w.slow.Store(ip, 200*time.Millisecond)
					w.lossy.Store(ip, true)
				}
				for range 10 {
					time.Sleep(4 * time.Second)
					for _, r := range relays {
						w.council.askProbe(w.council.state(r.key).portal, r.key)
					}
				}
				w.nobodyGone()
			})
		})
	}
}

// An overloaded portal still hears its uplinks and the council, but gets no new connection finished.
func TestSwampedPortalLosesNoRelay(t *testing.T) {
	inWorld(t, func(w *world) {
		var swamped atomic.Bool
		for _, p := range w.portals {
			p.crash()
			dial := p.Host.DialFunc
			p.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
				if swamped.Load() && ipOf(addr).As4()[0] == 9 {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dial(ctx, addr)
			}
			p.start()
		}
		relays := w.enrolMany(160)
		time.Sleep(time.Minute)
		swamped.Store(true)
		time.Sleep(30 * time.Second)
		swamped.Store(false)
		time.Sleep(20 * time.Second)
		w.nobodyGone()
		if len(w.council.reported(control.PortClosed)) > 0 {
			w.Error("sound relays were put out of the reserve")
		}

		relays[0].crash()
		w.await("a true death to be reported", 30*time.Second, func() bool { return w.council.state(relays[0].key).gone })
	})
}
