// Package state is what the council agrees on: the time, the roster, the nodes, the
// shared keys, the directories and the seating. It is a deterministic state machine
// with no network, disk or clock. Verify checks an Entry, and Apply applies a block of them.
//
// It trusts no single member. Anything that a member could lie about must be reported by
// enough members to include an honest one. Whatever a client or a portal says carries
// its own signature.
package state

import (
	"crypto/sha256"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
)

// seatingGenesis is the network's genesis on seating's clock, which is the same in every network.
const seatingGenesis = 1 << 40

// A State is not safe for concurrent use, except that only Apply changes it.
type State struct {
	network *record.Network
	height  uint64
	now     time.Time
	// resuming is set from a restore that has lost blocks until the time has come up to the present: see resume.
	resuming bool
	// secret is where home secrets and seating's draws come from. It is zero
	// until a threshold of members have each put something in.
	secret      record.Seed
	members     map[uint16]*member
	amendment   *record.Roster // approved, and yet to pass
	progress    progress       // of the amendment
	nodes       map[record.Key]*node
	keys        [keyCount]sharedkey.Key
	succession  succession
	directories map[uint32]*directory
	relays      map[record.Key]*relay
	revoked     map[record.Key]*latest // by operator
	seating     *seating.State
	fronts      agreedFronts
	// bundled sums up what all bundles have done. It is kept because they are applied after their own block's digest.
	bundled record.Hash

	prefixes, widePrefixes tally // nodes on each; derived
	log                    changeLog
	changed                []record.Key // relays, in the block being applied
	left                   []record.Key // portals, likewise
	last                   *Effects     // of the last block applied, for Reconcile
}

// A member is what a council member has said in its reports.
type member struct {
	Sequence   uint64
	Clock      time.Time
	Salt       record.Seed
	Approves   record.Hash   // the next roster
	Candidates []record.Hash // nodes that it has attested in this epoch, and that are not yet admitted
	Silent     Portals       // that it does not hear
	CutOff     People
	// Unconfirmed has the revocations that it has reported, and too few others: see revokedAt.
	Unconfirmed latest
}

// New returns the state in which a network begins.
func New(first record.Roster) (*State, error) {
	network, err := record.NewNetwork(first)
	if err != nil {
		return nil, err
	}
	if err := checkMembers(first); err != nil {
		return nil, err
	}
	return &State{
		network: network, now: time.UnixMilli(0),
		members: map[uint16]*member{}, nodes: map[record.Key]*node{}, revoked: map[record.Key]*latest{},
		directories: map[uint32]*directory{}, relays: map[record.Key]*relay{}, prefixes: tally{}, widePrefixes: tally{},
		fronts:  agreedFronts{lists: map[record.Hash]*frontsList{}},
		seating: seating.NewUnder(foundingRules(&first), Settings(first.Params), seatingGenesis),
	}, nil
}

// Settings returns those of a network's seating.
func Settings(p record.Params) seating.Settings {
	set := seating.Defaults(seatingGenesis, p.Epoch, uint64(p.Ahead))
	set.Lease = p.Lease
	return set
}

// Network returns the rosters agreed so far. It alone may be used during Apply.
func (s *State) Network() *record.Network { return s.network }

// Height returns the number of blocks applied.
func (s *State) Height() uint64 { return s.height }

// Now returns the time that the members last agreed on.
func (s *State) Now() time.Time { return s.now }

// Founded reports whether the state has a time and a secret.
func (s *State) Founded() bool { return s.secret != record.Seed{} }

// Seating returns the seating, for queries only.
func (s *State) Seating() *seating.State { return s.seating }

// Epoch returns the epoch of Now.
func (s *State) Epoch() uint32 { return s.network.Params().EpochAt(s.now) }

func (s *State) seatingTime() int64 {
	return seatingGenesis + max(0, s.now.Sub(s.network.Params().Genesis).Milliseconds())
}

// Effects are what a block did, for those who wait on it.
type Effects struct {
	Outcomes []Outcome    // one for each entry
	Changed  []record.Key // relays
	Bundles  [][]message.ShortMove
	Moves    []MoveOutcome // one for each of their moves
	Homed    []record.Key  // new identities, of whose keys only the first half may be right
	Left     []record.Key  // portals from which a sibling took over a relay in service
	Amended  bool          // the roster changed
}

// An Outcome says how an entry went. The zero Outcome means that it was applied.
type Outcome struct {
	Refused bool
	Retry   time.Duration
}

// Apply applies a block of entries that have passed Verify, and returns its
// effects and a digest of them.
func (s *State) Apply(block record.Hash, raw [][]byte) (*Effects, []byte) {
	effects, digest := s.Begin(block, raw)
	s.Finish(effects)
	return effects, digest
}

