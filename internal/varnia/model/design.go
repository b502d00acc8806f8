package model

import (
	"encoding/binary"
	"fmt"
	"time"

	"example.com/hopscotch/internal/seating"
)

// A Design is a way of dealing relays to identities.
type Design string

// The shipped design, and the baselines that it is compared with.
const (
	Hopscotch Design = ""
	Ring      Design = "ring"     // a fixed hash ring, with the next k relays for each identity
	Rotating  Design = "rotating" // the same, but dealt afresh in every epoch
)

// The model numbers things from 1, and puts the number in a key where seating wants one.
type (
	relayID  int32
	homeID   int32
	identity int32
)

func keyOf[T ~int32 | ~int](n T) (key seating.Key) {
	binary.BigEndian.PutUint32(key[:], uint32(n))
	return key
}

func relayOf(key seating.Key) relayID { return relayID(binary.BigEndian.Uint32(key[:])) }

// A dealer is the part of a design that the world talks to.
type dealer interface {
	advance(now time.Duration, seed [32]byte)
	heard(portal int)
	alive(r seating.Relay)
	gone(r seating.Relay, withdrawn, asked bool)

	// redeem returns a home, or else 0 and a hint. from is 0 for a newcomer.
	redeem(who, from identity, effort int, avoid []seating.Carrier) (homeID, time.Duration)
	checkIn(who identity) homeID
	refill(h homeID)

	// seated appends the relays that a member of h may learn now.
	seated(h homeID, to []relayID) []relayID
	// changed returns the homes for which that may differ since the last call.
	changed() []homeID
	relayState(r relayID) seating.RelayState
}

// found returns a dealer that knows the world's relays and identities.
func (d Design) found(w *world) (dealer, error) {
	var relays []seating.Relay
	for _, id := range w.live {
		if w.answers(id) { // or else it is between shifts
			relays = append(relays, w.enrolment(id))
		}
	}
	switch d {
	case Hopscotch:
		keys := make([]seating.Key, w.serial)
		for i := range keys {
			keys[i] = keyOf(i + 1)
		}
		state, err := seating.Found(w.set, 0, w.seed(), relays, keys, w.needPorts(keys)...)
		return council{state, map[homeID]seating.HomeID{}}, err
	case Ring, Rotating:
		return newRing(w, relays, d == Rotating), nil
	}
	return nil, fmt.Errorf("unknown design %q: choose %s or %s", d, Ring, Rotating)
}

// council is the shipped design.
type council struct {
	state *seating.State
	ids   map[homeID]seating.HomeID
}

// number returns the model's number for a home, and remembers the way back.
func (c council) number(id seating.HomeID) homeID {
	c.ids[homeID(id.Serial())] = id
	return homeID(id.Serial())
}

func (c council) advance(now time.Duration, seed [32]byte) { c.state.Advance(now.Milliseconds(), seed) }
func (c council) heard(portal int)                         { c.state.Heard(keyOf(portal)) }
func (c council) refill(h homeID)                          { c.state.Refill(c.ids[h]) }

// A refused report changes nothing, here as in a real network, so errors are dropped.

func (c council) alive(r seating.Relay) { _ = c.state.Enrol(r) }

// registered is called before a relay is lost, since relays register at once in the model.
func (c council) registered(relay seating.Key) {
	for _, seat := range c.state.Seats(relay, c.state.Epoch()) {
		c.state.Used(seat.Home, relay)
	}
}

func (c council) gone(r seating.Relay, withdrawn, asked bool) {
	c.registered(r.Key)
	if withdrawn {
		_ = c.state.Withdraw(r.Key, r.Portal)
	} else {
		_ = c.state.Gone(r.Key, r.Portal, asked)
	}
}

func (c council) redeem(who, from identity, effort int, avoid []seating.Carrier) (homeID, time.Duration) {
	if old, ok := c.state.HomeOf(keyOf(from)); ok { // Relays register at once in the model.
		for _, r := range c.state.Seated(old) {
			c.state.Used(old, r.Key)
		}
	}
	h, hint := c.state.Redeem(seating.Redemption{Identity: keyOf(who), From: keyOf(from), Effort: effort, Avoid: avoid})
	return c.number(h), hint
}

func (c council) checkIn(who identity) homeID {
	h, _ := c.state.CheckIn(keyOf(who))
	return c.number(h)
}

func (c council) seated(h homeID, to []relayID) []relayID {
	for _, r := range c.state.Seated(c.ids[h]) {
		to = append(to, relayOf(r.Key))
	}
	return to
}

func (c council) changed() (homes []homeID) {
	for _, key := range c.state.Changed() {
		for _, seat := range c.state.Seats(key, c.state.Epoch()) {
			homes = append(homes, c.number(seat.Home))
		}
	}
	return homes
}

func (c council) relayState(r relayID) seating.RelayState {
	st, ok := c.state.Relay(keyOf(r))
	if !ok {
		return seating.Gone
	}
	return st.State
}
