package schedule

import (
	"cmp"
	"net/netip"
	"slices"
	"time"
)

// Some borders punish a banned name by cutting all that its sender opens to that address, for a while. The names that
// share the address then fail too, and each further showing of the banned one renews that. Nothing tells which it is.
//
// So while handshakes at an address keep being cut, its names take terms. Each is shown once as a later term begins,
// in case the fault has passed. From then on only the one whose term it is may be, until any penalty has ended.
//
// Most borders have no penalty, and most cuts pass. So a name that has worked is tried freely for longer, and has the first term.

// A spot is an address at which handshakes have been cut.
type spot struct {
	names   []string         // that have failed since the last handshake. The first has the term
	opener  string           // the first of them to fail
	trust   map[string]trust // in each of them
	term    int              // 0 while all are tried freely
	until   time.Time        // when it ends
	shownIn map[string]int   // the last term in which each name failed

	suspects map[string]suspect
}

// A suspect is a name that was being cut when another shook hands. It has not worked since.
type suspect struct {
	spoilt int // how often its cut was followed by that other's, which lasted
	last   time.Time
}

// A trust is what speaks for a name that has failed.
type trust int

const (
	suspected trust = iota
	untried
	proven
)

// noteCut follows a failure that a penalty could explain. Only one that a banned name could explain opens a spot's terms.
func (s *Scheduler) noteCut(t *Trial, opens bool, now time.Time) {
	st, name := s.standing(t.Way), t.Way.Front.ServerName()
	sp := s.spots[st.at]
	if sp != nil {
		sp.turn(now)
	}
	if !st.at.IsValid() || !opens && (sp == nil || len(sp.names) == 0) {
		return
	}
	if sp == nil {
		if s.spots == nil || len(s.spots) >= maxRemembered {
			s.spots = map[netip.Addr]*spot{}
		}
		sp = &spot{suspects: map[string]suspect{}}
		s.spots[st.at] = sp
	}
	switch trust := sp.trustIn(name, slices.Contains(s.Worked, st.hash)); {
	case len(sp.names) == 0:
		sp.open(name, trust, t.began)
	case !slices.Contains(sp.names, name):
		sp.join(name, trust, now)
	}
	sp.turn(now)
	sp.shownIn[name] = sp.term
	if sp.term > 0 && name != sp.names[0] {
		sp.until = now.Add(sp.length())
	}
}

func (sp *spot) trustIn(name string, hasWorked bool) trust {
	switch _, isSuspect := sp.suspects[name]; {
	case isSuspect:
		return suspected
	case hasWorked:
		return proven
	}
	return untried
}

// open takes the first name to fail. One that has worked may just have been banned, so it has its advantage before the terms, and none in them.
func (sp *spot) open(name string, t trust, began time.Time) {
	*sp = spot{
		names: []string{name}, opener: name, trust: map[string]trust{name: min(t, untried)},
		until: began.Add(passingCut), shownIn: map[string]int{}, suspects: sp.suspects,
	}
	if t == proven {
		sp.until = began.Add(passingCutIfProven)
	}
}

// join takes a further name. It gets the present term, if more speaks for it than for the one that has that.
func (sp *spot) join(name string, t trust, now time.Time) {
	sp.trust[name] = t
	if sp.term > 0 && t > sp.trust[sp.names[0]] {
		sp.names, sp.until = slices.Insert(sp.names, 0, name), now.Add(sp.length())
		return
	}
	sp.names = append(sp.names, name)
}

func (sp *spot) length() time.Duration { return terms[(sp.term-1)/len(sp.names)%len(terms)] }

// turn begins the next term, if that is due. One name needs none.
func (sp *spot) turn(now time.Time) {
	switch {
	case now.Sub(sp.until) > FailuresLast:
		sp.names = nil
	case len(sp.names) > 1 && !now.Before(sp.until):
		sp.names, sp.term = append(sp.names[1:], sp.names[0]), sp.term+1
		if sp.term == 1 {
			slices.SortStableFunc(sp.names, func(a, b string) int { return cmp.Compare(sp.trust[b], sp.trust[a]) })
		}
		sp.until = now.Add(sp.length())
		for name := range sp.shownIn { // They have only just been shown, if this is the first.
			sp.shownIn[name] = max(sp.shownIn[name], 1)
		}
	}
}

// noteHandshake ends the terms at a trial's address.
func (s *Scheduler) noteHandshake(t *Trial, now time.Time) {
	sp, name := s.spots[t.at], t.Way.Front.ServerName()
	if sp == nil {
		return
	}
	for _, other := range sp.names {
		held := sp.suspects[other]
		if other == sp.opener && sp.term > 0 && slices.Contains(sp.names, name) { // A full front cuts some handshakes of every name.
			held = suspect{held.spoilt + 1, now}
		}
		sp.suspects[other] = held
	}
	delete(sp.suspects, name)
	sp.names = nil
}

// rests reports whether a way's name is not to be shown at its address just now.
func (s *Scheduler) rests(w Way, now time.Time) bool {
	sp, name := s.spots[s.standing(w).at], w.Front.ServerName()
	if sp == nil {
		return false
	}
	sp.turn(now)
	if len(sp.names) == 0 { // Once may have been a fault that passed.
		return sp.suspects[name].spoilt > 1 && now.Sub(sp.suspects[name].last) < spoilerRests
	}
	if sp.term == 0 {
		return false
	}
	left := sp.until.Sub(now)
	return left > lastTries && left < sp.length()/2 || name != sp.names[0] && sp.shownIn[name] == sp.term
}

// repeats reports whether a way that has failed is tried again while its dial waits for others:
// in a term, and before those if it has worked. A public resolver that is blocked holds a dial for many seconds.
func (s *Scheduler) repeats(w Way, now time.Time) bool {
	st := s.standing(w)
	sp := s.spots[st.at]
	switch {
	case sp == nil || len(sp.names) == 0:
		return false
	case sp.term == 0:
		return now.Before(sp.until) && sp.trustIn(w.Front.ServerName(), slices.Contains(s.Worked, st.hash)) == proven
	}
	return len(sp.names) > 1
}
