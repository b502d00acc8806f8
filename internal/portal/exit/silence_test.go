package exit

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// lookUpForTwoMinutes has clients ask for each name every controlEvery.
func lookUpForTwoMinutes(t *testing.T, e *Exit, names ...string) {
	time.Sleep(time.Second) // so that no look falls amid a round of them
	for range 12 {
		for _, name := range names {
			go e.ask(t.Context(), dnsmessage.Question{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}, false)
		}
		time.Sleep(controlEvery)
	}
}

func TestOnlyADeadNameServerMakesAnExitUnhealthy(t *testing.T) {
	for how, fail := range map[string]func(*dnsmessage.Message){
		"silent":   func(m *dnsmessage.Message) { m.ID++ }, // so that it is ignored
		"failing":  func(m *dnsmessage.Message) { m.RCode = dnsmessage.RCodeServerFailure },
		"refusing": func(m *dnsmessage.Message) { m.RCode = dnsmessage.RCodeRefused },
	} {
		for _, answered := range []string{".com.", ".net.", ".org."} {
			fakeclock.Run(t, func(t *testing.T) {
				var dead atomic.Bool
				r := resolverWith(func(m *dnsmessage.Message, _ string) {
					if dead.Load() || !strings.HasSuffix(m.Questions[0].Name.String(), answered) {
						fail(m)
					}
				})
				e := &Exit{ask: r.ask, names: &r.silence, guard: new(resolverGuard)}
				go e.Watch(t.Context())
				for _, isDead := range []bool{false, true} {
					dead.Store(isDead)
					lookUpForTwoMinutes(t, e, "site.example.")
					if err := e.Check(); (err != nil) != isDead {
						t.Errorf("the name server is %s for every name: %v; the check says %v", how, isDead, err)
					}
				}
				dead.Store(false)
				if time.Sleep(time.Minute); e.DeadFor() > 0 {
					t.Error("with no clients, it does not notice that the name server is back")
				}
			})
		}
	}
}

func TestANameServerWithOnlyItsCacheIsDead(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		r := resolverWith(func(m *dnsmessage.Message, _ string) {
			if name := m.Questions[0].Name.String(); name != "." && name != "a.root-servers.net." && name != "cached.com." {
				m.RCode = dnsmessage.RCodeServerFailure
			}
		})
		e := &Exit{ask: r.ask, names: &r.silence, guard: new(resolverGuard)}
		go e.Watch(t.Context())
		lookUpForTwoMinutes(t, e, "site.example.", "other.example.", "cached.com.")
		if e.Check() == nil {
			t.Error("after two minutes it says that it is well")
		}
	})
}

// A siteWorld is an exit whose dials go nowhere. They succeed for a gateway, a name server, and the last control while the exit is sound.
type siteWorld struct {
	*Exit
	dead, mute   atomic.Bool
	controlDials atomic.Int64
}

const aGateway, aNameServer, aSoundSite = "11.0.0.1:443", "11.0.0.2:53", "11.0.0.3:443"

func newSiteWorld(t *testing.T, fail func(context.Context) error) *siteWorld {
	w, names := new(siteWorld), map[string][]netip.Addr{"down.test": {netip.MustParseAddr("11.9.0.1")}, "up.test": {netip.MustParseAddr("11.9.0.2")}}
	w.Exit = exitWith(names, func(ctx context.Context, to string) (net.Conn, error) {
		if strings.HasPrefix(to, "11.9.") {
			w.controlDials.Add(1)
		}
		if to == aGateway || to == aNameServer || !w.dead.Load() && (to == "11.9.0.2:443" || to == aSoundSite) {
			return siteThat(!w.mute.Load()), nil
		}
		return nil, fail(ctx)
	})
	w.policy.Controls, w.names, w.guard = []string{"down.test:443", "missing.test:443", "up.test:443"}, new(silence), new(resolverGuard)
	w.isGateway = func(target string) bool { return target == aGateway }
	go w.Watch(t.Context())
	return w
}

// siteThat returns a connection to one that reads a request, and may answer it.
func siteThat(answers bool) net.Conn {
	conn, site := net.Pipe()
	go func() {
		if _, err := site.Read(make([]byte, 1<<14)); err == nil && answers {
			site.Write([]byte{0})
		}
		io.Copy(io.Discard, site)
	}()
	return conn
}

