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
	rows   [][]int // indexes into nodes
	// failing marks the rows in which no majority answers honestly. It is nil if
	// there are none, which spares finding each home's row.
	failing []bool

	// Sums over the epochs, of shares of rows.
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
	o.beacon, o.rows = w.seed(), nil
	if len(peers) > 0 {
		o.rows = placement.Place(peers, o.beacon, w.params)
	}
	touched, eclipsed := 0, 0
	for _, row := range o.rows {
		hostile := 0
		for i := range row {
			if row[i] = listed[row[i]]; o.nodes[row[i]].hostile {
				hostile++
			}
		}
		touched += min(1, hostile)
		if hostile >= keyspace.Majority(len(row)) {
			eclipsed++
		}
	}
	o.epochs++
	o.touched += report.Ratio(touched, len(o.rows))
	o.eclipsed += report.Ratio(eclipsed, len(o.rows))
	w.surveyRows()
}

// surveyRows finds the rows whose lookups fail. A hostile node with any
// behaviour but "record" is taken never to answer.
func (w *world) surveyRows() {
	o := &w.overlay
	disrupts := w.awake() && slices.ContainsFunc(w.sc.Censor.Behaviours, func(b scenario.Behaviour) bool { return b != scenario.Record })
	o.failing = nil
	for i, row := range o.rows {
		answering := 0
		for _, n := range row {
			if n := &o.nodes[n]; n.left == never && n.faults == 0 && !(n.hostile && disrupts) {
				answering++
			}
		}
		if answering < keyspace.Majority(len(row)) {
			if o.failing == nil {
				o.failing = make([]bool, len(o.rows))
			}
			o.failing[i] = true
		}
	}
}

func (w *world) rowOf(id homeID) int32 {
	h, stamp := &w.homes[id], int32(w.overlay.epochs)
	if h.rowEpoch != stamp {
		region := keyspace.NewPass(record.Seed(keyOf(id)), w.overlay.beacon).Region()
		h.row, h.rowEpoch = int32(keyspace.RowOf(region, uint32(len(w.overlay.rows)))), stamp
	}
	return h.row
}

// lookupWorks reports whether a member of a home can find its registrations.
func (w *world) lookupWorks(id homeID) bool {
	o := &w.overlay
	return w.servers.gatewayUp() && len(o.rows) > 0 && (o.failing == nil || !o.failing[w.rowOf(id)])
}
