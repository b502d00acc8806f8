package sharedkey

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
)

func seedOf(id uint16) record.Seed { return record.Seed{1, byte(id)} }

func rosterOf(ids ...uint16) *record.Roster {
	r := &record.Roster{Threshold: record.Threshold(len(ids))}
	for _, id := range ids {
		r.Members = append(r.Members, record.Member{ID: id, Peer: seedOf(id).Peer("m:1"), ShareKey: ShareKey(seedOf(id))})
	}
	return r
}

func span(first, last uint16) (ids []uint16) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

// A council runs a key as the state does. In each block, every member has lost
// its disk: it has only its seed and a state that was just decoded.
type council struct {
	*Key
	t               testing.TB
	sitting, coming *record.Roster
	now             time.Time
	hostile         map[uint16]func(*Packet) // changes what a member says
}

func newCouncil(t testing.TB, ids ...uint16) *council {
	return &council{Key: new(Key), t: t, sitting: rosterOf(ids...), now: time.UnixMilli(1e12), hostile: map[uint16]func(*Packet){}}
}

func (c *council) block(up ...uint16) {
	c.t.Helper()
	saved := wire.Marshal(c.Key)
	c.Key = new(Key)
	if err := wire.Unmarshal(saved, c.Key); err != nil {
		c.t.Fatal(err)
	}
	said := map[uint16]*Packet{}
	for _, id := range up {
		if _, sits := c.sitting.Member(id); sits {
			said[id] = c.Duty(id, seedOf(id))
		} else if c.AwaitsResponse(id) {
			said[id] = c.sentDealing().Response(id, seedOf(id))
		}
	}
	for _, id := range up {
		if p := said[id]; p != nil {
			if lie := c.hostile[id]; lie != nil {
				lie(p)
			}
			c.Add(c.sitting, id, *p)
			c.Add(c.sitting, id, *p)
		}
	}
	if c.coming != nil && c.SharedWith(c.coming) {
		c.sitting, c.coming = c.coming, nil
	}
	c.now = c.now.Add(patience / 2)
	c.Advance(record.Hash{}, c.sitting, c.coming, c.now)
}

// finish runs until the sitting roster has the key, and returns how many blocks that took.
func (c *council) finish(up ...uint16) (blocks int) {
	c.t.Helper()
	for ; c.coming != nil || !c.held.serves(c.sitting); blocks++ {
		if blocks > 60 {
			c.t.Fatal("the ceremony does not end")
		}
		c.block(up...)
	}
	return blocks
}

func (c *council) blocks(n int, up ...uint16) {
	for range n {
		c.block(up...)
	}
}

func (c *council) wantShares(key bls.Key, ids ...uint16) {
	c.t.Helper()
	if c.Sharing().Key() != key || len(c.Sharing()) != int(c.sitting.Threshold) {
		c.t.Error("the key has changed, or has the wrong threshold")
	}
	for _, id := range ids {
		if share := c.Share(seedOf(id)); share == nil || share.I != int(id) || !c.Sharing().Verify(nil, share.Sign(nil)) {
			c.t.Errorf("member %d has no good share", id)
		}
	}
}

// wantNothingPublished fails if a justification has revealed an honest member's share.
func (c *council) wantNothingPublished() {
	c.t.Helper()
	for _, p := range c.held.said(justify) {
		for _, item := range p.Items {
			if c.hostile[p.from] == nil && c.hostile[item.Member] == nil {
				c.t.Errorf("member %d published a share of member %d's", p.from, item.Member)
			}
		}
	}
}

func TestEverySizeMakesAKey(t *testing.T) {
	for _, n := range []uint16{1, 2, 3, 4, 7, 16} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			if n == 16 {
				tier.Slow(t)
			}
			t.Parallel()
			c := newCouncil(t, span(1, n)...)
			c.finish(span(1, n)...)
			c.wantShares(c.Sharing().Key(), span(1, n)...)
			c.wantNothingPublished()
			for _, id := range span(1, n) {
				if share, _ := c.Share(seedOf(id)).V.MarshalBinary(); bytes.Contains(wire.Marshal(c.Key), share) {
					t.Errorf("the state has member %d's share in the clear", id)
				}
			}
		})
	}
}

