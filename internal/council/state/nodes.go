package state

import (
	"bytes"
	"errors"
	"iter"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

const (
	// nodeAbsence is the number of epochs after which a dead node is forgotten,
	// and must solve another puzzle.
	nodeAbsence = 4
	// maxCandidates bounds the nodes that one member is the first to speak for.
	maxCandidates = 4096
	// prefixesPerWide is how many full prefixes' worth of nodes a wide prefix may
	// have admitted, so that no one party can fill the state.
	prefixesPerWide = 16
)

// Why a node cannot be admitted.
var (
	ErrNodeAddress = errors.New("a node must advertise an IP address and a port")
	ErrPrefixFull  = errors.New("this network prefix runs as many nodes as it may: use an address elsewhere")
	ErrNodesFull   = errors.New("the network has all the nodes that it can list")
)

type prefix = netip.Prefix

type node struct {
	record.Peer
	Listed   bool     // it has a place on the list, which it keeps until it is forgotten
	Proven   uint32   // the epoch in which its probation ends
	Down     bool     // a majority cannot reach it...
	Since    uint32   // ...since this epoch
	Doubters []uint16 // the members who cannot
}

// A candidate is a node that too few members have spoken for yet.
type candidate struct {
	Epoch     uint32
	Witnesses []uint16
}

func candidateID(peer record.Peer) record.Hash { return record.Sum("candidate", wire.Marshal(&peer)) }

func ipOf(peer record.Peer) netip.Addr {
	addr, _ := netip.ParseAddrPort(peer.Addr)
	return addr.Addr()
}

func (s *State) prefixOf(peer record.Peer) prefix { return s.network.Params().Prefix(ipOf(peer)) }

func widePrefixOf(peer record.Peer) prefix { return record.WidePrefix(ipOf(peer)) }

// A tally counts things by prefix, and keeps no zeros.
type tally map[prefix]int

func (t tally) add(p prefix, n int) {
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
	case s.prefixes[p] >= limit:
		return ErrPrefixFull
	case old != nil && widePrefixOf(old.Peer) == wide:
	case s.widePrefixes[wide] >= prefixesPerWide*limit:
		return ErrPrefixFull
	case old == nil && len(s.nodes) >= keyspace.MaxNodes:
		return ErrNodesFull
	}
	return nil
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

// Attested reports whether a member has no more to say for a node's admission.
func (s *State) Attested(id uint16, peer record.Peer) bool {
	if admitted, _ := s.Node(peer); admitted || s.Admissible(peer) != nil {
		return true
	}
	c := s.candidates[candidateID(peer)]
	return c != nil && slices.Contains(c.Witnesses, id)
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

// Believes reports whether the state needs no telling that a member can, or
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
	key, roster := candidateID(peer), s.network.Roster()
	c := s.candidates[key]
	if c == nil {
		if s.members[id].Candidates >= maxCandidates {
			return
		}
		s.members[id].Candidates++
		c = &candidate{Epoch: s.Epoch()}
		s.candidates[key] = c
	}
	if c.Witnesses = append(c.Witnesses, id); len(c.Witnesses) < roster.HonestAmong() {
		return
	}
	s.dropCandidate(key)
	if old := s.nodes[peer.Key]; old != nil {
		s.dropNode(old)
	}
	// The nodes that a network opens with are its founders' business.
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

func (s *State) dropCandidate(key record.Hash) {
	s.members[s.candidates[key].Witnesses[0]].Candidates--
	delete(s.candidates, key)
}

func (s *State) dropNode(n *node) {
	s.countNode(n.Peer, -1)
	delete(s.nodes, n.Key)
}

func (s *State) sight(id uint16, key record.Key, up bool) {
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

func (s *State) forgetNodes() {
	for _, n := range s.nodes {
		// The doubters may have left the council since.
		if n.Down = n.Down && len(n.Doubters) >= s.network.Roster().Majority(); n.Down && s.Epoch()-n.Since > nodeAbsence {
			s.dropNode(n)
		}
	}
	for key, c := range s.candidates {
		if s.Epoch()-c.Epoch > 1 {
			s.dropCandidate(key)
		}
	}
}

func sortPeers(peers []record.Peer) {
	slices.SortFunc(peers, func(a, b record.Peer) int { return bytes.Compare(a.Key[:], b.Key[:]) })
}
