package state

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// A council leaves earlier seating.Rules by itself, in the first block after which that stops no member who is taking part.
// A member shows that it knows the present ones by listing their mark among the portals that it does not hear. An
// earlier program keeps that list as it does any other, so the states stay alike, and takes the mark off its own.

var marks = [seating.PresentRules + 1]record.Key{
	seating.MendedRules:    record.Key(record.Sum("seating's present rules")),
	seating.Revision4Rules: record.Key(record.Sum("the rules of revision 4")),
	seating.Revision5Rules: record.Key(record.Sum("the rules of revision 5")),
}

// absentAfter is the time without a report after which a member is not waited for.
const absentAfter = time.Hour

// The time can leap, after a stall or a restore, and so make a running member look absent. So a threshold must
// also have listed absenceMark, to say that they have been deciding blocks without it.
var absenceMark = record.Key(record.Sum("the members with earlier rules are absent"))

// foundingRules returns those with which a network begins. No member runs under a roster that is closed to its revision.
func foundingRules(first *record.Roster) seating.Rules {
	switch revision := first.Params.MinRevision; {
	case revision >= 5:
		return seating.Revision5Rules
	case revision == 4:
		return seating.Revision4Rules
	}
	return seating.FirstRules
}

// Follows reports whether these rules, or later ones, are in force. Until they are, Verify and Apply must do as the released programs did.
func (s *State) Follows(rules seating.Rules) bool { return s.seating.Rules() >= rules }

// Upgraded reports whether the state follows this program's newest rules.
func (s *State) Upgraded() bool { return s.Follows(seating.PresentRules) }

// An AbsenceWatch is for how long one member has seen blocks decided while only absent members held up the present rules.
type AbsenceWatch struct {
	last    time.Time
	watched time.Duration
}

// WithMark adds to what WithUpgradeMark returned. Call it for each report.
func (w *AbsenceWatch) WithMark(s *State, silent Portals) Portals {
	const enough, longestStep = 10 * time.Minute, time.Minute
	w.watched += min(max(s.now.Sub(w.last), 0), longestStep)
	w.last = s.now
	if s.Upgraded() || slices.ContainsFunc(s.NotUpgraded(), s.takesPart) {
		w.watched = 0
	}
	if w.watched < enough || len(silent) >= record.MaxPortals {
		return silent
	}
	return append(silent, absenceMark)
}

func (s *State) takesPart(m record.Member) bool {
	return s.members[m.ID] == nil || s.now.Sub(s.members[m.ID].Clock) < absentAfter
}

// WithUpgradeMark returns what a member reports as MemberReport.Silent, if it does not hear these portals.
func (s *State) WithUpgradeMark(silent Portals) Portals {
	if s.Upgraded() || len(silent) >= record.MaxPortals {
		return silent
	}
	return append(silent, marks[seating.PresentRules])
}

// NotUpgraded returns the members who have not shown that they know the present rules, while those are not in force.
func (s *State) NotUpgraded() []record.Member {
	if s.Upgraded() {
		return nil
	}
	return s.lacking(marks[seating.PresentRules])
}

func (s *State) lacking(mark record.Key) []record.Member {
	return slices.DeleteFunc(slices.Clone(s.network.Roster().Members), func(m record.Member) bool { return slices.Contains(s.SilentTo(m.ID), mark) })
}

// shown reports whether a threshold of members list a mark, and any others are absent.
func (s *State) shown(mark record.Key) bool {
	roster, others := s.network.Roster(), s.lacking(mark)
	return len(roster.Members)-len(others) >= int(roster.Threshold) && !slices.ContainsFunc(others, s.takesPart)
}

// dueRules returns those for the next block.
func (s *State) dueRules() seating.Rules {
	rules := s.seating.Rules()
	if s.Upgraded() || s.AmendmentIsFinal() && s.changesMembers() { // That change passes first, so that its newcomers count.
		return rules
	}
	if rules == seating.FirstRules && s.shown(marks[seating.MendedRules]) { // as members of bb53a529 decide it
		return seating.MendedRules
	}
	roster := s.network.Roster()
	watched := len(roster.Members)-len(s.lacking(absenceMark)) >= int(roster.Threshold)
	for next := max(rules+1, seating.Revision4Rules); next <= seating.PresentRules; next++ { // Earlier ones first, as their own programs decide it.
		if s.shown(marks[next]) && (watched || len(s.lacking(marks[next])) == 0) {
			return next
		}
	}
	return rules
}

// upgrade begins any rules that are due. A pledge that was made before does not show that its member knows them.
func (s *State) upgrade() {
	if due := s.dueRules(); due != s.seating.Rules() {
		s.seating.Upgrade(due)
		s.progress.Pledged = nil
	}
}

// maxMiscount bounds the search in Reconcile.
const maxMiscount = 1024

// Reconcile is for a state whose digest of its last block is not the one that the council confirmed. The first
// rules can count users that no snapshot has, so it looks for the count that the council had. It returns the digest as it then is.
func (s *State) Reconcile(confirmed func(digest []byte) bool) []byte {
	for users := -maxMiscount; users <= maxMiscount && s.seating.Rules() == seating.FirstRules; users++ {
		s.seating.Miscount(users)
		if confirmed(s.digest(s.last)) {
			break
		}
		s.seating.Miscount(-users)
	}
	return s.digest(s.last)
}

// Census sums up what a state counts for itself, and a snapshot leaves out. It must be the same after Save and Load.
func (s *State) Census() []byte { return s.digest(new(Effects)) }
