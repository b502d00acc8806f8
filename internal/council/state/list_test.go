package state

import (
	"fmt"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// admit has honest members speak for count nodes, and returns those admitted.
func (x *table) admit(name string, count int, addr func(i int) string) (admitted []record.Peer) {
	for i := range count {
		peer := seedOf(name, i).Peer(addr(i))
		x.attest(1, peer)
		x.attest(2, peer)
		if ok, _ := x.Node(peer); ok {
			admitted = append(admitted, peer)
		}
	}
	return admitted
}

// scattered gives each node a wide prefix of its own.
func scattered(first int) func(int) string {
	return func(i int) string { return fmt.Sprintf("%d.%d.0.1:1", first+i/256, i%256) }
}

func (x *table) pass(epochs int) {
	for range epochs {
		x.reach(x.network.Params().Start(x.Epoch() + 1))
	}
}

func (x *table) countListed(peers []record.Peer) (count int) {
	for _, peer := range x.directoryNodes() {
		if slices.Contains(peers, peer) {
			count++
		}
	}
	return count
}

func (x *table) setUp(up bool, peers []record.Peer) {
	for _, peer := range peers {
		for id := range uint16(3) {
			x.setReachable(id+1, peer.Key, up)
		}
	}
}

func TestOneWidePrefixGetsOnePlace(t *testing.T) {
	for _, format := range []string{"20.1.%d.1:1", "[2001:db8:%x::1]:1"} {
		x := newTable(t)
		flood := x.admit("flood", 100, func(i int) string { return fmt.Sprintf(format, i) })
		x.pass(2)
		honest := x.admit("honest", 1, scattered(30))
		if x.pass(3); len(flood) != 64 || x.countListed(flood) != 1 || x.countListed(honest) != 1 {
			t.Errorf("%s: %d admitted and %d listed, and %d honest", format, len(flood), x.countListed(flood), x.countListed(honest))
		}
	}
}

func TestAFloodIsSlowAndKeepsNobodyOut(t *testing.T) {
	x := newTable(t)
	x.admit("flood", 10, scattered(20))
	x.pass(1)
	honest := x.admit("honest", 1, scattered(30))
	x.pass(1)
	for epoch := 0; x.countListed(honest) == 0; epoch++ {
		before := len(x.directoryNodes())
		x.admit(fmt.Sprint("more", epoch), 50, scattered(40+epoch))
		if x.pass(1); len(x.directoryNodes()) > before+1 || epoch > 10 {
			t.Fatalf("after %d epochs the list went from %d to %d, without the honest node", epoch, before, len(x.directoryNodes()))
		}
	}
}

func TestAnOutageCostsNoPlaces(t *testing.T) {
	x := newTable(t)
	founders := x.directoryNodes()
	flood := x.admit("flood", 64, scattered(20))
	x.pass(1)
	x.setUp(false, founders)
	if x.pass(1); len(x.directoryNodes()) != len(founders)/2+1 || x.countListed(flood) != 2 {
		t.Errorf("with the founders down %d nodes are listed, and %d of the flood; want half of the list", len(x.directoryNodes()), x.countListed(flood))
	}
	x.setUp(true, founders)
	if x.pass(1); x.countListed(founders) != len(founders) || x.countListed(flood) != 3 {
		t.Errorf("afterwards %d founders are listed, and %d of the flood", x.countListed(founders), x.countListed(flood))
	}
}

func TestANetworkThatLostItsNodesGrowsAgain(t *testing.T) {
	x := newTable(t)
	x.setUp(false, x.directoryNodes())
	fresh := x.admit("fresh", 40, scattered(20))
	if listed := x.countListed(fresh); listed != 0 {
		t.Errorf("%d new nodes stand in at once, though they may be the censor's", listed)
	}
	if x.pass(40); x.countListed(fresh) != len(fresh) {
		t.Errorf("%d of %d new nodes are listed", x.countListed(fresh), len(fresh))
	}
}

func TestALiarsCandidatesAreBoundedAndKeepNobodyOut(t *testing.T) {
	x := newTable(t)
	x.say(nil, 4)
	x.attest(1, nodeOf(50))
	for i := range 2 * maxCandidates {
		peer := nodeOf(60)
		peer.Key = record.Key{byte(i), byte(i >> 8)}
		x.attest(4, peer)
	}
	if held := len(x.members[4].Candidates); held != maxCandidates {
		t.Errorf("the liar has %d candidates", held)
	}
	x.attest(2, nodeOf(50))
	if admitted, _ := x.Node(nodeOf(50)); !admitted || len(x.members[1].Candidates) > 0 {
		t.Error("the honest members' node was not admitted, or is still a candidate")
	}
	must(Load(x.network, x.saved()))
}

// A flood that spares the censor's nodes goes on for days.
func TestALongOutageShrinksTheListSlowly(t *testing.T) {
	x := newTable(t)
	x.admit("more", 140, scattered(20))
	for _, n := range x.nodes {
		n.Listed, n.Proven = true, 0
	}
	all := x.directoryNodes()
	x.setUp(false, all[record.Replicas:])
	for range nodeAbsence + 4 {
		before := x.places()
		x.pass(1)
		if got := len(x.directoryNodes()); x.places() < before-before/listShrinkage || 2*got < x.places() {
			t.Fatalf("the list went from %d to %d, and a directory has %d", before, x.places(), got)
		}
	}
	if x.places() == len(all) {
		t.Error("no dead node is forgotten")
	}
}

func TestTheLastNodesAreKeptUntilTheyAreReplaced(t *testing.T) {
	x := newTable(t)
	for _, n := range x.nodes {
		x.dropNode(n)
	}
	twoPrefixes := func(i int) string { return fmt.Sprintf("20.%d.0.%d:1", i/4, i+1) }
	old := x.admit("old", record.Replicas, twoPrefixes)
	x.setUp(false, old)
	if x.pass(nodeAbsence + 2); x.countListed(old) != record.Replicas {
		t.Fatalf("a directory has %d nodes", len(x.directoryNodes()))
	}
	for i := range old {
		if len(x.admit(fmt.Sprint("new", i), 1, func(int) string { return twoPrefixes(i) })) == 0 {
			t.Fatalf("dead node %d keeps out its replacement", i)
		}
		x.pass(1)
	}
	if x.countListed(old) > 0 || len(x.directoryNodes()) != record.Replicas {
		t.Errorf("a directory has %d nodes, and %d are dead", len(x.directoryNodes()), x.countListed(old))
	}
}

// What is left of bug 13. The censor's nodes are not on the list, and it hides those that are from the council.
func TestHidingAShortListSeatsNoUnlistedNode(t *testing.T) {
	for _, listed := range []int{2 * record.Replicas, record.Replicas} {
		x := newTable(t)
		for _, n := range x.nodes {
			x.dropNode(n)
		}
		honest := x.admit("honest", listed, scattered(20))
		for _, n := range x.nodes {
			n.Listed, n.Proven = true, 0
		}
		strangers := x.admit("censor", 3, scattered(120))
		x.setUp(false, honest)
		nodes := x.directoryNodes()
		if seated := slices.DeleteFunc(slices.Clone(nodes), func(p record.Peer) bool { return !slices.Contains(strangers, p) }); len(seated) > 0 {
			t.Errorf("with a list of %d, nodes that have only just come have %d of %d places", listed, len(seated), len(nodes))
		}
	}
}
