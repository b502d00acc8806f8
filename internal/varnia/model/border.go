package model

import (
	"time"

	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A border is what the censor gets from watching where clients dial, besides the strategy follow.
// Two of its strategies rest on habits that the client must not have, and show what those would cost.
type border struct {
	front, lifeline, starts, former bool
	left                            map[int]departure // by client; kept only for former
}

type departure struct {
	from relayID
	at   time.Duration
}

func newBorder(c *scenario.Censor) border {
	return border{c.Uses(scenario.WatchFront), c.Uses(scenario.WatchLifeline), c.Uses(scenario.WatchStarts), c.Uses(scenario.WatchFormer), map[int]departure{}}
}

// watchConnection may learn the relay that a client connects to after a wait, which is zero if no council was needed.
func (w *world) watchConnection(i int, to relayID, waited time.Duration) {
	b := &w.censor.border
	askedAround := waited > 0 || to != w.clients[i].last
	atFront := b.starts || b.front && askedAround || b.lifeline && waited >= timing.LifelineAfter && w.clients[i].last != 0
	if atFront && w.rng.Float64() < w.sc.Censor.FrontShare {
		w.learn(to)
	}
	if left, moved := b.left[i]; moved && w.now-left.at > day {
		delete(b.left, i)
	} else if moved && left.from != w.clients[i].last {
		w.follow(left.from, to)
	}
}

// noteDeparture records the relay that a client has just paid to leave.
func (w *world) noteDeparture(i int) {
	if b := &w.censor.border; b.former && w.clients[i].last != 0 {
		b.left[i] = departure{w.clients[i].last, w.now}
	}
}
