package seating

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"example.com/hopscotch/internal/proto/timing"
)

// Bounds on the relays remembered, gone ones included. A portal can invent relays,
// so what one party may enrol is a small part of the whole.
const (
	maxPerPortal   = 1 << 15
	maxPerOperator = 1 << 18 // holds 100,000 live ones, of which a fifth are replaced each day
	maxRelays      = 1 << 20
)

// Errors for a portal's report that cannot be applied.
var (
	ErrUnknownRelay  = errors.New("the relay is not enrolled, or was gone too long; enrol it again")
	ErrWrongPortal   = errors.New("the relay is attached to another portal; attach it first")
	ErrWrongOperator = errors.New("the relay is enrolled with another operator; it needs a new key to change")
	ErrTooManyRelays = errors.New("the portal has enrolled all the relays that it may; try again tomorrow")
	ErrCrowded       = errors.New("the relay's address or prefix has all the relays that it may; try again when one has left")
)

// A Relay is what a portal tells seating about a relay. The address is not in it.
type Relay struct {
	Key Key
	Tags
	Portal   Key
	Operator Key
	Carrier  Carrier
	MaxUsers int  // the volunteer's cap; 0 for none
	PartTime bool // it expects to be up for only a few hours
}

// A RelayState says whether a relay is in the reserve, in service or gone.
type RelayState uint8

// The first four states make up the reserve, in the order they are drawn.
const (
	InReserve    RelayState = iota // proven, and known to no client
	OnProbation                    // not yet up for long enough
	Exposed                        // in no home, but its address has been known to one
	MaybeBlocked                   // exposed, and people paid to leave it
	Serving                        // held by at least one home
	Gone                           // silent, withdrawn, given up, or lost with its portal
)

func (st RelayState) String() string {
	return [...]string{"in reserve", "on probation", "exposed", "maybe blocked", "serving", "gone"}[min(st, Gone)]
}

// An absence is the way in which a relay is gone.
type absence uint8

const (
	present   absence = iota
	silent            // its portal found it gone
	withdrawn         // it said that it was leaving, or its machine that it had stopped
	orphaned          // its portal has not been heard for Settings.Orphan epochs
	givenUp           // it may be alive, but has not been shown to serve
	unheard           // it was given up while its portal was silent, so nothing at all is known of it
	drained           // it has used up its monthly cap, and will be back next month
)

type relay struct {
	Relay
	state        RelayState
	operator     *operator
	enroller     Key // the portal that enrolled it, towards whose maxPerPortal it counts even after a failover
	absence      absence
	goneAt       int64
	provenAt     int64
	seatedAt     int64   // when it left the reserve
	exposed      bool    // some identity has been entitled to its address
	maybeBlocked bool    // someone has paid to leave it since seatedAt
	shift        bool    // see onShift
	homes        []*home // in order of ID
	comings              // since seatedAt
}

func (r *relay) addHome(h *home) {
	r.homes = append(r.homes, h)
	slices.SortFunc(r.homes, func(a, b *home) int { return cmp.Compare(a.id, b.id) })
}

// load is the number of users who may connect to r.
func (r *relay) load() (users int) {
	for _, h := range r.homes {
		users += h.users
	}
	return users
}

// carries reports whether the volunteer's cap allows that many users.
func (r *relay) carries(users int) bool { return r.MaxUsers == 0 || users <= r.MaxUsers }

// Enrol records that a relay is alive at a portal, which has found it reachable.
//
// One that is known keeps its tags and its seats, and may change its cap, its hours, its carrier, and
// its portal within the operator. If it was gone it returns to its own homes, where it
// stands by if it has a live successor, or else starts its probation afresh.
func (s *State) Enrol(e Relay) error {
	r := s.relays.get(e.Key)
	if r != nil && r.Operator != e.Operator {
		return ErrWrongOperator
	}
	s.Heard(e.Portal)
	if r == nil {
		if err := s.checkLimits(e); err != nil {
			return err
		}
		r = &relay{Relay: e, enroller: e.Portal, absence: silent}
		s.relays.add(e.Key, r)
		s.index(r)
	} else if r.absence != present && !s.mayReturn(r) {
		return ErrCrowded
	}
	if r.Portal != e.Portal {
		s.markChanged(r)
	}
	s.countCarrier(r, -1)
	r.Portal, r.MaxUsers, r.Carrier = e.Portal, min(max(0, e.MaxUsers), math.MaxInt32), min(e.Carrier, MaxCarrier)
	s.countCarrier(r, 1)
	r.PartTime = e.PartTime
	if r.absence != present {
		s.revive(r)
	}
	return nil
}