func TestNobodyWaitsWhenAllAreUp(t *testing.T) {
	if blocks := newCouncil(t, span(1, 4)...).finish(span(1, 4)...); blocks > 9 {
		t.Errorf("it took %d blocks", blocks)
	}
}

func TestTheKeyOutlivesEveryFounder(t *testing.T) {
	t.Parallel()
	c := newCouncil(t, 1)
	c.finish(1)
	key := c.Sharing().Key()
	for _, change := range []struct{ to, up []uint16 }{
		{span(1, 2), span(1, 2)},
		{span(1, 4), span(1, 4)},
		{span(2, 5), span(2, 5)}, // the leaver is dead
		{span(3, 6), span(2, 6)},
		{span(3, 9), span(3, 9)},
		{span(6, 9), span(5, 9)}, // so are as many leavers as can be spared
	} {
		c.coming = rosterOf(change.to...)
		c.finish(change.up...)
		c.wantShares(key, change.to...)
		c.wantNothingPublished()
	}
}

// A restore can put a later roster in force at once.
func TestARosterThatWasNeverDealtTo(t *testing.T) {
	c := newCouncil(t, span(1, 4)...)
	founder := blstest.New(record.Seed{2}, 3)
	var sealed []Item
	for _, m := range c.sitting.Members {
		sealed = append(sealed, Item{m.ID, founder.Seal(m.ID, m.ShareKey)})
	}
	*c.Key = dealt(c.sitting, founder.Sharing(), sealed)
	key := founder.Sharing().Key()
	c.wantShares(key, span(1, 4)...)
	if c.sitting = rosterOf(span(2, 5)...); !c.CanPassTo(c.sitting) || c.CanPassTo(rosterOf(span(3, 6)...)) {
		t.Error("CanPassTo is wrong")
	}
	c.blocks(20, 3, 4, 5) // too few dealers, so it waits
	c.finish(2, 3, 4, 5)
	c.wantShares(key, span(2, 5)...)
}

// The others complain of a leaver's deal that missed its phase.
func TestASlowDealerPublishesNothing(t *testing.T) {
	tier.Slow(t)
	c := newCouncil(t, span(1, 7)...)
	c.finish(span(1, 7)...)
	c.coming = rosterOf(span(2, 8)...)
	for c.next == nil || c.next.Phase != justify {
		c.block(span(2, 8)...)
	}
	c.finish(span(1, 8)...)
	c.wantNothingPublished()
}

func cheat(victims ...uint16) func(*Packet) {
	return func(p *Packet) {
		for i, item := range p.Items {
			if p.Phase == deal && slices.Contains(victims, item.Member) {
				p.Items[i].Data = nil
			}
		}
	}
}

func accuse(dealers ...uint16) func(*Packet) {
	return func(p *Packet) {
		if p.Phase == respond {
			p.Items = nil
			for _, id := range dealers {
				p.Items = append(p.Items, Item{Member: id})
			}
		}
	}
}

func in(phase phase, lie func(*Packet)) func(*Packet) {
	return func(p *Packet) {
		if p.Phase == phase {
			lie(p)
		}
	}
}

func all(lies ...func(*Packet)) func(*Packet) {
	return func(p *Packet) {
		for _, lie := range lies {
			lie(p)
		}
	}
}

func mute(p *Packet) { p.Session[0]++ }

var lies = map[string]func(*Packet){
	"cheats and justifies":     cheat(3),
	"cheats and is silent":     all(cheat(3), in(justify, mute)),
	"cheats the newcomer":      cheat(5, 8),
	"accuses everyone":         accuse(1, 2, 3, 4),
	"accuses, cheats newcomer": all(accuse(1, 3, 4), cheat(5, 8), in(confirm, mute)),
	"accuses a stranger":       accuse(99),
	"deals to a stranger":      in(deal, func(p *Packet) { p.Items = append(p.Items, Item{Member: 99}) }),
	"deals junk":               in(deal, func(p *Packet) { p.Sharing = append(bls.Sharing{{0xff}}, p.Sharing[min(1, len(p.Sharing)):]...) }),
	"deals a higher threshold": in(deal, func(p *Packet) { p.Sharing = append(p.Sharing, ShareKey(seedOf(9))) }),
	"justifies falsely":        in(justify, func(p *Packet) { p.Items = []Item{{3, []byte{1}}, {99, nil}} }),
	"confirms another key":     in(confirm, func(p *Packet) { p.Sharing = bls.Sharing{ShareKey(seedOf(9))} }),
	"confirms a failure":       in(confirm, func(p *Packet) { p.Sharing = nil }),
	"never responds":           in(respond, mute),
	"says nothing":             mute,
}

