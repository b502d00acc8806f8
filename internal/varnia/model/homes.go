package model

import (
	"slices"

	"example.com/hopscotch/internal/seating"
)

// A home is the world's view of one: who is really in it, and what they can learn.
type home struct {
	seats   [seating.K]relayID // 0 where free
	clients int32
	sybils  int32

	newcomers  int32     // honest ones that landed here
	shown      []relayID // in shownIn
	shownIn    uint64    // an epoch
	entitled   []relayID // ever, less those that have left for good
	shard      int32     // of the directory, in shardEpoch
	shardEpoch int32     // plus one
}

// absorb brings the homes up to date with what the dealer has just done.
func (w *world) absorb() {
	for _, id := range w.dealer.changed() {
		w.refresh(id)
	}
}

func (w *world) home(id homeID) *home {
	if missing := int(id) + 1 - len(w.homes); missing > 0 {
		w.homes = append(w.homes, make([]home, missing)...)
	}
	return &w.homes[id]
}

func (w *world) refresh(id homeID) {
	h := w.home(id)
	h.seats = [seating.K]relayID{}
	seated := w.dealer.seated(id, h.seats[:0])
	if c, shipped := w.dealer.(council); shipped {
		w.checkPromises(h, seated, c.state.Epoch())
	}
	if h.sybils > 0 {
		w.harvest(id)
	}
}

// checkPromises judges what a home's members can learn against the truth about
// the relays, not against what the council has been told.
func (w *world) checkPromises(h *home, seated []relayID, epoch uint64) {
	if h.shownIn != epoch {
		h.shown, h.shownIn = h.shown[:0], epoch
	}
	for _, r := range seated {
		if !slices.Contains(h.shown, r) {
			h.shown = append(h.shown, r)
			judge(&w.meter.p3, len(h.shown) <= seating.K)
		}
		if !slices.Contains(h.entitled, r) {
			judge(&w.meter.p5, !slices.ContainsFunc(h.entitled, w.answers))
			h.entitled = slices.DeleteFunc(h.entitled, func(old relayID) bool {
				return w.relays[old].left && !slices.Contains(seated, old)
			})
			h.entitled = append(h.entitled, r)
		}
	}
}

// workingRelay returns a relay of h that an honest client can get through, or 0.
func (w *world) workingRelay(h *home) relayID {
	for _, r := range h.seats {
		if r != 0 && w.works(r) {
			return r
		}
	}
	return 0
}

// probe is a client's request that the portals try a home's relays at once.
func (w *world) probe(id homeID) {
	for _, r := range w.homes[id].seats {
		if r != 0 && !w.answers(r) {
			w.tell(r, true)
		}
	}
	w.dealer.refill(id)
	w.absorb()
}
