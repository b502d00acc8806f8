package sharedkey

import (
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// patience is how long the others are awaited, once a threshold of members have spoken.
const patience = 10 * time.Second

// A phase is a step of a ceremony. A member speaks once in each.
type phase uint8

const (
	deal    phase = iota // Sharing is the dealer's; Items are sealed shares, by holder
	respond              // Items name the dealers that gave the sender no good share
	justify              // Items are the shares that were complained of, in the clear
	confirm              // Sharing is the result, or empty if there is none
	done
)

// A Packet is what a member says in one phase.
type Packet struct {
	Session record.Hash
	Phase   phase
	Sharing bls.Sharing
	Proof   []byte // in a new key's deal, that the dealer knows its constant term
	Items   []Item

	from uint16
}

// An Item is the part of a packet that concerns one member.
type Item struct {
	Member uint16
	Data   []byte
}

func (p *Packet) Code(c *wire.Codec) {
	p.Session.Code(c)
	wire.Enum(c, &p.Phase, done)
	skipPending(c)
	p.Sharing.Code(c)
	c.Bytes(&p.Proof, group.PointLen()+group.ScalarLen())
	wire.ListOf(c, &p.Items, record.MaxMembers, func(item *Item) {
		c.U16(&item.Member)
		c.Bytes(&item.Data, sealedShareSize)
	})
}

// skipPending passes over a field that only the state's first format has.
func skipPending(c *wire.Codec) {
	if c.Before(2) {
		c.U16(new(uint16))
	}
}

// A ceremony makes a key, or deals an old one again.
type ceremony struct {
	Session record.Hash
	Holders []record.Member
	Dealers []uint16    // who held the old key
	Old     bls.Sharing // nil for a new key

	Phase    phase
	Deadline time.Time // 1970 until a threshold have spoken
	Packets  []Packet
	Result   bls.Sharing

	shares sync.Map // under Result, by seed; derived
}

func (y *ceremony) Code(c *wire.Codec) {
	y.Session.Code(c)
	wire.List(c, &y.Holders, record.MaxMembers)
	wire.ListOf(c, &y.Dealers, record.MaxMembers, c.U16)
	y.Old.Code(c)
	wire.Enum(c, &y.Phase, done)
	c.Time(&y.Deadline)
	wire.ListOf(c, &y.Packets, 2*record.MaxMembers*int(done+1), func(p *Packet) {
		c.U16(&p.from)
		p.Code(c)
	})
	skipPending(c)
	y.Result.Code(c)
}

func begin(name record.Hash, old *ceremony, to *record.Roster, now time.Time) *ceremony {
	y := &ceremony{Holders: to.Members, Deadline: now}
	if old != nil {
		y.Old = old.Result
		for _, m := range old.Holders {
			y.Dealers = append(y.Dealers, m.ID)
		}
	}
	y.Session = record.Sum("key ceremony", name[:], wire.Marshal(y))
	y.Deadline = time.UnixMilli(0)
	return y
}

func (y *ceremony) threshold() int { return int(record.Threshold(len(y.Holders))) }

func (y *ceremony) holds(id uint16) bool {
	return slices.ContainsFunc(y.Holders, func(m record.Member) bool { return m.ID == id })
}

func (y *ceremony) heldBy(r *record.Roster) bool {
	return slices.EqualFunc(y.Holders, r.Members, func(a, b record.Member) bool { return a.ID == b.ID && a.ShareKey == b.ShareKey })
}

// serves reports whether y leaves a share for each of r's members. The making of a
// key gives none to those who were away, so a new key is always dealt again.
func (y *ceremony) serves(r *record.Roster) bool {
	return y != nil && y.heldBy(r) && y.Old != nil
}

// said returns the packets of a phase.
func (y *ceremony) said(in phase) []Packet {
	return slices.DeleteFunc(slices.Clone(y.Packets), func(p Packet) bool { return p.Phase != in })
}

func (y *ceremony) spoke(id uint16, in phase) bool {
	return slices.ContainsFunc(y.Packets, func(p Packet) bool { return p.from == id && p.Phase == in })
}

// awaits reports whether a member may speak now, in that phase.
func (y *ceremony) awaits(id uint16, in phase) bool {
	switch {
	case in != y.Phase, in == done, y.spoke(id, in):
		return false
	case in == confirm: // only holders that responded: the others may have complaints that the transcript lacks
		return y.holds(id) && y.spoke(id, respond)
	}
	return true
}

func (y *ceremony) awaitsDealer(id uint16) bool { return y.awaits(id, deal) || y.awaits(id, justify) }

func (y *ceremony) add(current *record.Roster, p Packet) {
	if !y.awaits(p.from, p.Phase) {
		return
	}
	y.Packets = append(y.Packets, p)
	if p.Phase == confirm {
		y.countConfirmations(current, p.Sharing)
	}
}

// countConfirmations adopts a result once enough members have confirmed it to include an honest one.
// A new key needs a threshold, since that many holders are needed to deal it again.
func (y *ceremony) countConfirmations(current *record.Roster, result bls.Sharing) {
	needed := current.HonestAmong()
	if y.Old == nil {
		needed = y.threshold()
	}
	agreeing := slices.DeleteFunc(y.said(confirm), func(p Packet) bool { return !slices.Equal(p.Sharing, result) })
	if len(agreeing) < needed || len(result) == 0 || y.Old != nil && result.Key() != y.Old.Key() {
		return
	}
	y.Packets = slices.DeleteFunc(y.Packets, func(p Packet) bool { return p.Phase == confirm })
	y.Phase, y.Result = done, result
	y.shares.Clear()
}

// advance ends a phase if it is due, and reports whether the ceremony can still succeed.
func (y *ceremony) advance(current, to *record.Roster, now time.Time) bool {
	// Only its holder can tell that a share is bad, and once the hostile fall silent every
	// honest share is needed. So no holder can be done without, however long it takes.
	if y.Phase == respond {
		if !slices.ContainsFunc(y.Holders, func(m record.Member) bool { return !y.spoke(m.ID, respond) }) {
			y.Phase++
		}
		return true
	}
	// Nor is a dealer that stays given up, since it is needed later anyway. The library would leave a founder
	// without a share if its deal or justification came too late, and a hostile leaver could outrun a slow one.
	stays := func(m record.Member) bool { return y.awaitsDealer(m.ID) && slices.Contains(to.Members, m) }
	if slices.ContainsFunc(current.Members, stays) {
		return true
	}
	quorum := len(y.said(y.Phase)) >= int(current.Threshold)
	if y.Deadline.UnixMilli() == 0 && (quorum || y.Phase == confirm) {
		y.Deadline = now.Add(patience)
	}
	overdue := y.Deadline.UnixMilli() != 0 && now.After(y.Deadline)
	if y.Phase == confirm {
		return !overdue
	}
	// Whoever missed the first phase is not waited for again.
	awaited := func(m record.Member) bool { return !y.spoke(m.ID, y.Phase) && (y.Phase == deal || y.spoke(m.ID, deal)) }
	if overdue || !slices.ContainsFunc(current.Members, awaited) {
		y.Phase, y.Deadline = y.Phase+1, time.UnixMilli(0)
	}
	return true
}
