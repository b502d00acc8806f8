package state

import (
	"cmp"
	"slices"

	"example.com/hopscotch/internal/proto/record"
)

// Admission costs a node only a puzzle and an address. So to limit a flood of hostile nodes,
// directories are drawn from a list that grows slowly, and has few places for each wide prefix.
const (
	// In each epoch the list may grow by 1/listGrowth of its length, and always by one.
	listGrowth = 16
	// A wide prefix (see record.WidePrefix) may have one place for every wideShare
	// wide prefixes on the list, and always one. So in a large network none holds
	// more than 1/64 of the list.
	wideShare = 64
	// It shrinks no faster than it grows. That the council cannot reach many nodes may be its own
	// fault, or a flood that spares the censor's.
	listShrinkage = listGrowth
)

// bySeniority returns the nodes that fit, with those that have been proven longest first.
func (s *State) bySeniority(fit func(*node) bool) (nodes []*node) {
	for _, n := range s.nodes {
		if fit(n) {
			nodes = append(nodes, n)
		}
	}
	slices.SortFunc(nodes, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.Proven, b.Proven), compareBytes(a.Key, b.Key))
	})
	return nodes
}

// places returns the length of the list.
func (s *State) places() (count int) {
	for _, n := range s.nodes {
		if n.Listed {
			count++
		}
	}
	return count
}

// shrinkList forgets the nodes that have been down longest, as far as the list may shrink
// in an epoch. It never leaves fewer than MinNodes, dead or alive.
func (s *State) shrinkList() {
	allowance := max(s.places()/listShrinkage, 1)
	for _, n := range s.bySeniority(s.longDown) {
		if len(s.nodes) <= int(s.network.Params().MinNodes) {
			return
		}
		if n.Listed {
			if allowance--; allowance < 0 {
				continue
			}
		}
		s.dropNode(n)
	}
}

// growList gives out an epoch's new places. Nodes are served in the order in which
// they were proven, so a flood delays those who come after it, but cannot keep
// them out. A node whose own wide prefix is full is skipped.
func (s *State) growList() {
	places, taken := 0, tally{}
	for _, n := range s.nodes {
		if n.Listed {
			places++
			taken[widePrefixOf(n.Peer)]++
		}
	}
	allowance := max(places/listGrowth, 1)
	perPrefix := max(len(taken)/wideShare, 1)
	for _, n := range s.bySeniority(func(n *node) bool { return !n.Listed && s.proven(n) }) {
		wide := widePrefixOf(n.Peer)
		hasRoom := taken[wide] < perPrefix || s.network.Params().SharedHosts
		if allowance > 0 && hasRoom {
			n.Listed = true
			taken[wide]++
			allowance--
		}
	}
}

// directoryNodes returns the nodes for a new directory, or none if there are too few for the
// first one. If the list is too short, other admitted nodes make up the shortfall. They
// gain no place on the list by that.
//
// A directory has at least half of the list, however few are up. So whoever hides the others
// from the council at most doubles its share. Nor does it gain a place for a node
// that is not listed, since those come after all that are.
func (s *State) directoryNodes() []record.Peer {
	if len(s.directories) == 0 && len(s.nodes) < int(s.network.Params().MinNodes) {
		return nil
	}
	places := s.places()
	// The first choice gives the size alone, so that nodes that are down never make a directory larger than it need be.
	return s.chooseNodes(places, len(s.chooseNodes(places, (places+1)/2)))
}

// chooseNodes returns a directory's nodes, from a list of so many places. At least listed of them are on it, if it has so many.
func (s *State) chooseNodes(places, listed int) (peers []record.Peer) {
	least := int(s.network.Params().MinNodes)
	taken, chosen := tally{}, map[*node]bool{}
	// The best class comes first. Each of the others only makes up a shortfall.
	classes := []struct {
		fit  func(*node) bool
		upTo int // nodes in the directory, counting those of better classes
	}{
		{func(n *node) bool { return n.Listed && s.proven(n) }, len(s.nodes)},
		{func(n *node) bool { return n.Listed && !n.Down }, max(least, record.Replicas, places*3/4)},
		{func(n *node) bool { return n.Listed }, listed},
		{s.proven, max(least, record.Replicas)},
		{func(n *node) bool { return !n.Down }, min(least, record.Replicas)},
		{func(*node) bool { return true }, min(least, record.Replicas)},
	}
	for _, class := range classes {
		nodes := s.bySeniority(func(n *node) bool { return !chosen[n] && class.fit(n) })
		room := max(class.upTo-len(peers), 0)
		for _, n := range spread(nodes, taken)[:min(len(nodes), room)] {
			peers = append(peers, n.Peer)
			chosen[n] = true
			taken[widePrefixOf(n.Peer)]++
		}
	}
	slices.SortFunc(peers, func(a, b record.Peer) int { return compareBytes(a.Key, b.Key) })
	return peers
}

// spread puts nodes in an order that takes wide prefixes in turn, beginning with
// those that have the fewest taken.
func spread(nodes []*node, taken tally) []*node {
	turn, seen := map[*node]int{}, tally{}
	for _, n := range nodes {
		wide := widePrefixOf(n.Peer)
		turn[n] = taken[wide] + seen[wide]
		seen[wide]++
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(turn[a], turn[b]) })
	return nodes
}
