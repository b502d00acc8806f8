package seating

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
)

// sweepEvery is the number of epochs between passes over all identities.
const sweepEvery = 4

// noRelayHint is for a voucher that no more effort would help.
const noRelayHint = 2 * time.Second

type identity struct {
	home   HomeID // 0 while it waits for one
	seen   uint32 // epoch of the last check-in, or in which it became homeless; see also excuse
	status status
	sign   sign
}

// A sign tells a key from its negative. Whoever can sign with one can sign with the other, and both have one shortKey.
type sign uint8

const (
	eitherSign sign = iota // the identity has not been seen since the earlier rules, which kept none
	positive
	negative
)

// signOf returns the sign to record for a key.
func (s *State) signOf(key Key) sign {
	if s.earlier() {
		return eitherSign
	}
	return positive + sign(key[len(key)-1]>>7)
}

// identityOf returns a key's record. It is zero if there is none, or it is that of the key's negative.
func (s *State) identityOf(key Key) identity {
	if who := s.identities.Get(shorten(key)); who.sign == eitherSign || who.sign == s.signOf(key) {
		return who
	}
	return identity{}
}

// record sets a key's record, which no home may be counting.
func (s *State) record(key Key, who identity) {
	if old := s.identities.Edit(shorten(key)); old != nil {
		*old = who
	} else {
		s.identities.Add(shorten(key), who)
	}
}

type status uint8

const (
	active   status = iota
	idle            // silent for long enough to be no load
	homeless        // has moved, or has no home yet
	given           // is no identity, but the key of a voucher that was spent for another key
)

// A Redemption spends a voucher, which the caller has verified.
type Redemption struct {
	Identity Key  // the voucher's key, unless that is Given
	Given    *Key // the key of a voucher that came in an invitation; any key, even zero, can have one
	Effort   int  // the puzzle's effort, in multiples of the least allowed
	// From is the identity that is moving, whose signature the caller has
	// verified; zero for a newcomer. One that is unknown, or has moved
	// already, counts as a newcomer.
	From  Key
	Blame Blame // of a move
	// Avoid has the carriers that seem not to work for the client, the worst first.
	// Its home has another if that can be arranged.
	Avoid []Carrier
}

// Redeem makes a voucher an identity, and returns its home. Redeeming again
// returns the same home, and is a check-in. If the home is 0 the voucher is still
// good, and the client should try again after the hint, unless it is Spent.
func (s *State) Redeem(v Redemption) (id HomeID, hint time.Duration) {
	if id, ok := s.CheckIn(v.Identity); ok {
		return id, 0
	}
	rung, from := s.RungOf(v), s.homeLeft(v.From)
	w := s.wishOf(from, v.Avoid)
	lane := s.laneOf(rung, w)
	voucher := *cmp.Or(v.Given, &v.Identity)
	handedOver := shorten(voucher) != shorten(v.Identity) // A key and its negative have one record.
	isNew, claim := !s.identities.Has(shorten(voucher)), s.identities.Edit(claimKey(voucher, v.Identity))
	taken := s.identities.Get(shorten(v.Identity)).home != 0 // by its negative
	if needsRoom := isNew || handedOver; taken || s.Spent(voucher) && claim == nil || needsRoom && !s.canRemember(rung) {
		return 0, ladder.LongHint
	}
	if s.tooRare(w) {
		return 0, noRelayHint
	}
	h := s.triedHome(lane, from, w)
	if isNew || claim != nil && claim.status == homeless {
		// A voucher counts for its rung, once, even if there is no home for it yet.
		// Otherwise a censor could keep a rung shut at no cost, by taking its open homes' relays offline.
		if isNew {
			s.identities.Add(shorten(voucher), identity{seen: uint32(s.epoch), status: homeless})
		} else {
			claim.status = given
		}
		if h == nil { // One that fills no open home would only leave credit for the censor to use.
			s.lanes[lane].credit.repay(s.VouchersPerHome(lane), s.overdraft(lane), s.now)
		}
	}
	joiner := v.Identity
	if s.earlier() {
		joiner = voucher
	}
	if h != nil {
		s.join(h, joiner)
	} else {
		h = s.placeAvoiding(lane, joiner, from, v.Avoid)
	}
	switch {
	case h == nil && s.Credit(lane) == 0:
		return 0, ladder.LongHint
	case h == nil: // there are no relays to be had, so a costlier voucher would not help
		return 0, noRelayHint
	case from != nil:
		s.blame(from, v.Blame)
		s.drop(from, s.identities.Edit(shorten(v.From)))
		if s.rules >= Revision5Rules && len(from.held) > 0 && from.last().status().Left { // Its volunteer is told.
			s.markLeft(from.last())
		}
	}
	if s.rules >= Revision5Rules {
		h.noteObjections(v.Avoid)
	}
	s.noteSent(lane, h)
	h.needsIPv4 = h.needsIPv4 || slices.Contains(v.Avoid, NoIPv6)
	h.needsPort = h.needsPort || slices.Contains(v.Avoid, NoPunch)
	if handedOver {
		s.handOver(voucher, v.Identity)
	}
	s.disarm(voucher)
	return h.id, 0
}

// A Blame is what a move counts against.
type Blame uint8

const (
	BlameHome  Blame = iota // the relay seems blocked, so the home may hold an informer
	BlameRelay              // it does not, but is no relay to give to more people
)

// blame notes that someone has paid to leave h. That is the only evidence of
// a block, and is none if the relay is gone, unheard or has yet to register.
func (s *State) blame(h *home, what Blame) {
	if !h.served() || s.silent[h.last().Portal] || h.term > 1 && h.seats[h.seatOf(h.last())].unused {
		return
	}
	h.last().maybeBlocked = true
	s.refit(h)
	if what == BlameHome {
		h.left++
		s.note(h.last().left[:])
	}
	if h.retired() && s.rules == Revision4Rules {
		s.markLeft(h.last())
	}
}

