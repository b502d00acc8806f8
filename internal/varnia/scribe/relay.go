// Package scribe turns what relays and clients tell their hooks into events of
// a history, timestamped with true time. It passes on raw records, and judges nothing.
package scribe

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/varnia/history"
)

// maxOpen bounds the records that one relay is remembered to be writing.
const maxOpen = 64

// Relay returns a relay's Write hook.
func Relay(log *history.Writer, who history.Member) func(relay.Write) {
	type progress struct {
		ref   history.Ref
		start time.Time
		acks  int
	}
	var mu sync.Mutex
	var open []*progress
	return func(w relay.Write) {
		now, ref := time.Now(), log.Intern(w.Registration)
		mu.Lock()
		defer mu.Unlock()
		i := slices.IndexFunc(open, func(p *progress) bool { return p.ref == ref })
		switch {
		case i < 0:
			open = append(open[max(0, len(open)-maxOpen+1):], &progress{ref: ref, start: now})
			i = len(open) - 1
		case open[i].acks == len(w.Acknowledged):
			return
		}
		open[i].acks = len(w.Acknowledged)
		e := history.Write{Relay: who, Start: open[i].start, End: now, Record: ref, Saved: w.Saved}
		for _, key := range w.Acknowledged {
			e.Acks = append(e.Acks, history.KeyOf(key[:]))
		}
		log.Log(e)
	}
}

// Status returns a relay's Status hook.
func Status(log *history.Writer, who history.Member) func(relay.Status) {
	var onProbation atomic.Bool
	return func(s relay.Status) {
		early := onProbation.Swap(s.State == relay.Probation) && s.State == relay.Serving
		log.Log(history.Status{At: time.Now(), Relay: who, Reserve: s.State == relay.Reserve, Early: early})
	}
}
