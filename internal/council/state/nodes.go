package state

import (
	"errors"
	"iter"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// nodeAbsence is the number of epochs after which a dead node may be forgotten (see shrinkList),
	// and must solve another puzzle.
	nodeAbsence = 4
	// maxCandidates bounds the nodes that one member has attested and that are not yet
	// admitted. Beyond it the oldest is forgotten, and that node must ask again.
	maxCandidates = 1024
	// prefixesPerWide is how many full prefixes' worth of nodes a wide prefix may
	// have admitted, so that no one party can fill the state.
	prefixesPerWide = 16
)

// Why a node cannot be admitted.
var (
	ErrNodeAddress = errors.New("a node must advertise an IP address and a port")
	ErrPrefixFull  = errors.New("this network prefix runs as many nodes as it may: use an address elsewhere")
	ErrNodesFull   = errors.New("the network has all the nodes that it can list")
	ErrNodesClosed = errors.New(`the network is on one server, and takes no nodes from elsewhere until its operator amends it with "--min-nodes 8 --node-effort 1250"`)
)

// A node is admitted once enough members to include an honest one have attested it: they
// have checked its puzzle, and reached it at its address.
type node struct {
	record.Peer
	Listed   bool     // it has a place on the list, which it keeps until it is forgotten
	Proven   uint32   // the epoch in which its probation ends
	Down     bool     // a majority of members cannot reach it
	Since    uint32   // the epoch in which Down last changed
	Doubters []uint16 // the members who cannot reach it
}

func candidateID(peer record.Peer) record.Hash { return record.Sum("candidate", wire.Marshal(&peer)) }

func ipOf(peer record.Peer) netip.Addr {
	addr, _ := netip.ParseAddrPort(peer.Addr)
	return addr.Addr()
}

func (s *State) prefixOf(peer record.Peer) netip.Prefix { return s.network.Params().Prefix(ipOf(peer)) }

func widePrefixOf(peer record.Peer) netip.Prefix { return record.WidePrefix(ipOf(peer)) }

// A tally counts things by prefix, and keeps no zeros.
type tally map[netip.Prefix]int

func (t tally) add(p netip.Prefix, n int) {
	if t[p] += n; t[p] == 0 {
		delete(t, p)
	}
}

func (s *State) countNode(peer record.Peer, n int) {
	s.prefixes.add(s.prefixOf(peer), n)
	s.widePrefixes.add(widePrefixOf(peer), n)
}

func (s *State) countPrefixes() {
	s.prefixes, s.widePrefixes = tally{}, tally{}
	for _, n := range s.nodes {
		s.countNode(n.Peer, 1)
	}
}

// Admissible reports why a node could not be admitted, whatever its puzzle.
func (s *State) Admissible(peer record.Peer) error {
	addr, err := netip.ParseAddrPort(peer.Addr)
	if err != nil || addr.Port() == 0 || addr.Addr().IsUnspecified() || addr.Addr().IsMulticast() {
		return ErrNodeAddress
	}
	old, p, wide := s.nodes[peer.Key], s.prefixOf(peer), widePrefixOf(peer)
	limit := int(min(s.network.Params().NodesPerPrefix, keyspace.MaxNodes))
	switch {
	case old != nil && s.prefixOf(old.Peer) == p:
	case s.prefixes[p]-s.standIns(p) >= limit:
		return ErrPrefixFull
	case old != nil && widePrefixOf(old.Peer) == wide:
	case s.widePrefixes[wide] >= prefixesPerWide*limit:
		return ErrPrefixFull
	case old == nil && len(s.nodes) >= keyspace.MaxNodes:
		return ErrNodesFull
	}
	return nil
}

// MayAttest reports why a member should not attest a node, whatever its puzzle.
//
// A network of one member and one node, at a client's price, would belong to the first stranger with two.
// So once it has opened it takes nodes only at the addresses of its members and its nodes.
func (s *State) MayAttest(peer record.Peer) error {
	roster := s.network.Roster()
	cheap := max(roster.Params.ClientEffort, s.network.Rosters(0)[0].Params.ClientEffort)
	lone := len(roster.Members) == 1 && roster.Params.MinNodes == 1 && roster.Params.NodeEffort <= cheap
	if !lone || len(s.directories) == 0 || s.nodes[peer.Key] != nil {
		return s.Admissible(peer)
	}
	familiar := slices.ContainsFunc(roster.Members, func(m record.Member) bool { return ipOf(m.Peer) == ipOf(peer) })
	for _, n := range s.nodes {
		familiar = familiar || ipOf(n.Peer) == ipOf(peer)
	}
	if !familiar {
		return ErrNodesClosed
	}
	return s.Admissible(peer)
}

