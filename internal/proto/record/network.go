package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"example.com/hopscotch/internal/proto/wire"
)

// A Network is a verified chain of rosters, and the root of all trust. It is
// safe for concurrent use. The rosters that it returns must not be modified.
type Network struct {
	id Hash

	extending sync.Mutex // held while rosters are verified, which readers need not wait for

	mu     sync.RWMutex
	chain  []*Roster          // only ever appended to, or replaced whole
	fronts map[Gateway]Fronts // replaced whole

	countersigned   *Countersigned
	countersignedBy *Roster
	frontsVersion   uint64
}

// NewNetwork trusts the first roster, and verifies the others.
func NewNetwork(first Roster, later ...Roster) (*Network, error) {
	r, err := canonical(first)
	if err != nil {
		return nil, err
	}
	if r.Version != 0 {
		return nil, fmt.Errorf("the first roster has version %d, not 0", r.Version)
	}
	n := &Network{id: r.Hash(), chain: []*Roster{r}}
	if err := n.Extend(later...); err != nil {
		return nil, err
	}
	return n, nil
}

// NamedNetwork is NewNetwork for rosters from anyone, the first of which must have the hash id.
func NamedNetwork(id Hash, rosters []Roster) (*Network, error) {
	if len(rosters) == 0 || rosters[0].Hash() != id {
		return nil, errors.New("the rosters are those of another network")
	}
	return NewNetwork(rosters[0], rosters[1:]...)
}

// canonical returns a validated deep copy of r, made by encoding and decoding it. That
// drops anything that a signature would not cover, such as fractions of a millisecond.
func canonical(r Roster) (*Roster, error) {
	if err := errors.Join(r.validateLifelines(), r.validateSTUN()); err != nil { // Any that cannot be decoded would pass for an unknown extension.
		return nil, err
	}
	var clean Roster
	if err := wire.Unmarshal(wire.Marshal(&r), &clean); err != nil {
		return nil, err
	}
	return &clean, clean.Validate()
}

// A fileEntry is a roster in a network file. The last also has the fronts that its gateways have signed.
type fileEntry struct {
	Roster
	Fronts        []Fronts       `json:"fronts,omitempty"`
	Countersigned *Countersigned `json:"countersigned,omitempty"`
}

// ParseNetwork reads a network file.
func ParseNetwork(file []byte) (*Network, error) {
	var entries []fileEntry
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entries); err != nil {
		return nil, fmt.Errorf("not a network file (get a fresh copy from the network's operators): %w", err)
	}
	if len(entries) == 0 {
		return nil, errors.New("the network file is empty: get a fresh copy from the network's operators")
	}
	var later []Roster
	for _, entry := range entries[1:] {
		later = append(later, entry.Roster)
	}
	n, err := NewNetwork(entries[0].Roster, later...)
	if err == nil {
		n.AddFronts(entries[len(later)].Fronts...)
		n.AddCountersigned(entries[len(later)].Countersigned)
	}
	return n, err
}

// File returns the network file: every roster, as JSON.
func (n *Network) File() []byte {
	var entries []fileEntry
	for _, r := range n.rosters() {
		entries = append(entries, fileEntry{Roster: *r})
	}
	last := &entries[len(entries)-1]
	last.Fronts, last.Countersigned = n.FrontsEver(), n.Countersigned()
	return append(must(json.MarshalIndent(entries, "", "  ")), '\n')
}

func (n *Network) rosters() []*Roster {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.chain
}

// ID returns the hash of the first roster.
func (n *Network) ID() Hash { return n.id }

// Recipient takes the place of ID in a request that is signed for one member in
// the newest era, so that no member can pass it on to another.
func (n *Network) Recipient(member Key) Hash {
	era := n.EraID()
	return Sum("recipient", era[:], member[:])
}

// Roster returns the newest roster.
func (n *Network) Roster() *Roster {
	chain := n.rosters()
	return chain[len(chain)-1]
}

// Params returns the newest settings.
func (n *Network) Params() Params { return n.Roster().Params }

// Removed reports whether an operator had portals and has none now. Its key may be a thief's.
func (n *Network) Removed(operator Key) bool {
	lists := func(r *Roster) bool {
		return slices.ContainsFunc(r.Portals, func(p Portal) bool { return p.Operator == operator })
	}
	return !lists(n.Roster()) && slices.ContainsFunc(n.rosters(), lists)
}

// Rosters returns those from one version on.
func (n *Network) Rosters(from uint32) (list []Roster) {
	for _, r := range n.rosters() {
		if r.Version >= from {
			list = append(list, *r)
		}
	}
	return list
}

// Extend verifies and adds rosters, in order. It skips the versions that it already has,
// unless a later era takes their place: see Settled.
func (n *Network) Extend(rosters ...Roster) error {
	n.extending.Lock()
	defer n.extending.Unlock()
	rosters, err := n.replace(rosters)
	for _, r := range rosters {
		if err != nil || int64(r.Version) < int64(len(n.chain)) {
			continue
		}
		var chain []*Roster
		if chain, err = n.extended(n.chain, r); err == nil {
			n.setChain(chain)
		}
	}
	return err
}

