package seating

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A Receipt says what an identity had in an epoch, in a history that may be lost. The caller has verified it.
type Receipt struct {
	Identity Key
	Home     HomeID
	Lane     int
	Relay    Key // which served the home, and had registered there
	Epoch    uint64
}

// ReceiptFor returns what an identity has now, unless it has moved, or no relay serves it.
func (s *State) ReceiptFor(identity Key) (_ Receipt, ok bool) {
	h := s.homeLeft(identity)
	if h == nil || !h.served() {
		return Receipt{}, false
	}
	return Receipt{identity, h.id, h.lane, h.last().Key, s.epoch}, true
}

// salt names, among a relay's homes, the one that stands in for a receipt's.
func (c Receipt) salt() HomeID {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(c.Relay[:], uint64(c.Home)))
	return HomeID(binary.BigEndian.Uint32(sum[:]) >> 8)
}

// hasLost reports whether the state has lost a receipt's identity, and not just forgotten it, or has that in a home which can have no other relay.
func (s *State) hasLost(c Receipt) bool {
	mayBeForgotten, old := c.Epoch > s.epoch+1 || s.Age(c.Epoch) >= s.set.Spent-1, s.homeLeft(c.Identity)
	return s.rules >= Revision5Rules && !mayBeForgotten && (!s.Spent(c.Identity) || old != nil && old.restored && !old.served())
}

// AwaitsRelay reports whether a receipt may be of use once its relay has enrolled, or come back.
func (s *State) AwaitsRelay(c Receipt) bool {
	r := s.relays.get(c.Relay)
	return s.hasLost(c) && (r == nil || r.absence != present)
}

// placeFor returns a receipt's relay, and its home there unless that has yet to be made. The relay is nil if the receipt is of no use.
func (s *State) placeFor(c Receipt) (*relay, *home) {
	if !s.hasLost(c) || c.Lane >= lanes || !s.canRemember(rungOfLane(c.Lane)) {
		return nil, nil
	}
	r := s.relays.get(c.Relay)
	if r == nil || r.absence != present || r.prepared() || !r.carries(r.servedLoad()+1) {
		return nil, nil
	}
	for _, h := range slices.Backward(r.homes) {
		own, standsIn := h.id == c.Home, h.id>>32&(1<<24-1) == c.salt()
		switch {
		case own && h.served() && h.last() == r, standsIn && h.served() && len(h.held) == 1:
			return r, h
		case standsIn: // It has had another relay, which the holder does not know.
			return nil, nil
		}
	}
	if len(r.homes) >= 2*maxShared { // That is room for all of the lost history's, beside this one's.
		return nil, nil
	}
	return r, nil
}

// servedLoad leaves out the homes in which r has lost its seat. Their people are the ones who come back.
func (r *relay) servedLoad() (users int) {
	for _, h := range r.homes {
		if h.seatOf(r) >= 0 {
			users += h.users
		}
	}
	return users
}

// MayReadmit reports whether Readmit would succeed.
func (s *State) MayReadmit(c Receipt) bool {
	r, _ := s.placeFor(c)
	return r != nil
}

// Readmit gives an identity a home on the relay that it knew, if the state has lost the identity or its home's relay. It reports whether it could.
//
// A lost home is not made again under its own ID: others have its key who may never have known this relay, and
// its seats may have been given since. The one that stands in for it waits for a successor as any restored home does.
func (s *State) Readmit(c Receipt) bool {
	r, h := s.placeFor(c)
	if r == nil {
		return false
	}
	if h == nil {
		s.homesMade++
		h = &home{id: (HomeID(s.era)<<24|c.salt())<<32 | HomeID(s.homesMade), lane: c.Lane, closedIn: int64(s.epoch)}
		s.homes.add(h.id, h)
		s.addRelay(h, r)
		h.restored = true
	}
	if old := s.homeLeft(c.Identity); old != nil {
		s.drop(old, s.identities.Edit(shorten(c.Identity)))
	}
	s.join(h, c.Identity)
	return true
}