// Node reports whether exactly this node is admitted, and whether it is still
// on probation or waiting for a place on the list.
func (s *State) Node(peer record.Peer) (admitted, probation bool) {
	n := s.nodes[peer.Key]
	if n == nil || n.Peer != peer {
		return false, false
	}
	return true, !s.proven(n) || !n.Listed
}

// Attested reports whether a member's attestation of a node would change nothing.
func (s *State) Attested(id uint16, peer record.Peer) bool {
	if admitted, _ := s.Node(peer); admitted || s.Admissible(peer) != nil {
		return true
	}
	return s.members[id] != nil && slices.Contains(s.members[id].Candidates, candidateID(peer))
}

// Nodes yields each admitted node in no order, and whether it is down.
func (s *State) Nodes() iter.Seq2[record.Peer, bool] {
	return func(yield func(record.Peer, bool) bool) {
		for _, n := range s.nodes {
			if !yield(n.Peer, n.Down) {
				return
			}
		}
	}
}

// Believes reports whether the state already records that a member can (up), or
// cannot, reach a node.
func (s *State) Believes(id uint16, key record.Key, up bool) bool {
	n := s.nodes[key]
	return n == nil || slices.Contains(n.Doubters, id) != up
}

func (s *State) proven(n *node) bool { return !n.Down && s.Epoch() >= n.Proven }

func (s *State) attest(id uint16, peer record.Peer) {
	if s.Attested(id, peer) {
		return
	}
	key, m := candidateID(peer), s.members[id]
	m.Candidates = append(m.Candidates[max(0, len(m.Candidates)+1-maxCandidates):], key)
	witnesses := 0
	for _, other := range s.members {
		if slices.Contains(other.Candidates, key) {
			witnesses++
		}
	}
	if witnesses < s.network.Roster().HonestAmong() {
		return
	}
	for _, other := range s.members {
		other.Candidates = slices.DeleteFunc(other.Candidates, func(k record.Hash) bool { return k == key })
	}
	if old := s.nodes[peer.Key]; old != nil {
		s.dropNode(old)
	}
	// Nodes that join before the first directory need no probation: the founders chose them.
	n := &node{Peer: peer, Listed: len(s.directories) == 0}
	if !n.Listed {
		n.Proven = s.probationEnd()
	}
	s.nodes[peer.Key] = n
	s.countNode(peer, 1)
}

func (s *State) probationEnd() uint32 {
	return uint32(min(uint64(s.Epoch())+uint64(s.network.Params().NodeProbation), 1<<32-1))
}

func (s *State) dropNode(n *node) {
	s.countNode(n.Peer, -1)
	delete(s.nodes, n.Key)
}

// setReachable records whether a member can reach a node. A node that comes back up starts its probation again.
func (s *State) setReachable(id uint16, key record.Key, up bool) {
	if s.Believes(id, key, up) {
		return
	}
	n := s.nodes[key]
	if n.Doubters = slices.DeleteFunc(n.Doubters, func(d uint16) bool { return d == id }); !up {
		n.Doubters = append(n.Doubters, id)
	}
	if down := len(n.Doubters) >= s.network.Roster().Majority(); down != n.Down {
		n.Down, n.Since, n.Proven = down, s.Epoch(), s.probationEnd()
	}
}

func (s *State) longDown(n *node) bool { return n.Down && s.Epoch()-n.Since > nodeAbsence }

// standIns counts the dead nodes in a prefix that are remembered only to make up MinNodes.
// They must not keep out their own replacements.
func (s *State) standIns(p netip.Prefix) (count int) {
	if len(s.nodes) > int(s.network.Params().MinNodes) {
		return 0
	}
	for _, n := range s.nodes {
		if s.longDown(n) && s.prefixOf(n.Peer) == p {
			count++
		}
	}
	return count
}

// forgetNodes runs once an epoch. It drops the nodes that have long been down, and all candidates.
func (s *State) forgetNodes() {
	roster := s.network.Roster()
	for _, n := range s.nodes {
		// The doubters may have left the council since.
		n.Down = n.Down && len(n.Doubters) >= roster.Majority()
	}
	s.shrinkList()
	for _, m := range s.members {
		m.Candidates = nil
	}
}