// replace puts the rosters up to the first of a later era in the place of any that differ and
// are not settled, and returns the rest. It takes all of those or none, so the era never falls.
func (n *Network) replace(rosters []Roster) (rest []Roster, err error) {
	chain := n.chain
	later := slices.IndexFunc(rosters, func(r Roster) bool { return r.Era > chain[len(chain)-1].Era })
	first := slices.IndexFunc(rosters[:later+1], func(r Roster) bool {
		return r.Version >= settled(chain) && int64(r.Version) < int64(len(chain)) && r.Hash() != chain[r.Version].Hash()
	})
	if first < 0 {
		return rosters, nil
	}
	chain = slices.Clone(chain[:rosters[first].Version])
	for _, r := range rosters[first : later+1] {
		if chain, err = n.extended(chain, r); err != nil {
			return nil, err
		}
	}
	n.setChain(chain)
	return rosters[later+1:], nil
}

// extended returns a chain with one more roster, if that follows it and is signed.
func (n *Network) extended(chain []*Roster, r Roster) ([]*Roster, error) {
	next, err := successor(chain, r)
	if err == nil && !chain[len(chain)-1].signed(Key.Verify, next.Signatures, next.Statement(n.id)) {
		err = ErrForged
	}
	if err != nil {
		return nil, fmt.Errorf("roster %d: %w", r.Version, err)
	}
	return append(chain, next), nil
}

func (n *Network) setChain(chain []*Roster) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.chain = chain
}

// Follows reports why r could not be the next roster, even if it were signed.
func (n *Network) Follows(r Roster) error {
	_, err := successor(n.rosters(), r)
	return err
}

func successor(chain []*Roster, r Roster) (*Roster, error) {
	next, err := canonical(r)
	if err != nil {
		return nil, err
	}
	last := chain[len(chain)-1]
	if next.Version != last.Version+1 || next.Version >= MaxRosters || next.Since < last.Since {
		return nil, fmt.Errorf("it does not follow version %d", last.Version)
	}
	if !next.SameEra(last) && next.Era <= last.Era {
		return nil, fmt.Errorf("it neither continues era %d nor begins a later one", last.Era)
	}
	if a, b := last.Params, next.Params; !a.Genesis.Equal(b.Genesis) || a.Epoch != b.Epoch || a.Lease != b.Lease || a.Ahead != b.Ahead {
		return nil, errors.New("genesis, epoch, lease and ahead can never change")
	}
	if !last.HasRetiredRules() && next.HasRetiredRules() {
		return nil, errors.New("the council's rules can never go back")
	}
	for _, earlier := range chain {
		for _, m := range next.Members {
			if old, ok := earlier.Member(m.ID); ok && old.Key != m.Key {
				return nil, fmt.Errorf("ID %d belongs to another member: give the new one a new ID", m.ID)
			}
		}
	}
	return next, nil
}

// Certified reports whether enough of the council signed a statement about an epoch.
// It accepts the newest council, and an earlier one only for the epochs that it could
// have issued ahead before it was replaced.
func (n *Network) Certified(epoch uint32, statement []byte, votes []Vote) bool {
	return n.CertifiedWith(Key.Verify, epoch, statement, votes)
}

// CertifiedWith is Certified, with another way to check each signature.
func (n *Network) CertifiedWith(verify Verifier, epoch uint32, statement []byte, votes []Vote) bool {
	var tried *Roster
	for _, r := range slices.Backward(n.rosters()) {
		if tried == nil || !sameCouncil(r, tried) {
			if r.signed(verify, votes, statement) {
				return true
			}
			tried = r
		}
		if lastIssuedEarlier := uint64(r.Since) + uint64(r.Params.Ahead) + 1; uint64(epoch) > lastIssuedEarlier {
			break
		}
	}
	return false
}

// NewMembersAfter returns the first roster after a version that has other members than the one before it, or nil.
func (n *Network) NewMembersAfter(version uint32) *Roster {
	chain := n.rosters()
	for i, r := range chain[1:] {
		if r.Version > version && !slices.EqualFunc(r.Members, chain[i].Members, func(a, b Member) bool { return a.ID == b.ID && a.ShareKey == b.ShareKey }) {
			return r
		}
	}
	return nil
}

func sameCouncil(a, b *Roster) bool {
	return a.Threshold == b.Threshold &&
		slices.EqualFunc(a.Members, b.Members, func(x, y Member) bool { return x.ID == y.ID })
}

// signed reports whether a threshold of distinct members cast valid votes.
func (r *Roster) signed(verify Verifier, votes []Vote, statement []byte) bool {
	var valid []uint16
	for i, v := range votes {
		if len(valid)+len(votes)-i < int(r.Threshold) {
			break
		}
		m, ok := r.Member(v.Member)
		if ok && !slices.Contains(valid, m.ID) && verify(m.Key, statement, v.Signature) {
			if valid = append(valid, m.ID); len(valid) == int(r.Threshold) {
				return true
			}
		}
	}
	return false
}
