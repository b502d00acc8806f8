package state

import (
	"encoding/binary"
	"slices"

	"example.com/hopscotch/internal/council/coin"
	"example.com/hopscotch/internal/proto/oprf"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// An epoch's beacon is the random value that places nodes in rows and homes in
// regions. It is the hash of several threshold coins (see package coin), each from
// a different member's dealing. Those dealings are the key. Given the key, a beacon
// depends on nothing but its epoch, so nobody has a choice of beacons, and a
// council that is restored from a backup draws the same ones again. Members give
// out their shares only once the epoch's nodes are fixed.
//
// Each member deals once, and acknowledges every dealing that gave it a good
// secret. A dealing is accepted when a quorum has acknowledged it, and the first
// few to be accepted are the key. A bad dealing is simply never accepted, so there
// are no complaints and no timeouts. Secrets stay in the state, sealed to their
// holders, so a member needs nothing but its seed.
//
// A dealing also shares a second, unrelated secret. Those of the accepted dealings
// are the key under which portals have relays' addresses tagged (see package oprf).

// maxShares bounds the beacons that one tick helps to draw.
const maxShares = 16

// coinThreshold is both the number of dealings in a key, and the number of shares
// that toss each one's coin. It is the least overlap of two quorums. So any quorum
// of honest members holds enough secrets, whatever the dealers did; and it is more
// than can be hostile, so they lack one dealer's secret and cannot toss its coin.
func coinThreshold(r *record.Roster) int { return 2*quorum(r) - len(r.Members) }

// quorum is the least threshold for a council of this size, whatever its roster sets.
func quorum(r *record.Roster) int { return int(record.Threshold(len(r.Members))) }

// councilID names those to whom a key is dealt.
func councilID(r *record.Roster) record.Hash {
	return record.Sum("council", wire.Marshal(wire.Func(func(c *wire.Codec) {
		for _, m := range r.Members {
			c.U16(&m.ID)
			m.Box.Code(c)
		}
	})))
}

// A Dealing is a member's offer of a part of the key.
//
// Dealings, acknowledgements and shares each name what they were made for. A tick
// can be applied after an amendment, or be replayed from a history that was lost,
// and must not then count for something else.
type Dealing struct {
	Council record.Hash
	coin.Dealing
	Tags oprf.Dealing
}

func (d *Dealing) Code(c *wire.Codec) {
	d.Council.Code(c)
	d.Dealing.Code(c)
	d.Tags.Code(c)
}

// A Share is a member's part of an epoch's beacon.
type Share struct {
	Epoch uint32
	Key   record.Hash
	Coins []*coin.Share // for each dealing in the key; nil if that cheated the member
}

func (s *Share) Code(c *wire.Codec) {
	c.U32(&s.Epoch)
	s.Key.Code(c)
	wire.ListOf(c, &s.Coins, record.MaxMembers, func(share **coin.Share) { wire.Option(c, share) })
}

// A beaconKey belongs to one council.
type beaconKey struct {
	Offered  []offer // one for each dealer at most, until the key is complete
	Accepted []offer
}

type offer struct {
	Dealing
	Dealer uint16
	Acks   []uint16
}

func (k *beaconKey) Code(c *wire.Codec) {
	wire.List(c, &k.Offered, record.MaxMembers)
	wire.List(c, &k.Accepted, record.MaxMembers)
}

func (o *offer) Code(c *wire.Codec) {
	o.Dealing.Code(c)
	c.U16(&o.Dealer)
	wire.ListOf(c, &o.Acks, record.MaxMembers, c.U16)
}

func (o *offer) id() record.Hash {
	return record.Sum("dealing", binary.BigEndian.AppendUint16(nil, o.Dealer), wire.Marshal(&o.Dealing))
}

func (k *beaconKey) id() record.Hash {
	var ids []byte
	for _, o := range k.Accepted {
		id := o.id()
		ids = append(ids, id[:]...)
	}
	return record.Sum("beacon key", ids)
}

func (k *beaconKey) hasDealt(id uint16) bool {
	byMember := func(o offer) bool { return o.Dealer == id }
	return slices.ContainsFunc(k.Offered, byMember) || slices.ContainsFunc(k.Accepted, byMember)
}

func (s *State) keyComplete() bool { return len(s.key.Accepted) >= coinThreshold(s.network.Roster()) }

// TagKey returns the key for tags of addresses, or nil while it is being dealt.
func (s *State) TagKey() (key []oprf.Dealing) {
	if !s.keyComplete() {
		return nil
	}
	for _, o := range s.key.Accepted {
		key = append(key, o.Tags)
	}
	return key
}

// keyDuties adds to a tick the member's own dealing, and its acknowledgements of
// those that gave it good secrets, until the key is complete.
func (s *State) keyDuties(t *Tick, seed record.Seed) {
	if !s.Founded() || s.keyComplete() {
		return
	}
	network, roster := s.network.ID(), s.network.Roster()
	if !s.key.hasDealt(t.Member) {
		t.Dealing = &Dealing{
			Council: councilID(roster),
			Dealing: coin.Deal(network, roster.Members, coinThreshold(roster)),
			Tags:    oprf.Deal(network, roster.Members, coinThreshold(roster)),
		}
	}
	for _, o := range s.key.Offered {
		if slices.Contains(o.Acks, t.Member) {
			continue
		}
		if _, good := o.Open(network, t.Member, seed.Box()); good && o.Tags.Serves(network, t.Member, seed.Box()) {
			t.Acks = append(t.Acks, o.id())
		}
	}
}

func (s *State) addDealing(from uint16, d *Dealing) {
	roster := s.network.Roster()
	needed := coinThreshold(roster)
	fits := d.Council == councilID(roster) && len(d.Commitments) == needed && len(d.Tags.Commitments) == needed
	if fits && !s.keyComplete() && !s.key.hasDealt(from) {
		s.key.Offered = append(s.key.Offered, offer{Dealing: *d, Dealer: from})
	}
}

// addAck counts an acknowledgement, and accepts the dealing once a quorum has given one.
func (s *State) addAck(from uint16, dealing record.Hash) {
	k := &s.key
	i := slices.IndexFunc(k.Offered, func(o offer) bool { return o.id() == dealing })
	if i < 0 || slices.Contains(k.Offered[i].Acks, from) {
		return
	}
	k.Offered[i].Acks = append(k.Offered[i].Acks, from)
	if len(k.Offered[i].Acks) < quorum(s.network.Roster()) {
		return
	}
	k.Accepted = append(k.Accepted, k.Offered[i])
	k.Offered = slices.Delete(k.Offered, i, i+1)
	if s.keyComplete() {
		k.Offered = nil
	}
}

// A draw gathers the shares of one beacon.
type draw struct {
	// Heard includes those whose shares were bad, so that nobody can make the
	// others check a second.
	Heard  []uint16
	Values []shareValue // verified
}

type shareValue struct {
	Dealer, Holder uint16
	Value          coin.Point
}

func (d *draw) Code(c *wire.Codec) {
	wire.ListOf(c, &d.Heard, record.MaxMembers, c.U16)
	wire.ListOf(c, &d.Values, record.MaxMembers*record.MaxMembers, func(v *shareValue) {
		c.U16(&v.Dealer)
		c.U16(&v.Holder)
		v.Value.Code(c)
	})
}

// of returns the values for one dealer's coin, by holder.
func (d *draw) of(dealer uint16) map[uint16]coin.Point {
	values := map[uint16]coin.Point{}
	for _, v := range d.Values {
		if v.Dealer == dealer {
			values[v.Holder] = v.Value
		}
	}
	return values
}

func (s *State) coinName(epoch uint32) []byte {
	return record.Statement(s.network.ID(), "beacon", wire.Func(func(c *wire.Codec) { c.U32(&epoch) }))
}

// share returns a member's part of a beacon. The key must be complete.
func (s *State) share(id uint16, seed record.Seed, epoch uint32) Share {
	share := Share{Epoch: epoch, Key: s.key.id(), Coins: make([]*coin.Share, len(s.key.Accepted))}
	box := seed.Box()
	for i, o := range s.key.Accepted {
		if secret, good := o.Open(s.network.ID(), id, box); good {
			share.Coins[i] = new(secret.Share(s.coinName(epoch)))
		}
	}
	return share
}

// addToDraw counts a share, and returns the beacon if there are now enough.
func (s *State) addToDraw(d *draw, from uint16, share Share) (beacon record.Hash, drawn bool) {
	forKey := s.keyComplete() && share.Key == s.key.id() && len(share.Coins) == len(s.key.Accepted)
	if !forKey || slices.Contains(d.Heard, from) {
		return beacon, false
	}
	d.Heard = append(d.Heard, from)
	for i, o := range s.key.Accepted {
		if c := share.Coins[i]; c != nil && o.Verify(from, s.coinName(share.Epoch), *c) {
			d.Values = append(d.Values, shareValue{o.Dealer, from, c.Value})
		}
	}
	lacksShares := func(o offer) bool { return len(d.of(o.Dealer)) < len(o.Commitments) }
	if slices.ContainsFunc(s.key.Accepted, lacksShares) {
		return beacon, false
	}
	var coins []byte
	for _, o := range s.key.Accepted {
		value := coin.Combine(d.of(o.Dealer))
		coins = append(coins, value[:]...)
	}
	return record.Sum("beacon", coins), true
}
