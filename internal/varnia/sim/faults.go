package sim

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
)

func (w *world) planFaults() {
	for range 2 + w.rand.IntN(24) {
		at := w.upTo(heal)
		// Trouble is likeliest to matter while a registration is being written.
		if w.rand.IntN(2) == 0 {
			at = at.Truncate(renewal/homes) + w.upTo(time.Second)
		}
		w.after(at, w.fault)
	}
}

func (w *world) fault() {
	if w.now >= heal {
		return
	}
	w.Faults++
	longest := []time.Duration{time.Second, 10 * time.Second, lease + renewal}[w.rand.IntN(3)]
	lasts := min(w.upTo(longest), heal-w.now)
	hit := w.rand.Perm(record.Replicas)[:1+w.rand.IntN(1+w.rand.IntN(record.Replicas))]
	switch kind := w.rand.IntN(10); kind {
	case 0, 1:
		w.restart("restart", hit, lasts, nil)
	case 2:
		w.restart("restart empty", hit[:min(len(hit), 2)], lasts, (*node).emptyDisk)
	case 3:
		w.restart("restart old", hit[:min(len(hit), 2)], lasts, (*node).oldDisk)
	case 4:
		w.during("pause", hit, lasts, func(n *node, _ int) { n.resume = max(n.resume, w.now+lasts) }, false)
	case 5:
		w.during("disk full", hit, lasts, func(n *node, sign int) { n.full += sign }, true)
	case 6:
		// Only nodes 0 to 2 are ever hostile or skewed: a majority keeps time.
		skew := w.upTo(10*time.Minute) - 5*time.Minute
		w.during("skew", []int{hit[0] % 3}, lasts, func(n *node, sign int) { n.skew += time.Duration(sign) * skew }, true)
	default:
		w.sever(hit, lasts)
	}
}

// ambush strikes at the worst moment, which chance alone hardly finds: a write
// is just saved and not yet repaired. Some of its holders crash, and the others
// are cut off, while its home's clients look it up.
func (w *world) ambush(wr *write) {
	lasts := min(w.upTo(15*time.Second), heal-w.now)
	if lasts <= time.Second {
		return
	}
	w.Faults++
	var holders []int
	for _, n := range wr.acks {
		holders = append(holders, n.index)
	}
	crashed := 1 + w.rand.IntN(2)
	switch w.rand.IntN(3) {
	case 0:
		crashed = len(holders)
		w.restart("restart", holders, w.upTo(time.Second), nil)
	case 1:
		w.restart("restart empty", holders[:crashed], w.upTo(time.Second), (*node).emptyDisk)
	case 2:
		w.restart("restart old", holders[:crashed], w.upTo(time.Second), (*node).oldDisk)
	}
	w.cut("partition", holders[crashed:], w.upTo(lasts))
	for range 4 {
		w.after(w.upTo(lasts), func() { w.lookUp(wr.home) })
	}
}

func (n *node) emptyDisk() { n.disk = nil }

func (n *node) oldDisk() {
	if len(n.past) > 0 {
		n.disk = n.past[n.w.rand.IntN(len(n.past))]
	}
}

func (w *world) during(name string, hit []int, lasts time.Duration, apply func(n *node, sign int), undo bool) {
	w.logf("%s %v for %v", name, hit, lasts)
	for _, i := range hit {
		if apply(w.nodes[i], +1); undo {
			w.after(lasts, func() { apply(w.nodes[i], -1) })
		}
	}
}

func (w *world) restart(name string, hit []int, lasts time.Duration, damage func(*node)) {
	w.logf("%s %v after %v", name, hit, lasts)
	for _, i := range hit {
		n := w.nodes[i]
		if n.replica == nil {
			continue
		}
		if n.crash(); damage != nil {
			damage(n)
			n.intact = nil
			for e := range n.standing {
				n.standing[e].lost = true
			}
			w.diskLost(n)
		}
		w.after(lasts, n.start)
	}
}

// sever cuts or degrades the links between some places and the rest, one way or both.
func (w *world) sever(side []int, lasts time.Duration) {
	for _, place := range []int{portal, gateway} {
		if w.rand.IntN(2) == 0 {
			side = append(side, place)
		}
	}
	w.cut([]string{"partition", "partition", "partition_in", "partition_out", "degrade"}[w.rand.IntN(5)], side, lasts)
}

func (w *world) cut(kind string, side []int, lasts time.Duration) {
	w.logf("%s %v for %v", kind, side, lasts)
	apply := func(sign int) {
		for from := range places {
			for to := range places {
				switch out, l := slices.Contains(side, from), &w.links[from][to]; {
				case out == slices.Contains(side, to):
				case kind == "degrade":
					l.degraded += sign
				case kind == "partition", out == (kind == "partition_out"):
					l.cut += sign
				}
			}
		}
	}
	apply(+1)
	w.after(lasts, func() { apply(-1) })
}