// visit is one connection of a client's.
func (w *siteWorld) visit(ctx context.Context, target string) error {
	conn, err := w.Open(ctx, target)
	if err != nil {
		return err
	}
	if !w.mute.Load() {
		w.Answered(tunnelserver.OwnerOf(ctx), target)
	}
	return conn.Close()
}

func (w *siteWorld) visitForTwoMinutes(t *testing.T, targets ...string) {
	for range 120 {
		for _, target := range targets {
			go w.visit(t.Context(), target)
		}
		time.Sleep(time.Second)
	}
}

func refuse(context.Context) error { return syscall.ECONNREFUSED }

func TestOnlyAnExitThatReachesNoSiteIsUnhealthy(t *testing.T) {
	for how, fail := range map[string]func(context.Context) error{
		"silent":   func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
		"refusing": refuse,
	} {
		fakeclock.Run(t, func(t *testing.T) {
			w := newSiteWorld(t, fail)
			w.visitForTwoMinutes(t, "11.1.0.1:443", "11.1.0.2:80", "missing.test:443")
			if w.DeadFor() > 0 {
				t.Errorf("a client that asks only for %s sites makes a sound exit seem dead", how)
			}
			w.dead.Store(true)
			w.visitForTwoMinutes(t, aSoundSite, aGateway, aNameServer)
			if err := w.Check(); !errors.Is(err, errSilentSites) {
				t.Errorf("every site is %s, and the check says %v", how, err)
			}
			if time.Sleep(10 * time.Minute); w.Check() == nil {
				t.Error("it says that it is well once its clients have left")
			}
			w.dead.Store(false)
			if time.Sleep(time.Minute); w.DeadFor() > 0 {
				t.Error("with no clients, it does not notice that the sites are back")
			}
		})
	}
}

func TestNoControlIsDialledWhileClientsMostlySucceed(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newSiteWorld(t, refuse)
		w.visitForTwoMinutes(t, aSoundSite, aSoundSite, "11.1.0.1:443", "10.0.0.1:80", "10.0.0.2:80")
		if time.Sleep(time.Hour); w.controlDials.Load() > 0 {
			t.Errorf("it dialled %d controls", w.controlDials.Load())
		}
	})
}

// Its name server knows only the network's own names, and its users' programs keep asking for others.
func TestAClosedNetworkIsSoundIfItsOperatorNamesItsControls(t *testing.T) {
	for _, control := range []string{"portal.closed.example:443", NoControl} {
		fakeclock.Run(t, func(t *testing.T) {
			var dead atomic.Bool
			var ownQuestions atomic.Int64
			r := resolverWith(func(m *dnsmessage.Message, _ string) {
				name := m.Questions[0].Name.String()
				if !strings.HasPrefix(name, "www.") {
					ownQuestions.Add(1)
				}
				if dead.Load() || !strings.HasSuffix(name, ".closed.example.") {
					m.RCode = dnsmessage.RCodeRefused
				}
			})
			e := &Exit{policy: Policy{Controls: []string{control}}, ask: r.ask, names: &r.silence, guard: new(resolverGuard)}
			go e.Watch(t.Context())
			lookUpForTwoMinutes(t, e, "www.closed.example.", "www.a.example.", "www.b.example.")
			if e.DeadFor() > 0 {
				t.Errorf("with the control %s a sound portal sends its relays away: %v", control, e.Check())
			}
			dead.Store(true)
			lookUpForTwoMinutes(t, e, "www.closed.example.")
			if none := control == NoControl; none != (e.Check() == nil) || none != (ownQuestions.Load() == 0) {
				t.Errorf("with the control %s it asked %d questions of its own, and says of a dead name server: %v", control, ownQuestions.Load(), e.Check())
			}
		})
	}
}

// browseForTwoMinutes has a user open each target every second, by a name that resolves. Sites send bytes if the line carries any.
func (w *siteWorld) browseForTwoMinutes(ctx context.Context, carries bool, targets ...string) {
	w.mute.Store(!carries)
	for range 120 {
		w.names.note(nil)
		w.names.answered.Store(true)
		for _, target := range targets {
			w.visit(ctx, target)
		}
		time.Sleep(time.Second)
	}
}