// handOver records that a voucher has bought a home for another key. If its own key has
// become an identity since it was claimed, that record stays, and shows as well that it is spent.
func (s *State) handOver(voucher, to Key) {
	if s.earlier() {
		s.handOverEarlier(voucher, to)
	}
	if s.identities.Get(shorten(voucher)).home == 0 {
		s.record(voucher, identity{seen: uint32(s.epoch), status: given})
	}
	if s.Claimed(voucher, to) {
		s.identities.Remove(claimKey(voucher, to))
	}
}

// Claim keeps a voucher, which the caller has verified, for another key to redeem later. To every other it is then Spent.
// It does nothing if the voucher is Spent already, or too many identities are remembered.
func (s *State) Claim(voucher, to Key, effort int) {
	if s.Spent(voucher) || !s.canRemember(ladder.Rung(effort)) {
		return
	}
	spent := identity{seen: uint32(s.epoch), status: given}
	claim := spent
	if who := s.identities.Edit(shorten(voucher)); who != nil {
		*who = spent
	} else {
		s.identities.Add(shorten(voucher), spent)
		claim.status = homeless // The voucher has yet to count for its rung.
	}
	s.identities.Add(claimKey(voucher, to), claim)
}

// Claimed reports whether a voucher is being kept for a key.
func (s *State) Claimed(voucher, by Key) bool { return s.identities.Has(claimKey(voucher, by)) }

// claimKey names the record of a claim. It is kept among the identities, and so forgotten with its voucher's.
func claimKey(voucher, by Key) shortKey {
	return shorten(sha256.Sum256(slices.Concat(voucher[:], by[:])))
}

// Spent reports whether the voucher with a key has bought a home, or has been claimed.
func (s *State) Spent(voucher Key) bool {
	who := s.identities.Get(shorten(voucher))
	return who.home != 0 || who.status == given
}

// inHome reports whether the identity counts as one of a home's.
func (who identity) inHome() bool { return who.status == active || who.status == idle }

// RungOf returns the rung on which a voucher would be redeemed.
//
// At high churn, someone who leaves a dead relay that nobody found blocked is put with the newcomers. Among movers they would meet
// people whom the censor follows, lose that home with them, and be followed from then on. At low churn they are too few to matter
// to that censor, and a patient one would gain by finding them among its Sybils.
func (s *State) RungOf(v Redemption) int {
	rung := ladder.Rung(v.Effort)
	if rung != ladder.Movers {
		return rung
	}
	if h := s.homeLeft(v.From); h == nil || !h.served() && h.left == 0 && s.highChurn() && !s.newcomersPressed(v.Avoid) {
		return ladder.Newcomers
	}
	return rung
}

// highChurn reports whether over a tenth of the relays are on probation, which is twice the expected share.
func (s *State) highChurn() bool { return 2*s.tally[OnProbation] > s.set.comfortable(s.usable()) }

// newcomersPressed reports whether newcomers are being refused, or crowded more than movers are.
func (s *State) newcomersPressed(avoid []Carrier) bool {
	return !s.canRemember(ladder.Newcomers) || s.VouchersPerHome(s.Lane(ladder.Newcomers, avoid)) > s.VouchersPerHome(s.Lane(ladder.Movers, avoid))
}

// homeLeft returns the home that an identity would leave by moving, or nil.
func (s *State) homeLeft(key Key) *home {
	if who := s.identityOf(key); key != (Key{}) && who.home != 0 && who.inHome() {
		return s.homes.get(who.home)
	}
	return nil
}

// canRemember reports whether there is room for one more identity.
func (s *State) canRemember(rung int) bool { return s.identities.Len() < s.set.room(rung) }

// join makes a key that has no home one of h's identities.
func (s *State) join(h *home, key Key) {
	s.record(key, identity{home: h.id, seen: uint32(s.epoch), sign: s.signOf(key)})
	h.last().exposed = true
	h.joined++
	h.identities++
	s.addUsers(h, 1)
}

func (s *State) addUsers(h *home, n int) {
	h.users += n
	s.users += n
	s.refit(h)
}

// drop takes an identity out of h.
func (s *State) drop(h *home, who *identity) {
	if who.status == active {
		s.addUsers(h, -1)
	}
	who.status, who.seen = homeless, uint32(s.epoch)
	if h.identities--; h.deserted() {
		s.dissolve(h)
	}
}

// CheckIn records that an identity is still in use, and returns its home. A
// client should check in at least every Settings.Idle/3 epochs.
func (s *State) CheckIn(key Key) (id HomeID, ok bool) {
	if s.identityOf(key).home == 0 {
		return 0, false
	}
	who := s.identities.Edit(shorten(key))
	who.sign = s.signOf(key)
	if who.status == idle {
		s.addUsers(s.homes.get(who.home), 1)
	}
	if who.status != homeless {
		who.status, who.seen = active, uint32(s.epoch)
	}
	return who.home, true
}

// sweepIdentities stops counting silent identities, and in the end forgets them.
func (s *State) sweepIdentities() {
	for i := s.identities.Len() - 1; i >= 0; i-- {
		key, who := s.identities.At(i)
		switch silence := s.epoch - uint64(who.seen); {
		case silence > s.set.Forget, silence > s.set.Spent && !who.inHome():
			if who.inHome() {
				s.drop(s.homes.get(who.home), &who)
			}
			s.identities.Remove(key)
		case silence > s.set.Idle && who.status == active:
			s.identities.EditAt(i).status = idle
			s.addUsers(s.homes.get(who.home), -1)
		}
	}
}
