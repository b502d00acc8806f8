package record

import (
	"slices"

	"example.com/hopscotch/internal/proto/wire"
)

// A gateway could sign fronts for one client alone, and know it by them. So the council's state has one list for each
// gateway, which members sign for anyone. Those fronts are agreed. A later list, which only the gateway has signed, is a proposal.

// Countersigned has the agreed fronts of all gateways. Each takes the place of the last, whole.
type Countersigned struct {
	Roster uint32         `json:"roster"` // whose members have voted. The greatest counts, and then the greatest Serial
	Serial uint64         `json:"serial"`
	Lists  []AgreedFronts `json:"lists,omitempty"`
	Votes  []Vote         `json:"votes"`
}

// AgreedFronts are those of one gateway's [Fronts].
type AgreedFronts struct {
	Of     Hash      `json:"of"`
	Serial uint64    `json:"serial"`
	Now    []Gateway `json:"now"`
}

func (a *AgreedFronts) Code(c *wire.Codec) {
	a.Of.Code(c)
	c.U64(&a.Serial)
	wire.List(c, &a.Now, MaxFronts)
}

func (s *Countersigned) body(c *wire.Codec) {
	c.U32(&s.Roster)
	c.U64(&s.Serial)
	wire.List(c, &s.Lists, MaxGateways)
}

func (s *Countersigned) Code(c *wire.Codec) {
	s.body(c)
	wire.List(c, &s.Votes, MaxMembers)
}

// Hash names it, whoever has voted. That of nil is zero.
func (s *Countersigned) Hash() Hash {
	if s == nil {
		return Hash{}
	}
	return Sum("countersigned fronts", wire.Marshal(wire.Func(s.body)))
}

// Statement is what the members of its roster sign.
func (s *Countersigned) Statement(roster *Roster) []byte {
	return Statement(roster.Hash(), "countersigned fronts", wire.Func(s.body))
}

// Of returns the list of a gateway's entry, which is zero if it has none. S may be nil.
func (s *Countersigned) Of(entry Hash) (list AgreedFronts) {
	if s != nil {
		list, _ = find(s.Lists, func(a AgreedFronts) bool { return a.Of == entry })
	}
	return list
}

// AddCountersigned takes s, which may be nil, if it is genuine and the newest. It reports whether it did.
// Only the first may be of an earlier roster, as one that was saved can be.
func (n *Network) AddCountersigned(s *Countersigned) bool {
	n.extending.Lock()
	defer n.extending.Unlock()
	chain := n.rosters()
	if s == nil || int64(s.Roster) >= int64(len(chain)) {
		return false
	}
	roster, held := chain[s.Roster], n.Countersigned()
	if held != nil && (roster != n.Roster() || roster == n.countersignedBy && s.Serial <= held.Serial) {
		return false
	}
	clean := new(Countersigned)
	if wire.Unmarshal(wire.Marshal(s), clean) != nil || !roster.signed(Key.Verify, clean.Votes, clean.Statement(roster)) {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.countersigned, n.countersignedBy = clean, roster
	n.frontsVersion++
	return true
}

// Countersigned returns the newest, or nil. It must not be modified.
func (n *Network) Countersigned() *Countersigned {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.countersigned
}

// AgreedFrontsOf returns the fronts of a listed gateway that are the same for everyone. It must not be modified.
func (n *Network) AgreedFrontsOf(g Gateway) []Gateway {
	if now := n.Countersigned().Of(g.Hash()).Now; len(now) > 0 {
		return now
	}
	return []Gateway{g.AsFront()}
}

// Proposed reports whether a listed gateway's fronts are later than those that the council is known to have for it.
func (n *Network) Proposed(f Fronts) bool {
	s := n.Countersigned()
	return s != nil && f.Serial > s.Of(f.Of).Serial && slices.ContainsFunc(n.Roster().Gateways, func(g Gateway) bool { return g.Hash() == f.Of })
}

// DropProposals forgets them all, but for that of the gateway with one key, which may be zero. It reports whether there were any.
func (n *Network) DropProposals(but Key) (dropped bool) {
	n.extending.Lock()
	defer n.extending.Unlock()
	kept := map[Gateway]Fronts{}
	for g, f := range n.fronts {
		if g.Key == but || !n.Proposed(f) {
			kept[g] = f
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if dropped = len(kept) < len(n.fronts); dropped {
		n.fronts = kept
		n.frontsVersion++
	}
	return dropped
}