func TestAnExitThatNoClientHasTriedIsNotCalledWell(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newSiteWorld(t, refuse)
		w.dead.Store(true)
		for _, wait := range []time.Duration{0, 10 * time.Minute} {
			if time.Sleep(wait); w.Check() == nil && w.Warning() == nil {
				t.Errorf("it reaches no site, and after %v it says that it is well", wait)
			}
		}
		if w.controlDials.Load() > 0 {
			t.Error("a portal that nobody uses has dialled its controls")
		}
	})
}

func TestOnlySitesAnswersShowThatAnExitWorks(t *testing.T) {
	for name, c := range map[string]struct {
		targets         []string
		carries, proved bool
	}{
		"sites answer":                    {[]string{aSoundSite}, true, true},
		"one try in four fails":           {[]string{aSoundSite, aSoundSite, aSoundSite, "11.1.0.1:443"}, true, true},
		"one try in three fails":          {[]string{aSoundSite, aSoundSite, "11.1.0.1:443"}, true, false},
		"it connects and carries nothing": {[]string{aSoundSite}, false, false},
		"a firewall passes no site":       {[]string{aGateway, aNameServer}, true, false},
	} {
		fakeclock.Run(t, func(t *testing.T) {
			w := newSiteWorld(t, refuse)
			time.Sleep(time.Second / 2) // so that no look falls amid a second's tries
			w.browseForTwoMinutes(t.Context(), c.carries, c.targets...)
			if err := w.Warning(); (err == nil) != c.proved || c.carries && (w.DeadFor() > 0 || w.controlDials.Load() > 0) {
				t.Errorf("%s: it warns %v, has been dead for %v, and has dialled %d controls", name, err, w.DeadFor(), w.controlDials.Load())
			}
			if time.Sleep(proofLife + controlEvery); w.Warning() == nil {
				t.Errorf("%s: it still vouches for an exit that nobody has used since", name)
			}
		})
	}
}

func user(n int) quota.Owner { return quota.Owner{"relay", strconv.Itoa(n)} }

// partlyOpenWorld is a sound exit that reaches none of its controls.
func partlyOpenWorld(t *testing.T) *siteWorld {
	w := newSiteWorld(t, refuse)
	synctest.Wait()
	w.policy.Controls = w.policy.Controls[:1] // which is down
	return w
}

func TestOneUserCannotEmptyAPortalThatReachesNoControl(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := partlyOpenWorld(t)
		w.visitForTwoMinutes(t, aSoundSite, "11.1.0.1:443", "11.1.0.2:443")
		if time.Sleep(time.Hour); w.Check() != nil {
			t.Error("an hour after its relays have left it is still unhealthy, though every sound site was reached")
		}
	})
}

func TestEachUserHasOneVoteOnTheExit(t *testing.T) {
	for unserved, doubted := range map[int]bool{1: false, 2: true} {
		fakeclock.Run(t, func(t *testing.T) {
			w := partlyOpenWorld(t)
			for n := range unserved {
				go w.browseForTwoMinutes(tunnelserver.WithOwner(t.Context(), user(n+1)), true, slices.Repeat([]string{"11.1.0.1:443"}, 20)...)
			}
			w.browseForTwoMinutes(tunnelserver.WithOwner(t.Context(), user(0)), true, aSoundSite)
			if err := w.Check(); (w.controlDials.Load() > 0) != doubted || err != nil || w.DeadFor() > 0 {
				t.Errorf("one user reaches a site and %d reach none: it has dialled %d controls, and says %v", unserved, w.controlDials.Load(), err)
			}
		})
	}
}

func TestNorCanAUserWhoIsAloneThere(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := partlyOpenWorld(t)
		w.visitForTwoMinutes(t, aSoundSite)
		w.visitForTwoMinutes(t, "11.1.0.1:443")
		if time.Sleep(time.Hour); w.Check() != nil {
			t.Error("an hour after its relays have left it is still unhealthy, though every sound site was reached")
		}
	})
}