// Member 2 is hostile throughout, and member 1 is replaced by 5. Only its silence can hold a ceremony up.
func TestOneHostileMemberOfFour(t *testing.T) {
	tier.Slow(t)
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCouncil(t, span(1, 4)...)
			c.hostile[2] = lie
			if slices.Contains([]string{"cheats and is silent", "never responds", "says nothing"}, name) {
				if c.blocks(20, 2, 1, 3, 4); c.Sharing() != nil || !c.AwaitsDealer(2) && !c.AwaitsResponse(2) {
					t.Error("the ceremony did not wait for the silent founder")
				}
				return
			}
			c.finish(2, 1, 3, 4)
			key := c.Sharing().Key()
			c.wantShares(key, 1, 3, 4)
			c.coming = rosterOf(span(2, 5)...)
			c.finish(2, 1, 3, 4, 5)
			c.wantShares(key, 3, 4, 5)
			c.wantNothingPublished()
		})
	}
}

// Member 2 cheats the newcomer, and member 3 complains of an honest dealer.
func TestTwoHostileMembersCannotUseUpTheSpareDealers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCouncil(t, span(1, 7)...)
	c.finish(span(1, 7)...)
	key := c.Sharing().Key()
	c.coming, c.hostile[2], c.hostile[3] = rosterOf(span(2, 8)...), cheat(8), accuse(4)
	c.finish(span(1, 8)...)
	c.wantShares(key, span(4, 8)...)
}

func TestAnAbsentFounderIsCheatedAndMended(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCouncil(t, span(1, 7)...)
	c.hostile[1] = cheat(7)
	c.blocks(6, span(1, 6)...)
	c.finish(span(1, 7)...)
	c.wantShares(c.Sharing().Key(), span(2, 7)...)
}

// Members come and go in every block, and one lies in a new way each time.
func TestRandomAbsencesAndLies(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, names := rand.New(rand.NewPCG(seed, 0)), slices.Sorted(maps.Keys(lies))
			c := newCouncil(t, span(1, 7)...)
			c.hostile[2] = func(p *Packet) { lies[names[random.IntN(len(names))]](p) }
			run := func() {
				for i := 0; i < 200 && (c.coming != nil || !c.held.serves(c.sitting)); i++ {
					down := uint16(1 + random.IntN(7))
					c.block(slices.DeleteFunc(span(1, 8), func(id uint16) bool { return id == down })...)
				}
				c.finish()
			}
			run()
			key := c.Sharing().Key()
			c.coming = rosterOf(span(2, 8)...)
			run()
			c.wantShares(key, span(3, 8)...)
			c.wantNothingPublished()
		})
	}
}

func BenchmarkShareFromTheTranscript(b *testing.B) {
	for _, n := range []uint16{4, 7, 16} {
		c := newCouncil(b, span(1, n)...)
		c.finish(span(1, n)...)
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			for b.Loop() {
				c.held.shares.Clear()
				c.Share(seedOf(1))
			}
			b.ReportMetric(float64(len(wire.Marshal(c.Key))), "bytes")
		})
	}
}

func TestAFounderSealsTheSameBytesEachTime(t *testing.T) {
	seal := func() []byte { return blstest.New(record.Seed{2}, 3).Seal(1, ShareKey(seedOf(1))) }
	if len(seal()) != sealedShareSize || !bytes.Equal(seal(), seal()) {
		t.Error("members would begin with different states")
	}
}

// dealt returns a key whose founder knows it: as if the founder had
// been its only holder, and had dealt it again.
func dealt(to *record.Roster, sharing bls.Sharing, sealed []Item) Key {
	y := &ceremony{Holders: to.Members, Dealers: []uint16{0}, Old: sharing[:1], Phase: done, Result: sharing}
	y.Packets = []Packet{{Phase: deal, Sharing: sharing, Items: sealed}}
	for _, m := range to.Members {
		y.Packets = append(y.Packets, Packet{Phase: respond, from: m.ID})
	}
	return Key{held: y}
}
