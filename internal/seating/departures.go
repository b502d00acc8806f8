package seating

import (
	"cmp"
	"slices"
)

// People leave a relay whose address is blocked, but also one whose carrier their
// own network drops, and they cannot tell which it was. Seating can: a blocked
// address empties one home, and a blocked carrier thins all its homes alike. So a
// home's departures count only as far as they exceed those of its peers.

const (
	// A home's peers are those on its carrier that were made just before and after
	// it, so that their members came at the same time and in the same way.
	peersEachWay = 8
	peerSearch   = 128 // homes looked at, each way
	// With fewer peers than this, what they do is not a pattern.
	fewestPeers = 4
	// margin is how many times its peers' share a home may lose by chance.
	margin = 2
	// Whatever its peers do, a home that has lost this share is of no use.
	mostExcused = Whole * 3 / 4
)

// carrier returns that of the relay that is, or was last, in service, if that is remembered.
func (h *home) carrier() carriers {
	if len(h.held) == 0 {
		return 0
	}
	return only(h.held[len(h.held)-1].Carrier)
}

// size counts h's members, and those who have lately paid to leave it.
func (h *home) size() int { return h.members + h.leavers.count }

func bySerial(h *home, serial uint32) int { return cmp.Compare(h.id.Serial(), serial) }

// lossesNear returns, in order, the shares of members lost by the homes on some carriers
// that were made next before and after h. Retired homes are left out, so that as
// blocked ones are found the rest stand out more.
func (s *State) lossesNear(h *home, on carriers) []int {
	at, _ := slices.BinarySearchFunc(s.inOrder, h.id.Serial(), bySerial)
	losses := make([]int, 0, 2*peersEachWay)
	for _, step := range []int{-1, 1} {
		enough := len(losses) + peersEachWay
		for n := 1; n <= peerSearch && len(losses) < enough; n++ {
			i := at + n*step
			if i < 0 || i >= len(s.inOrder) {
				break
			}
			peer := s.inOrder[i]
			if on&peer.carrier() != 0 && !peer.retired && peer.members > 0 {
				losses = append(losses, peer.leavers.count*Whole/peer.size())
			}
		}
	}
	if len(losses) < fewestPeers {
		return []int{0}
	}
	slices.Sort(losses)
	return losses
}

// usualLoss returns the share of its members that h would have lost if its address
// were not blocked. A wave of blocks can hit most homes, but it hits every carrier,
// and spares some homes altogether. So the usual loss is what h's peers have lost
// beyond the homes of other carriers, or else what nearly all of them have lost.
// It also reports whether people are leaving h's carrier alone.
func (s *State) usualLoss(h *home) (usual int, carrierAlone bool) {
	peers := s.lossesNear(h, h.carrier())
	median, lowerQuartile := peers[len(peers)/2], peers[len(peers)/4]
	if median == 0 {
		return 0, false
	}
	others := s.lossesNear(h, ^h.carrier())
	elsewhere := others[len(others)/2]
	return max(median-elsewhere, lowerQuartile), elsewhere == 0
}

// tooMany reports whether so many departures from a group of some size are more
// than its carrier explains.
func (s *State) tooMany(left, size, usualLoss int) bool {
	enough := s.set.RetireAfter + margin*usualLoss*size/Whole
	return left >= s.set.RetireAfter && left >= min(enough, size*mostExcused/Whole)
}

// suspect counts one departure against h and its live relays, and retires those
// that have had too many. The leaver is still one of its members.
func (s *State) suspect(h *home) {
	h.leavers.add(s.epoch)
	usual, carrierAlone := s.usualLoss(h)
	staying := h.members - 1
	// Half of a thin home is enough, or a Sybil could keep one for ever. But where
	// people are leaving the carrier, so few say nothing.
	thin := !carrierAlone && staying < s.set.RetireAfter && h.leavers.count >= staying
	if thin || s.tooMany(h.leavers.count, h.size()-1, usual) {
		h.retired = true
	}
	for _, st := range h.seats {
		r := st.relay
		if r == nil || r.standing != Serving {
			continue
		}
		r.leavers.add(s.epoch)
		size := r.leavers.count - 1
		for _, sharer := range r.homes {
			size += sharer.members
		}
		if !s.tooMany(r.leavers.count, size, usual) {
			continue
		}
		s.retire(r)
		for _, sharer := range r.homes {
			sharer.retired = true // any of them may hold the Sybil
		}
	}
}