func TestAnExitThatReachesNoControlIsDeadOnceItLosesTheSitesThatItHad(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := partlyOpenWorld(t)
		w.browseForTwoMinutes(t.Context(), true, aSoundSite)
		w.visitForTwoMinutes(t, "11.1.0.1:443")
		if w.Check() != nil || !errors.Is(w.Warning(), errNoControl) {
			t.Errorf("it reaches a site and no control, and says %v, with the warning %v", w.Check(), w.Warning())
		}
		w.dead.Store(true)
		w.visitForTwoMinutes(t, aSoundSite)
		if !errors.Is(w.Check(), errSilentSites) {
			t.Error("it reaches nothing, and says", w.Check())
		}
		w.dead.Store(false)
		if time.Sleep(time.Minute); w.DeadFor() > 0 {
			t.Error("with no clients, it does not notice that its site is back")
		}
	})
}

// This is as far as limit 2463 can go. The same run comes from an exit that was dead from the start.
func TestAnExitThatHasNeverReachedAnythingIsTakenForDeadUntilItDoes(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := partlyOpenWorld(t)
		w.visitForTwoMinutes(t, "11.1.0.1:443")
		if w.Check() == nil {
			t.Error("nothing has ever worked, and it says that it is well")
		}
		w.visit(t.Context(), aSoundSite)
		w.visitForTwoMinutes(t, "11.1.0.1:443")
		if w.DeadFor() > 0 {
			t.Error("one site has been reached, and it says", w.Check())
		}
	})
}

func TestAUserWhoOffersManySitesCrowdsOutNoOther(t *testing.T) {
	var s sample
	for look := range 1000 {
		for i := range 100 {
			s.offer(user(1), "own "+strconv.Itoa(100*look+i))
		}
		for n := range 3 {
			s.offer(user(2+n), "sound "+strconv.Itoa(3*look+n))
		}
		s.draw()
	}
	sound := func(site string) bool { return strings.HasPrefix(site, "sound") }
	if kept := s.draw(); len(kept) != sampleSize || !slices.ContainsFunc(kept, sound) || len(s.offered) > 0 {
		t.Errorf("it has kept %q, and knows of %d users", kept, len(s.offered))
	}
}

func TestNoUserCanEmptyAPortalWhoseNameServerKnowsOnlySomeNames(t *testing.T) {
	inHostsFile(t.Context(), "a.invalid") // Package net makes a channel at its first lookup, which must not be on the fake clock.
	for name, use := range map[string]func(*Exit){
		"a connection": func(e *Exit) { e.Open(context.Background(), "www.closed.example:443") },
		"a query": func(e *Exit) {
			q := dnsmessage.Question{Name: dnsmessage.MustNewName("www.closed.example."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
			e.answer(context.Background(), &dnsmessage.Message{Questions: []dnsmessage.Question{q}})
		},
	} {
		fakeclock.Run(t, func(t *testing.T) {
			var onlyCache atomic.Bool
			r := resolverWith(func(m *dnsmessage.Message, _ string) {
				switch q := m.Questions[0]; {
				case q.Name.String() == "www.closed.example." && q.Type == dnsmessage.TypeA:
					m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{11, 0, 0, 3}}}}
				case strings.HasSuffix(q.Name.String(), ".invalid."): // It needs no help to deny those.
					m.RCode = dnsmessage.RCodeNameError
				case onlyCache.Load() || !strings.HasSuffix(q.Name.String(), ".closed.example."):
					m.RCode = dnsmessage.RCodeRefused
				}
			})
			e := exitWith(nil, func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
			e.resolve, e.ask, e.names, e.guard = r.resolve, r.ask, &r.silence, new(resolverGuard)
			go e.Watch(t.Context())
			use(e)
			e.Open(t.Context(), "a.invalid:443")
			for _, dead := range []bool{false, true} {
				onlyCache.Store(dead)
				lookUpForTwoMinutes(t, e, "www.a.example.")
				if (e.DeadFor() > 0) != dead {
					t.Errorf("after %s, with only a cache (%v), it says %v", name, dead, e.Check())
				}
			}
		})
	}
}

