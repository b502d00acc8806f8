package sharedkey

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

// sentDealing returns the ceremony as a newcomer gets it.
func (c *council) sentDealing() *Dealing {
	d := new(Dealing)
	if err := wire.Unmarshal(wire.Marshal(c.Dealing()), d); err != nil {
		c.t.Fatal(err)
	}
	return d
}

// Member 1 cheats a founder that is away. No key may come of that.
func TestNoKeyIsMadeWhileAFounderIsAway(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, span(1, 4)...)
	c.hostile[1] = all(cheat(4), in(justify, func(p *Packet) { p.Items = nil }))
	if c.blocks(30, 1, 2, 3); c.Sharing() != nil || !c.AwaitsDealer(4) {
		t.Fatal("the ceremony did not wait")
	}
	c.finish(span(1, 4)...)
	c.wantShares(c.Sharing().Key(), 2, 3, 4)
	c.wantNothingPublished()
}

// Member 2 lies. If it leaves, it cannot stop the change. If it stays, or if the
// leaver is dead, it may; but whichever roster sits, every honest member has a share.
func TestNoLieLeavesAnHonestMemberWithoutAShare(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	founded := newCouncil(t, span(1, 4)...)
	founded.finish(span(1, 4)...)
	key, saved := founded.Sharing().Key(), wire.Marshal(founded.Key)
	for name, lie := range lies {
		for _, tc := range []struct {
			name     string
			to, up   []uint16
			mustPass bool
		}{
			{"and leaves", []uint16{1, 3, 4, 5}, span(1, 5), true},
			{"and the leaver is dead", span(2, 5), span(2, 5), false},
		} {
			t.Run(name+" "+tc.name, func(t *testing.T) {
				t.Parallel()
				c := newCouncil(t, span(1, 4)...)
				if err := wire.Unmarshal(saved, c.Key); err != nil {
					t.Fatal(err)
				}
				c.hostile[2], c.coming = lie, rosterOf(tc.to...)
				if c.blocks(16, tc.up...); c.coming != nil && tc.mustPass {
					t.Error("the change was stopped")
				}
				for _, m := range c.sitting.Members {
					if m.ID != 2 {
						c.wantShares(key, m.ID)
					}
				}
				c.wantNothingPublished()
			})
		}
	}
}

// Four grow to seven. A dealer and a newcomer lie in a new way each time, and members come and go.
func TestGrowingWithRandomAbsencesAndLies(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, names := rand.New(rand.NewPCG(seed, 0)), slices.Sorted(maps.Keys(lies))
			c := newCouncil(t, span(1, 4)...)
			c.hostile[2] = func(p *Packet) { lies[names[random.IntN(len(names))]](p) }
			c.hostile[5] = c.hostile[2]
			run := func() {
				for i := 0; i < 200 && (c.coming != nil || !c.held.serves(c.sitting)); i++ {
					down := uint16(1 + random.IntN(7))
					c.block(slices.DeleteFunc(span(1, 7), func(id uint16) bool { return id == down })...)
				}
				c.finish()
			}
			run()
			key := c.Sharing().Key()
			c.coming = rosterOf(span(1, 7)...)
			run()
			c.wantShares(key, 1, 3, 4, 6, 7)
			c.wantNothingPublished()
		})
	}
}

// A restore put in force a roster with a member that has died, and the next roster removes it.
func TestADeadMemberThatWasNeverDealtToCanBeRemoved(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, span(1, 4)...)
	c.finish(span(1, 4)...)
	key := c.Sharing().Key()
	c.sitting = rosterOf(span(2, 5)...)
	c.blocks(10, 2, 3, 4)
	c.wantShares(key, 2, 3, 4)
	c.coming = rosterOf(2, 3, 4, 6)
	c.finish(2, 3, 4, 6)
	c.wantShares(key, 2, 3, 4, 6)
}

// FuzzDealing lets a member send a newcomer anything.
func FuzzDealing(f *testing.F) {
	c := newCouncil(f, 1)
	c.finish(1)
	c.coming, c.hostile[1] = rosterOf(1, 2), cheat(2)
	for c.coming != nil {
		if c.block(1, 2); c.Dealing() != nil {
			f.Add(wire.Marshal(c.Dealing()))
		}
	}
	f.Add(wire.Marshal(&Dealing{ceremony{
		Session: c.held.Session, Holders: c.held.Holders, Dealers: c.held.Dealers, Old: c.held.Old, Phase: done, Packets: c.held.Packets, Result: c.held.Result,
	}}))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if d := new(Dealing); wire.Unmarshal(data, d) == nil {
			d.Response(2, seedOf(2))
			d.Serves(seedOf(2))
		}
	})
}
