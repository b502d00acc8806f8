package model

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

const never = time.Duration(math.MaxInt64)

type node struct {
	peer         record.Peer
	hostile      bool
	faults       int
	site         int32
	joined, left time.Duration
}

// overlay is the nodes, and this epoch's directory of them.
type overlay struct {
	nodes  []node
	beacon record.Hash
	shards [][]int // indexes into nodes
	// failing marks the shards in which no majority answers honestly. It is nil if
	// there are none, which spares finding each home's shard.
	failing []bool

	// Sums over the epochs, of shares of shards.
	epochs, touched, eclipsed float64
}

func (w *world) foundOverlay() {
	for i := range w.sc.Population.Nodes {
		w.addNode(i < w.sc.HostileNodes(), -never)
	}
}

func (w *world) addNode(hostile bool, joined time.Duration) {
	i := len(w.overlay.nodes)
	ownPrefix := netip.AddrFrom4([4]byte{byte(i >> 8), byte(i), byte(i >> 16), 1})
	peer := record.Peer{Key: keyOf(i), Addr: netip.AddrPortFrom(ownPrefix, 1).String()}
	w.overlay.nodes = append(w.overlay.nodes, node{peer: peer, hostile: hostile, site: w.site(), joined: joined, left: never})
	if hostile || w.sc.Churn.Nodes == 0 {
		return
	}
	w.after(w.exponential(float64(day)/w.sc.Churn.Nodes), func() {
		if n := &w.overlay.nodes[i]; n.left == never {
			n.left = w.now
			w.addNode(false, w.now)
		}
	})
}

// place lays out this epoch's directory. Its list of nodes was fixed when it was
// issued, so it names some that have left since.
func (w *world) place() {
	o := &w.overlay
	issued := w.now - time.Duration(w.params.Ahead)*w.params.Epoch
	proven := issued - time.Duration(w.params.NodeProbation)*w.params.Epoch
	var listed []int
	var peers []record.Peer
	for i, n := range o.nodes {
		if n.joined <= proven && n.left > issued {
			listed, peers = append(listed, i), append(peers, n.peer)
		}
	}
	o.beacon, o.shards = w.seed(), nil
	if len(peers) > 0 {
		o.shards = placement.Place(peers, o.beacon, w.params)
	}
	touched, eclipsed := 0, 0
	for _, shard := range o.shards {
		hostile := 0
		for i := range shard {
			if shard[i] = listed[shard[i]]; o.nodes[shard[i]].hostile {
				hostile++
			}
		}
		touched += min(1, hostile)
		if hostile >= keyspace.Majority(len(shard)) {
			eclipsed++
		}
	}
	o.epochs++
	o.touched += report.Ratio(touched, len(o.shards))
	o.eclipsed += report.Ratio(eclipsed, len(o.shards))
	w.surveyShards()
}

// surveyShards finds the shards whose lookups fail. A hostile node with any
// behaviour but "record" is taken never to answer.
func (w *world) surveyShards() {
	o := &w.overlay
	disrupts := w.awake() && slices.ContainsFunc(w.sc.Censor.Behaviours, func(b scenario.Behaviour) bool { return b != scenario.Record })
	o.failing = nil
	for i, shard := range o.shards {
		answering := 0
		for _, n := range shard {
			if n := &o.nodes[n]; n.left == never && n.faults == 0 && !(n.hostile && disrupts) {
				answering++
			}
		}
		if answering < keyspace.Majority(len(shard)) {
			if o.failing == nil {
				o.failing = make([]bool, len(o.shards))
			}
			o.failing[i] = true
		}
	}
}

func (w *world) shardOf(id homeID) int32 {
	h, stamp := &w.homes[id], int32(w.overlay.epochs)
	if h.shardEpoch != stamp {
		region := keyspace.NewRegionSecret(record.Seed(keyOf(id)), w.overlay.beacon).Region()
		h.shard, h.shardEpoch = int32(keyspace.ShardOf(region, uint32(len(w.overlay.shards)))), stamp
	}
	return h.shard
}

// lookupWorks reports whether a member of a home can find its registrations.
func (w *world) lookupWorks(id homeID) bool {
	o := &w.overlay
	return w.servers.gatewayUp() && len(o.shards) > 0 && (o.failing == nil || !o.failing[w.shardOf(id)])
}