// Those that are left may be in its provider's own network.
func TestAnExitThatKeepsOnlyAFewOfItsSitesIsDead(t *testing.T) {
	for left, dead := range map[int]bool{1: true, 3: true, 4: false} {
		fakeclock.Run(t, func(t *testing.T) {
			w := &siteWorld{}
			w.Exit = exitWith(nil, func(_ context.Context, to string) (net.Conn, error) {
				if w.dead.Load() && int(netip.MustParseAddrPort(to).Port()) >= 1000+left {
					return nil, syscall.ECONNREFUSED
				}
				return siteThat(true), nil
			})
			w.policy.Controls, w.names, w.guard = []string{"11.9.0.1:2000"}, new(silence), new(resolverGuard)
			w.isGateway = func(string) bool { return false }
			go w.Watch(t.Context())
			for n := range sampleSize {
				if err := w.visit(tunnelserver.WithOwner(t.Context(), user(n)), "11.0.0.3:"+strconv.Itoa(1000+n)); err != nil {
					t.Fatal(err)
				}
			}
			w.dead.Store(true)
			w.visitForTwoMinutes(t, "11.1.0.1:2000")
			if err := w.Check(); (err != nil) != dead {
				t.Errorf("it reaches %d of its sites and no control, and says %v", left, err)
			}
		})
	}
}

func TestASiteThatIsNowDeniedAcquitsNoExit(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newSiteWorld(t, refuse)
		w.sites.known.offer(user(0), "10.0.0.1:443") // as when a name has since been given a private address
		w.dead.Store(true)
		w.visitForTwoMinutes(t, aSoundSite)
		if !errors.Is(w.Check(), errSilentSites) {
			t.Error("it reaches nothing, and says", w.Check())
		}
	})
}

// Bug 4391.
func TestAnExitThatConnectsAndCarriesNothingIsDead(t *testing.T) {
	fakeclock.Run(t, func(t *testing.T) {
		w := newSiteWorld(t, refuse)
		w.browseForTwoMinutes(t.Context(), true, aSoundSite)
		w.browseForTwoMinutes(t.Context(), false, aSoundSite)
		if !errors.Is(w.Check(), errSilentSites) || w.DeadFor() < 90*time.Second {
			t.Errorf("it has been dead for %v, and says %v", w.DeadFor(), w.Check())
		}
		w.mute.Store(false)
		if time.Sleep(time.Minute); w.DeadFor() > 0 {
			t.Error("with no clients, it does not notice that sites answer again")
		}
	})
}

// Bug 4391: everyone's device polls the one site that is left.
func TestAnExitThatKeepsOneSiteIsDead(t *testing.T) {
	const control, polled = "11.0.0.5:80", "11.0.0.6:80"
	for _, lost := range [][]string{{control}, {"11.0.0.7:443", "11.0.0.8:443", control}} {
		fakeclock.Run(t, func(t *testing.T) {
			w := &siteWorld{}
			w.Exit = exitWith(nil, func(_ context.Context, to string) (net.Conn, error) {
				if w.dead.Load() && to != polled {
					return nil, syscall.ECONNREFUSED
				}
				return siteThat(true), nil
			})
			w.policy.Controls, w.guard, w.isGateway = []string{control}, new(resolverGuard), func(string) bool { return false }
			go w.Watch(t.Context())
			w.visitForTwoMinutes(t, lost...)
			w.dead.Store(true)
			if w.visitForTwoMinutes(t, append(lost, polled)...); !errors.Is(w.Check(), errSilentSites) {
				t.Errorf("it has lost %v, and says %v", lost, w.Check())
			}
		})
	}
}

func TestASlowSiteIsNotTakenForASilentOne(t *testing.T) {
	var c census
	began := time.Now()
	c.note(user(0), aSoundSite, visit{due: began.Add(answerWait)})
	if served, unserved := c.take(began.Add(time.Second)); served+unserved > 0 {
		t.Error("it was counted before it had had its time")
	}
	c.note(user(0), aSoundSite, visit{answered: true})
	if served, unserved := c.take(began.Add(controlEvery)); served != 1 || unserved != 0 || len(c.users) > 0 {
		t.Errorf("%d are served, %d are not, and %d are remembered", served, unserved, len(c.users))
	}
}
