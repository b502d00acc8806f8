package schedule

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
)

var edge = netip.MustParseAddr("192.0.2.1")

// A caller dials names, one at a time, that all lead to one address.
type caller struct {
	s   Scheduler
	now time.Time
}

func newCaller() *caller { return &caller{now: time.Unix(1e9, 0)} }

// dial takes a tenth of a second, and reports whether the name was shown. If it was, the handshake ends with that fault.
func (c *caller) dial(name string, fault Fault) (shown bool) {
	d := c.s.Dial(&Target{Ways: Ways([]record.Gateway{{URL: "https://" + name + "/"}}), Callers: 1}, c.now)
	begun := c.s.Step(c.now, 0).Begin
	c.now = c.now.Add(roundTrip)
	for _, t := range begun {
		if fault != NoConnection {
			c.s.Reached(t, edge, c.now)
		}
		if fault == NoFault {
			c.s.Connected(t, c.now)
			c.s.Answered(d.Target, t.Way, false, c.now)
		} else {
			c.s.Failed(t, fault, c.now)
		}
	}
	c.s.Cancel(d, c.now)
	return len(begun) > 0
}

// cut has each name fail, once a second.
func (c *caller) cut(seconds int, names ...string) {
	for range seconds {
		next := c.now.Add(time.Second)
		for _, name := range names {
			c.dial(name, Cut)
		}
		c.now = next
	}
}

// wait returns how long it takes until a good name is shown, while some that are banned are dialled too.
func (c *caller) wait(good string, banned ...string) time.Duration {
	began := c.now
	for !c.dial(good, NoFault) && c.now.Sub(began) < time.Hour {
		c.cut(1, banned...)
	}
	return c.now.Sub(began)
}

func TestAnAddressIsCutAgainLongAfterItsTerms(t *testing.T) {
	c := newCaller()
	c.cut(10, "shop", "news")
	c.now = c.now.Add(time.Hour)
	c.dial("wiki", Cut)
	if wait := c.wait("shop"); wait > time.Second {
		t.Errorf("the old terms cost %v", wait)
	}
}

// In these the border has no penalty.
func TestAFaultThatPassesCostsNoTerm(t *testing.T) {
	for name, play := range map[string]func(*caller) (banned []string){
		"the line drops once, while banned names take terms": func(c *caller) []string {
			c.dial("good", NoFault)
			c.cut(100, "a", "b")
			c.dial("good", NoConnection)
			return []string{"a", "b"}
		},
		"it has worked beside the banned name": func(c *caller) []string {
			c.dial("a", Cut)
			c.dial("good", NoFault)
			c.cut(50, "good", "a")
			return []string{"a"}
		},
		"it has worked, and the banned name has never been tried": func(c *caller) []string {
			c.dial("good", NoFault)
			c.cut(25, "good", "a")
			return []string{"a"}
		},
		"it has worked, and was not the first to fail": func(c *caller) []string {
			c.dial("good", NoFault)
			c.cut(25, "a", "b", "good")
			return []string{"a", "b"}
		},
		"nobody dials the other any longer": func(c *caller) []string {
			c.dial("good", NoFault)
			c.cut(10, "good", "lifeline")
			return nil
		},
		"it is new, and the others are known": func(c *caller) []string {
			c.cut(1, "a", "b")
			c.dial("other", NoFault)
			c.cut(10, "a", "b")
			c.dial("good", Cut)
			return []string{"a", "b"}
		},
		"a full front cuts some handshakes of each name": func(c *caller) []string {
			for range 3 {
				c.cut(1, "good", "lifeline")
				c.dial("lifeline", NoFault)
			}
			return nil
		},
	} {
		c := newCaller()
		if wait := c.wait("good", play(c)...); wait > time.Second {
			t.Errorf("%s: it waits %v", name, wait)
		}
	}
}

func TestANameThatTwiceSpoilsItsAddressRests(t *testing.T) {
	c := newCaller()
	for range 2 {
		c.cut(20, "banned", "good")
		c.dial("good", NoFault)
	}
	if c.dial("banned", Cut) {
		t.Error("it is shown a third time")
	}
}

func TestALongFaultOrANewcomersCostsNoTerm(t *testing.T) {
	knownbug.Open(t, 2421, "it waits")
	for seconds, hasWorked := range map[int]bool{7: false, 32: true} {
		c := newCaller()
		if hasWorked {
			c.dial("good", NoFault)
		}
		c.cut(seconds, "good", "banned")
		if wait := c.wait("good", "banned"); wait > 15*time.Second {
			t.Errorf("after a cut of %d s it waits %v", seconds, wait)
		}
	}
}

func TestALongOrRenewedPenaltyShutsNobodyOut(t *testing.T) {
	passPenalties(t, 5*time.Minute, 20*time.Second)
}

func TestNoPenaltyShutsAClientOut(t *testing.T) {
	knownbug.Open(t, 2423, "shut out")
	passPenalties(t, 15*time.Minute)
}

func passPenalties(t *testing.T, penalties ...time.Duration) {
	for _, penalty := range penalties {
		w := newWorld()
		w.addGateway("g", "shop.abroad=192.0.2.1", "news.abroad=192.0.2.1")
		w.banned["shop.abroad"], w.penalty, w.punishAs = Cut, penalty, Cut
		if penalty < time.Minute { // Any attempt renews this one.
			w.log = func(_ string, args ...any) {
				if len(args) == 3 && w.view.Now.Before(w.punished[edge]) {
					w.punished[edge] = w.view.Now.Add(penalty)
				}
			}
		}
		w.ask()
		w.run(time.Hour)
		t.Log(penalty, w.took)
		if w.took == 0 {
			t.Errorf("a penalty of %v has it shut out for an hour", penalty)
		}
	}
}

func TestAFaultThatPassesIsHeldAgainstNoOtherFront(t *testing.T) {
	fronts := []record.Gateway{{URL: "https://a.test/"}, {URL: "https://b.test/"}}
	for winner, want := range [][]Way{nil, {{Front: fronts[0]}}} {
		for _, fault := range []Fault{Cut, Impostor} {
			var s Scheduler
			now := time.Unix(1e9, 0)
			dial := func(fronts ...record.Gateway) *Trial {
				s.Dial(&Target{Ways: Ways(fronts), Callers: 1}, now)
				return s.Step(now, 0).Begin[0]
			}
			for _, front := range []int{0, 1, 0, 1} {
				trial := dial(fronts[front])
				s.Failed(trial, fault, now)
				s.Cancel(trial.Dial, now)
			}
			s.Answered(new(Target), Way{Front: fronts[winner]}, false, now)
			if failed, _ := s.Connected(dial(fronts...), now); !slices.Equal(failed, want) {
				t.Errorf("front %d works again, and the gateway is told of %v", winner, failed)
			}
		}
	}
}