// Gone records that a relay's portal has found it gone. Its homes are refilled
// at once if a client asked about it, and otherwise after a grace. It may
// be repeated.
func (s *State) Gone(key, portal Key, asked bool) error {
	r, err := s.reportedRelay(key, portal)
	if err == nil {
		s.lose(r, silent, asked)
	}
	return err
}

// Withdraw is Gone, for a relay that has said it is leaving. It may come back.
func (s *State) Withdraw(key, portal Key) error { return s.Stopped(key, portal, true) }

// Stopped is Gone, for a relay whose machine says that it no longer runs. Nobody has knocked it offline, so it is as if it had withdrawn.
func (s *State) Stopped(key, portal Key, asked bool) error {
	r, err := s.reportedRelay(key, portal)
	if err == nil {
		s.lose(r, withdrawn, asked)
	}
	return err
}

// GiveUp is Gone, for a relay that may be alive but does not serve.
func (s *State) GiveUp(key, portal Key) error {
	r, err := s.reportedRelay(key, portal)
	if err == nil {
		s.lose(r, s.doubtAt(portal), true)
	}
	return err
}

// Spend is GiveUp, for a relay that has used up its monthly cap.
func (s *State) Spend(key, portal Key) error {
	r, err := s.reportedRelay(key, portal)
	if err == nil {
		s.lose(r, drained, true)
	}
	return err
}

// Failing records that a relay in service has not served for a while, though its portal cannot yet tell whether it will again.
// Its homes keep it, and take no more people.
func (s *State) Failing(key, portal Key) {
	r := s.relays.get(key)
	if s.rules < Revision5Rules || r == nil || r.Portal != portal {
		return
	}
	for _, h := range slices.Clone(r.homes) {
		s.endTrial(h)
		s.closeHome(h)
	}
}

// SetSilent says which portals are not reporting at present. Any of their relays may be
// dead, and only the portal could tell. So none is drawn, new identities go elsewhere if they
// can, and leaving one is no evidence of a block. None is replaced before timing.SilenceBound,
// or the censor could get new relays for free by silencing a portal for a moment.
//
// The set is not part of a snapshot.
func (s *State) SetSilent(portals map[Key]bool) { s.silent = portals }

// SetStrained says, under Revision4Rules, which portals are short of processors. Their relays are drawn only if the operator has no other
// as good, and their open homes come after those that are merely full, but stay open. The set is not part of a snapshot.
func (s *State) SetStrained(portals map[Key]bool) { s.strained = portals }

// SetUnsaving says which portals cannot save, and so can let no relay register in a new seat. Their relays are neither drawn
// nor shared, and their open homes come with those of silent portals. The set is not part of a snapshot.
func (s *State) SetUnsaving(portals map[Key]bool) { s.unsaving = portals }

// seats reports whether r's portal could put it in service in one more home.
func (s *State) seats(r *relay) bool { return !s.silent[r.Portal] && !s.unsaving[r.Portal] }

// Heard records that a portal is alive, as any report from it does. A portal
// that has nothing to report must still be heard in every epoch: after
// Settings.Orphan epochs of silence its relays count as gone until it speaks.
// Epochs in which the council itself stood still, or heard no portal, do not count.
func (s *State) Heard(portal Key) {
	wasLost := s.lost(portal)
	s.heard[portal] = s.epochsSeen
	if !wasLost {
		return
	}
	for _, r := range s.relays.values {
		if r.Portal == portal && r.absence == orphaned && s.mayReturn(r) {
			s.revive(r)
		}
	}
}

// lost reports whether a portal has been silent for more than Settings.Orphan epochs.
func (s *State) lost(portal Key) bool {
	turn, ok := s.heard[portal]
	return !ok || s.epochsSeen-turn > s.set.Orphan
}

// reportedRelay returns the relay, if the portal is the one that may speak for it.
func (s *State) reportedRelay(key, portal Key) (*relay, error) {
	s.Heard(portal)
	switch r := s.relays.get(key); {
	case r == nil:
		return nil, ErrUnknownRelay
	case r.Portal != portal:
		return nil, ErrWrongPortal
	default:
		return r, nil
	}
}

