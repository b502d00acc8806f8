package seating

// Rules numbers the sets of rules by which a council has applied blocks. A block must go on meaning what it meant
// when it was decided, so a state follows the rules that it began with, faults and all, until Upgrade.
// A change to what a block does goes behind a test of State.rules, and a new field of a snapshot behind one of its format.
type Rules uint8

const (
	FirstRules     Rules = iota // of release ec0de8b0: see earlier.go
	MendedRules                 // of release bb53a529
	Revision4Rules              // of release 259a0610
	Revision5Rules

	PresentRules = Revision5Rules
)

// NewUnder is New, for a state that follows these rules.
func NewUnder(rules Rules, set Settings, now int64) *State {
	s := New(set, now)
	s.rules = rules
	return s
}

// Rules returns those that the state follows.
func (s *State) Rules() Rules { return s.rules }

// Upgrade moves on to later rules.
func (s *State) Upgrade(to Rules) {
	damaged := s.earlier()
	s.rules = to
	if damaged {
		s.mend()
	}
}
