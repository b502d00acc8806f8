package state

import (
	"encoding/binary"
	"slices"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// Whoever has once had a threshold of a key's shares has that key for good. So when the members have changed,
// those who now sit draw a new pair. It serves from the first epoch for which nothing has been issued yet,
// and the old pair is handed over and serves until then. See journal 5520.

// The council has two shared keys. Portals get blind signatures for their tags, so if there
// were only one, a portal could get any beacon or any home's key in that way.
const (
	mainKey = iota
	tagKey
	keyCount
)

// A Tenure says when a pair of keys was drawn. That of the founders' pair is zero.
type Tenure struct {
	Roster uint32 // whose members drew it
	From   uint32 // the first epoch whose grants and beacon are under it
}

func (t *Tenure) Code(c *wire.Codec) {
	c.U32(&t.Roster)
	c.U32(&t.From)
}

// A PublicPair is the public side of a pair of keys.
type PublicPair struct {
	Tenure
	Keys [keyCount]bls.Sharing // see sharedkey.Key.Public
}

func (p *PublicPair) Code(c *wire.Codec) {
	p.Tenure.Code(c)
	for i := range p.Keys {
		p.Keys[i].Code(c)
	}
}

// A succession is what came before the state's keys, and what follows them.
type succession struct {
	Past    []PublicPair
	Present Tenure
	Next    Tenure // zero until the next keys are made
	Keys    [keyCount]sharedkey.Key
	// Ends, unless zero, is an epoch from which the newest keys may not seal anything: see endOutlivedKeys.
	Ends uint32
}

func (n *succession) Code(c *wire.Codec) {
	wire.List(c, &n.Past, record.MaxRosters)
	n.Present.Code(c)
	n.Next.Code(c)
	for i := range n.Keys {
		n.Keys[i].Code(c)
	}
	c.U32(&n.Ends)
}

func (n *succession) made() bool { return n.Next != Tenure{} }

func (n *succession) newest() Tenure {
	if n.made() {
		return n.Next
	}
	return n.Present
}

// allKeys returns the present pair and the next. Key i goes in the place i % keyCount of a report or a pledge.
func (s *State) allKeys() []*sharedkey.Key {
	return []*sharedkey.Key{&s.keys[mainKey], &s.keys[tagKey], &s.succession.Keys[mainKey], &s.succession.Keys[tagKey]}
}

// KeyOf returns the key of an epoch's homes, for queries only. It has no Sharing if it has yet to be made.
func (s *State) KeyOf(epoch uint32) *sharedkey.Key {
	if ends := s.succession.Ends; ends != 0 && epoch >= ends {
		return new(sharedkey.Key)
	}
	return s.beaconKey(epoch)
}

// beaconKey is KeyOf, but never waits for a new one. A beacon that an earlier council can foresee opens no address.
func (s *State) beaconKey(epoch uint32) *sharedkey.Key {
	if n := &s.succession; n.made() && epoch >= n.Next.From {
		return &n.Keys[mainKey]
	}
	return &s.keys[mainKey]
}

// Key is KeyOf the present epoch.
func (s *State) Key() *sharedkey.Key { return s.KeyOf(s.Epoch()) }

func (s *State) newestKeys() *[keyCount]sharedkey.Key {
	if s.succession.made() {
		return &s.succession.Keys
	}
	return &s.keys
}

// NewestKey is Key, or the one that will follow it if that has been made.
func (s *State) NewestKey() *sharedkey.Key { return &s.newestKeys()[mainKey] }

// TagKey returns the key of addresses' tags, for queries only.
func (s *State) TagKey() *sharedkey.Key { return &s.newestKeys()[tagKey] }

// KeyNamed returns the key of homes that has this public side, or else one that has no Sharing.
func (s *State) KeyNamed(public bls.Key) *sharedkey.Key {
	for _, k := range []*sharedkey.Key{&s.keys[mainKey], s.NewestKey()} {
		if k.Sharing() != nil && k.Sharing().Key() == public {
			return k
		}
	}
	return new(sharedkey.Key)
}

// PublicKeys returns every pair that has been made, the oldest first.
func (s *State) PublicKeys() []PublicPair {
	n := &s.succession
	pairs := slices.Clone(n.Past)
	if present, whole := publicPair(n.Present, &s.keys); whole {
		pairs = append(pairs, present)
	}
	if next, _ := publicPair(n.Next, &n.Keys); n.made() {
		pairs = append(pairs, next)
	}
	return pairs
}

func publicPair(t Tenure, keys *[keyCount]sharedkey.Key) (p PublicPair, whole bool) {
	p = PublicPair{t, [keyCount]bls.Sharing{keys[mainKey].Public(), keys[tagKey].Public()}}
	return p, p.Keys[mainKey] != nil && p.Keys[tagKey] != nil
}

// HasShares reports whether the member with that seed has a share of each key that is in use, or will be.
func (s *State) HasShares(seed record.Seed) bool {
	return !slices.ContainsFunc(s.keysInUse(), func(k *sharedkey.Key) bool { return k.Share(seed) == nil })
}

// CanPassKeysTo reports whether a roster keeps enough of the keys' holders to deal them again.
func (s *State) CanPassKeysTo(r *record.Roster) bool {
	return !slices.ContainsFunc(s.keysInUse(), func(k *sharedkey.Key) bool { return !k.CanPassTo(r) })
}

func (s *State) keysInUse() []*sharedkey.Key {
	if s.succession.made() {
		return s.allKeys()
	}
	return s.allKeys()[:keyCount]
}

// DrawsKeys reports whether the members are to draw new keys now.
func (s *State) DrawsKeys() bool {
	_, whole := publicPair(Tenure{}, &s.keys)
	outlived := s.succession.Ends != 0 || s.network.NewMembersAfter(s.succession.Present.Roster) != nil
	return s.Follows(seating.Revision5Rules) && whole && outlived && !s.succession.made() && !s.changesMembers()
}

func (s *State) advanceKeys() {
	if !s.Founded() {
		return
	}
	n := &s.succession
	if n.made() && s.Epoch() > n.Next.From { // Every lease under the old ones has ended, and every escrow has been renewed.
		past, _ := publicPair(n.Present, &s.keys)
		s.keys, *n = n.Keys, succession{Past: append(n.Past, past), Present: n.Next, Ends: n.Ends}
	}
	s.advancePair(&s.keys, len(n.Past))
	switch {
	case n.made():
		s.advancePair(&n.Keys, len(n.Past)+1)
	case s.DrawsKeys():
		s.advancePair(&n.Keys, len(n.Past)+1)
		if _, whole := publicPair(Tenure{}, &n.Keys); whole {
			n.Next, n.Ends = Tenure{s.network.Roster().Version, s.endOfKeys(s.Epoch())}, 0
		}
	default: // Any that are half made are left for the next members to draw afresh.
		n.Keys = [keyCount]sharedkey.Key{}
	}
}

// advancePair steps the ceremonies of the pair that has so many before it.
func (s *State) advancePair(keys *[keyCount]sharedkey.Key, number int) {
	era, upcoming := s.network.EraID(), s.amendment
	if !s.changesMembers() {
		upcoming = nil
	}
	for i := range keys {
		name := binary.AppendUvarint(era[:], uint64(number*keyCount+i))
		keys[i].Advance(record.Sum("shared key", name), s.network.Roster(), upcoming, s.now)
	}
}

// endOfKeys returns the epoch from which keys serve that are made in another.
func (s *State) endOfKeys(made uint32) uint32 {
	unissued := made + s.network.Params().Ahead + 1
	if ends := s.succession.Ends; ends != 0 {
		return min(ends, unissued)
	}
	return unissued
}

// endOutlivedKeys follows a restore that has lost blocks. Those may have replaced the newest keys, which
// an earlier council knows. So from the first epoch for which that can be so, homes and grants wait for new ones.
func (s *State) endOutlivedKeys() {
	newest := s.succession.newest()
	if change := s.network.NewMembersAfter(newest.Roster); change != nil && s.keys[mainKey].Sharing() != nil && s.Follows(seating.Revision5Rules) {
		s.succession.Ends = s.endOfKeys(max(s.Epoch(), change.Since, newest.From))
	}
}

// abandonCeremonies drops all that a forged origin could have put under way.
func (s *State) abandonCeremonies() {
	if !s.succession.made() {
		s.succession.Keys = [keyCount]sharedkey.Key{}
	}
	for _, k := range s.allKeys() {
		k.Abandon()
	}
}

// FetchesKeys is the first revision whose clients fetch their home's key for a registration that does not open.
const FetchesKeys = 5

// MayLackKey reports whether a client may want to move only because it is too old to fetch its home's new key.
func (s *State) MayLackKey(revision uint32, why message.Reason) bool {
	n := &s.succession
	changed := len(n.Past) > 0 || n.made() && s.Epoch()+1 >= n.Next.From
	return changed && revision < FetchesKeys && why == message.ForUnusable
}