// Begin applies all of a block but its bundles, on which neither the digest nor the roster depends. So the next block can be
// agreed while they are applied, and it is the next digest that shows whether that went the same everywhere. Only Finish may follow.
func (s *State) Begin(block record.Hash, raw [][]byte) (*Effects, []byte) {
	effects := &Effects{Outcomes: make([]Outcome, len(raw))}
	s.height++
	s.last = effects

	// Member reports go first, so that everything else happens at the latest time.
	// Only one of each member's counts, which bounds the work that a liar can cause.
	entries, reported := make([]Entry, len(raw)), map[uint16]bool{}
	var wanted []seating.HomeID
	cutOff := s.cutOff()
	for i := range raw {
		if wire.Unmarshal(raw[i], &entries[i]) != nil || entries[i].isNew() && !s.Follows(seating.Revision4Rules) {
			entries[i], effects.Outcomes[i].Refused = Entry{}, true
		} else if report := entries[i].MemberReport; report != nil && !reported[report.Member] {
			if reported[report.Member] = s.applyMemberReport(report); reported[report.Member] {
				wanted = append(wanted, report.Wanted...)
			}
		}
	}
	s.applyPledges(entries)
	s.advance(block)
	for i, e := range entries {
		homeless := e.HomeRequest != nil && !s.hasHome(e.HomeRequest.Identity)
		switch {
		case e.MemberReport != nil, e.Pledge != nil, effects.Outcomes[i].Refused:
		case e.Revoked != nil:
			effects.Outcomes[i] = s.applyRevoked(e.Revoked)
		case e.Fronts != nil:
			effects.Outcomes[i] = s.applyFronts(e.Fronts)
		case e.PassRequest != nil:
			effects.Outcomes[i] = s.applyPassRequest(e.PassRequest)
		case !s.Founded(), OfferIsTooOld(s.network, e.HomeRequest):
			effects.Outcomes[i].Retry = time.Second
		case e.HomeRequest != nil:
			effects.Outcomes[i] = s.applyHomeRequest(e.HomeRequest)
		case e.Readmission != nil:
			effects.Outcomes[i] = s.applyReceipt(&e.Readmission.Receipt, effects)
		case e.Arming != nil:
			effects.Outcomes[i] = s.applyArming(e.Arming)
		case e.Bundle != nil:
			effects.Bundles = append(effects.Bundles, e.Bundle)
		case e.PortalEvents != nil:
			effects.Outcomes[i] = s.applyEvents(e.PortalEvents)
		}
		if homeless && s.hasHome(e.HomeRequest.Identity) {
			effects.Homed = append(effects.Homed, e.HomeRequest.Identity)
		}
	}
	s.applyWanted(wanted)
	s.prepareHomes(cutOff)
	if len(raw) > 0 { // An empty block has no digest to stop an earlier program by.
		s.upgrade()
	}
	s.collectChanges(effects)
	// The roster changes last, since the whole block was verified against the roster before it.
	if s.ratified() {
		effects.Amended = s.adopt(s.amendment) == nil
	}
	s.advanceKeys()
	s.advanceAmendment()
	return effects, s.digest(effects)
}

// Finish applies the bundles of the block that has been begun.
func (s *State) Finish(effects *Effects) {
	if len(effects.Bundles) == 0 {
		return
	}
	most := 0
	for _, bundle := range effects.Bundles {
		most += len(bundle)
	}
	effects.Moves, effects.Homed = slices.Grow(effects.Moves, most), slices.Grow(effects.Homed, most)
	for _, bundle := range effects.Bundles {
		s.applyBundle(bundle, effects)
	}
	s.collectChanges(effects)
	s.bundled = sha256.Sum256(wire.Marshal(wire.Func(func(c *wire.Codec) {
		s.bundled.Code(c)
		for i := range effects.Moves {
			c.U64((*uint64)(&effects.Moves[i].Home))
		}
		for i := range effects.Changed {
			effects.Changed[i].Code(c)
		}
	})))
}

func (s *State) collectChanges(effects *Effects) {
	s.logSeatingChanges()
	effects.Changed, s.changed = append(effects.Changed, s.changed...), nil
	effects.Left, s.left = append(effects.Left, s.left...), nil
}

func (s *State) hasHome(identity record.Key) bool {
	_, known := s.seating.HomeOf(identity)
	return known
}

// advance moves to the latest time that a majority of members have reached. No
// minority can hurry it or hold it back.
func (s *State) advance(block record.Hash) {
	roster := s.network.Roster()
	var clocks []time.Time
	var salts []byte
	for _, m := range roster.Members {
		if m := s.members[m.ID]; m != nil {
			clocks, salts = append(clocks, m.Clock), append(salts, m.Salt[:]...)
		}
	}
	if !s.Founded() && len(clocks) < int(roster.Threshold) {
		return
	}
	before := s.Epoch()
	slices.SortFunc(clocks, time.Time.Compare)
	if s.resuming {
		s.resume(clocks)
	} else if i := len(clocks) - roster.Majority(); i >= 0 && clocks[i].After(s.now) {
		s.now = clocks[i]
	}
	if !s.Founded() {
		s.secret = record.Seed(record.Sum("council secret", salts))
		s.seating = seating.NewUnder(s.seating.Rules(), s.seating.Settings(), s.seatingTime())
	}
	s.hearPortals()
	s.seating.Advance(s.seatingTime(), s.secret.Derive("draw", block[:]))
	if s.Epoch() != before {
		s.forgetNodes()
		s.growList()
		s.draftDirectories() // while the old ones still show that the network has opened
		s.forgetDirectories()
	}
	s.draftDirectories()
}

// digest summarises a block's effects. Members compare it, so one whose state has diverged stops.
func (s *State) digest(effects *Effects) []byte {
	counts := s.seating.Counts()
	sum := sha256.Sum256(wire.Marshal(wire.Func(func(c *wire.Codec) {
		c.Time(&s.now)
		for _, o := range effects.Outcomes {
			c.Bool(&o.Refused)
			c.Duration(&o.Retry)
		}
		for _, relay := range effects.Changed {
			relay.Code(c)
		}
		for _, n := range append(counts.Relays[:], counts.Identities, counts.Users, counts.Homes, len(s.nodes), len(s.directories)) {
			c.U64(new(uint64(n)))
		}
		if rules := s.seating.Rules(); rules != seating.FirstRules {
			c.Fixed(marks[rules][:])
		}
		if s.Follows(seating.Revision4Rules) {
			c.U64(new(uint64(s.seating.Armed())))
			s.bundled.Code(c)
		}
	})))
	return sum[:]
}