// revive brings a gone relay back, to its homes or else to a new probation.
func (s *State) revive(r *relay) {
	// One behind NAT is taken out of the reserve before it can have failed over, so that the dead are not drawn.
	failedOver := s.rules >= Revision5Rules && punched.has(r) && len(r.homes) == 0 && r.absence == silent && s.within(r.goneAt, timing.Minute)
	r.absence = present
	if !failedOver {
		r.provenAt = s.now
	}
	if !failedOver && s.now >= s.founding {
		r.provenAt += s.set.Probation.Milliseconds()
	}
	r.exposed = s.isKnown(r.Address)
	s.updateState(r)
	for _, h := range r.homes {
		s.reseat(h)
		s.tellWithdrawn(h)
	}
}

// lose marks a relay as gone, and refills its homes now or after Settings.Grace.
func (s *State) lose(r *relay, how absence, refillNow bool) {
	if r.absence == present {
		r.absence, r.goneAt, r.shift = how, s.now, s.onShift(r)
		s.updateState(r)
	}
	for _, h := range slices.Clone(r.homes) {
		// An open home is closed, since a later identity would learn both this relay
		// and its successor.
		if s.closeHome(h); h.identities == 0 {
			continue
		}
		s.reseat(h)
		s.tellWithdrawn(h)
		if !refillNow || !s.refill(h) {
			s.postpone(h)
		}
	}
}

// sweepRelays orphans the relays of lost portals, and forgets those long gone.
func (s *State) sweepRelays() {
	// If no portal was heard, it may be the council that was cut off.
	if !slices.Contains(slices.Collect(maps.Values(s.heard)), s.epochsSeen-1) {
		for portal := range s.heard {
			s.heard[portal]++
		}
	}
	maps.DeleteFunc(s.heard, func(portal Key, _ uint64) bool { return s.lost(portal) })
	maps.DeleteFunc(s.givenUp, func(portal Key, k bucket) bool { return k.owed(s.portalBudget(portal), s.now) == 0 })
	for _, r := range slices.Backward(s.relays.values) {
		switch {
		case r.absence == present && s.lost(r.Portal):
			s.lose(r, orphaned, false)
		case r.absence != present && !s.worthRemembering(r):
			s.forget(r)
		}
	}
}

// worthRemembering reports whether to keep a gone relay. It is kept for long only if
// it may yet return to a home, or is the last record that its address is known.
// Otherwise a few addresses could use up a portal's bound, by changing keys.
func (s *State) worthRemembering(r *relay) bool {
	keep := 2 * s.set.Probation.Milliseconds()
	lastRecord := r.exposed && s.exposedAt(r.Address) == 1
	if len(r.homes) > 0 || lastRecord {
		keep = int64(s.set.Absence) * s.set.Epoch.Milliseconds()
	}
	return s.goneFor(r) <= keep
}

func (s *State) forget(r *relay) {
	for _, h := range r.homes {
		h.held = without(h.held, r)
	}
	s.recent = without(s.recent, r)
	s.noteKnown(r)
	s.markChanged(r)
	s.unindex(r)
	s.relays.remove(r.Key)
}

// exposedAt counts the relays that show an address to be known.
func (s *State) exposedAt(address Key) int {
	return count(s.addresses[address], func(r *relay) bool { return r.exposed })
}

// markChanged notes that a relay's state, portal or seats have changed.
func (s *State) markChanged(r *relay) {
	s.markLeft(r)
	if reseated := s.changed.find(r.Key); reseated != nil {
		*reseated = true
	}
}

// markLeft is markChanged, for a change to RelayStatus.Left alone.
func (s *State) markLeft(r *relay) {
	if s.changed.find(r.Key) == nil && len(s.changed.names) < maxRelays {
		s.changed.add(r.Key, false)
	}
}

// Reseated reports, for each relay that Changed would return, whether its seats may be among what has changed.
func (s *State) Reseated() []bool { return s.changed.values }

// Changed returns the relays whose state, portal or seats have changed since
// the last call, and those forgotten since. Extending a seat to a new epoch does not
// count as a change. The list is not part of a snapshot.
func (s *State) Changed() []Key {
	keys := s.changed.names
	s.changed = orderedMap[Key, bool]{}
	return keys
}

func count[T any](list []T, fits func(T) bool) (n int) {
	for _, x := range list {
		if fits(x) {
			n++
		}
	}
	return n
}

func without[T comparable](list []T, x T) []T {
	return slices.DeleteFunc(list, func(y T) bool { return y == x })
}
