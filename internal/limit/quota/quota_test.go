package quota

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

// A holder takes all that it can, one unit to a claim.
type holder struct{ held int }

func (h *holder) takeAll(p *Pool, owner func(n int) Owner) {
	for n := 0; p.Take(owner(n), func() { h.held-- }) != nil; n++ {
		h.held++
	}
}

func as(owner ...string) func(int) Owner { return func(int) Owner { return owner } }

func TestSiblingsEndWithEqualShares(t *testing.T) {
	p := NewPool(120)
	var inventor, sybil, neighbour holder
	inventor.takeAll(p, func(n int) Owner { return Owner{"hostile relay", fmt.Sprint(n)} })
	if inventor.held != 120 {
		t.Errorf("alone, it got %d of 120", inventor.held)
	}
	sybil.takeAll(p, as("relay", "sybil"))
	neighbour.takeAll(p, as("relay", "neighbour"))
	if inventor.held != 60 || sybil.held != 30 || neighbour.held != 30 {
		t.Errorf("shares of %d, %d and %d", inventor.held, sybil.held, neighbour.held)
	}
}

func TestLongestIdleGivesWayFirst(t *testing.T) {
	p := NewPool(3)
	var revoked []int
	var claims []*Claim
	for i := range 3 {
		claims = append(claims, p.Take(Owner{"a"}, func() { revoked = append(revoked, i) }))
	}
	claims[1].Move(Owner{Idle})
	claims[2].Move(Owner{Idle})
	for range 3 {
		p.Take(Owner{"a"}, nil)
	}
	if !slices.Equal(revoked, []int{1, 2}) {
		t.Errorf("revoked %v", revoked)
	}
}

func TestAddressesGroupByNetwork(t *testing.T) {
	for addr, want := range map[string]string{
		"192.0.2.7":         "192.0.0.0/16 192.0.2.0/24 192.0.2.7/32",
		"::ffff:192.0.2.7":  "192.0.0.0/16 192.0.2.0/24 192.0.2.7/32",
		"2001:db8:1:2:3::4": "2001:db8::/32 2001:db8:1::/48 2001:db8:1:2::/64",
	} {
		if got := strings.Join(ByAddress(netip.MustParseAddr(addr)), " "); got != want {
			t.Errorf("%s: %s", addr, got)
		}
	}
}

// The pool is compared with a plain list of its claims.
func TestRandomUse(t *testing.T) {
	type entry struct {
		*Claim
		owner Owner
		held  int64
	}
	rapid.Check(t, func(t *rapid.T) {
		const limit = 20
		p := NewPool(limit)
		var open []*entry
		owners := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "c"}), 2, 2)
		pick := func(t *rapid.T) *entry {
			if len(open) == 0 {
				t.Skip()
			}
			return open[rapid.IntRange(0, len(open)-1).Draw(t, "claim")]
		}
		forget := func(e *entry) { open = slices.DeleteFunc(open, func(o *entry) bool { return o == e }) }
		sum := func(group Owner) (held int64) {
			for _, e := range open {
				if slices.Equal(e.owner[:len(group)], group) {
					held += e.held
				}
			}
			return held
		}
		var onRevoke func(*entry)
		t.Repeat(map[string]func(*rapid.T){
			"open": func(t *rapid.T) {
				e := &entry{owner: owners.Draw(t, "owner")}
				e.Claim = p.Open(e.owner, func() { onRevoke(e) })
				open = append(open, e)
			},
			"grow": func(t *rapid.T) {
				e, n := pick(t), rapid.Int64Range(1, 8).Draw(t, "n")
				onRevoke = func(victim *entry) {
					parting := 1 // the level at which the two owners differ
					if victim.owner[0] == e.owner[0] {
						parting = 2
					}
					theirs, mine := sum(victim.owner[:parting]), sum(e.owner[:parting])
					if slices.Equal(victim.owner, e.owner) {
						theirs, mine = victim.held, e.held
					}
					if sum(nil)+n <= limit || theirs <= mine+n {
						t.Fatalf("%v with %d gave way to %v with %d+%d", victim.owner, theirs, e.owner, mine, n)
					}
					forget(victim)
				}
				if e.Grow(n) {
					e.held += n
					return
				}
				for _, other := range open {
					if sum(nil)+n <= limit || sum(other.owner[:1]) > sum(e.owner[:1])+n {
						t.Fatalf("%v was refused %d", e.owner, n)
					}
				}
			},
			"shrink": func(t *rapid.T) {
				e := pick(t)
				e.Shrink(e.held / 2)
				e.held -= e.held / 2
			},
			"move": func(t *rapid.T) {
				e := pick(t)
				e.owner = owners.Draw(t, "owner")
				e.Move(e.owner)
			},
			"close": func(t *rapid.T) {
				e := pick(t)
				e.Close()
				forget(e)
			},
			"": func(t *rapid.T) {
				p.HasRoom(Owner{"d", "d"})
				if p.Held() != sum(nil) || p.Held() > limit {
					t.Fatalf("the pool holds %d, and its claims %d", p.Held(), sum(nil))
				}
			},
		})
		for _, e := range open {
			e.Close()
		}
		if p.root.Len()+len(p.root.byName) > 0 || p.root.named != nil {
			t.Fatal("accounts outlived their claims")
		}
	})
}

func TestRateIsSharedByOwnersAndNotByCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 100 * MaxPiece, 40
		r := NewRate(perSecond)
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var callers sync.WaitGroup
		var sybil, neighbour, other atomic.Int64
		send := func(sent *atomic.Int64, owner ...string) {
			callers.Go(func() {
				for r.Wait(ctx, owner, MaxPiece) == nil {
					sent.Add(MaxPiece)
				}
			})
		}
		for range 100 {
			send(&sybil, "relay", "sybil")
		}
		for range 2 {
			send(&neighbour, "relay", "neighbour")
			send(&other, "other relay", "client")
		}
		callers.Wait()
		for sent, want := range map[*atomic.Int64]float64{&sybil: 0.25, &neighbour: 0.25, &other: 0.5} {
			if got := float64(sent.Load()) / (perSecond * seconds); got < want-0.02 || got > want+0.02 {
				t.Errorf("a share of %.2f, not %.2f", got, want)
			}
		}
		if r.waiting.Len() > 0 {
			t.Error("queues outlived their callers")
		}
	})
}

func TestACounterForgetsKeysAtZero(t *testing.T) {
	var c Counter[string]
	for i, step := range []struct {
		key          string
		change, want int
	}{{"a", 1, 1}, {"a", 1, 2}, {"b", 1, 1}, {"c", 0, 0}, {"a", -2, 0}, {"b", -1, 0}} {
		if got := c.Add(step.key, step.change); got != step.want {
			t.Errorf("step %d gave %d, want %d", i, got, step.want)
		}
	}
	if len(c.counts) > 0 {
		t.Errorf("it still holds %v", c.counts)
	}
}
