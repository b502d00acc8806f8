package reach

import (
	"slices"
	"time"
)

// A Home is what a client has seen of the one that it is leaving. Its zero value shows nothing.
type Home struct {
	Way      uint8
	Newcomer bool // no relay has ever carried anything for the client
	// Filtered says that its address took connections, and no handshake got through. A border that goes by
	// the look has to see the first bytes, while one that goes by the address need not let it connect.
	Filtered bool
	// PlainFailed says that its way without TLS has failed too, so that TLS is not what the border goes by.
	PlainFailed bool
	// Overdue says that it has been failing for as long as doubt may last. A border can feign the loss of a look, so the client then rules none out for that.
	Overdue bool
}

// A Line is what a client knows of its own, apart from what relays have shown.
type Line struct {
	NoUDP  bool // the machine cannot send any
	Frozen bool // its line freezes, where udp carries the least
	STUN   STUN
	Family uint8 // NoIPv6, UnprovedIPv6, or 0 if either family will do
	// Homeless says that the council has long had no home for the client's wish. It then rules out only what the line has shown that it cannot use.
	Homeless bool
}

// STUN is what came of asking the STUN servers.
type STUN int

const (
	Unknown  STUN = iota // they were not asked, or too few answered to go by
	Silent               // none answered
	Answered             // enough did
	Steady               // they saw one port, so the client can punch
)

// MaxAvoid is the longest that a wish may be.
const MaxAvoid = 8

// Wish returns what to ask the council to avoid, on leaving a home that is not yet in the log.
func (l Log) Wish(from Home, line Line, now time.Time) (avoid []uint8) {
	after := l
	if from.Way != 0 {
		after = l.Left(from.Way, false, now)
	}
	var needs []uint8
	if line.Family != 0 {
		needs = append(needs, line.Family)
	}
	if l.MayBeStrict(from, line, now) {
		needs = append(needs, StrictLine)
	}
	if line.STUN != Steady || after.PunchingKeepsFailing(now) && !line.Homeless {
		needs = append(needs, NoPunch)
	}
	if line.NoUDP && line.STUN < Answered || lookOf(from.Way) == UDP && (line.Frozen || line.STUN == Silent && !from.Overdue) {
		needs = append(needs, NoUDP)
	}
	if l.SoldTLSAgain(from, now) && !from.Overdue {
		needs = append(needs, NoTLS)
	}

	if line.STUN == Silent { // That counts as one failure, and no more, since a border may drop STUN alone.
		after.failures = append(after.current(now), failure{way: UDP, at: now, ended: true})
	}
	if line.NoUDP || line.Frozen {
		avoid = append(avoid, UDP)
	}
	if from.stopsTLS() { // That has been seen, and the log's are guesses.
		avoid = with(with(avoid, from.Way), waysOf(TLS)...)
	}
	avoid = with(avoid, after.Avoid(now)...)
	return append(avoid[:min(len(avoid), MaxAvoid-len(needs))], needs...)
}

// with appends the ways that are not there yet.
func with(list []uint8, ways ...uint8) []uint8 {
	for _, way := range ways {
		if !slices.Contains(list, way) {
			list = append(list, way)
		}
	}
	return list
}

// Avoid lists the ways of every look that has failed, the worst look first: the one with the most failures since it last worked.
// Within a look the worst way is first, since the council may be unable to leave out all. The first failure of the current
// streak counts for half, because its way is the last that worked, and blocked addresses are far commoner than newly blocked looks.
func (l Log) Avoid(now time.Time) (ways []uint8) {
	var looks []uint8
	ofLook, ofWay := map[uint8]int{}, map[uint8]int{} // failures, counted in halves
	inStreak := false
	for _, f := range l.current(now) {
		halves := 2
		if !f.ended && !inStreak {
			halves, inStreak = 1, true
		}
		looks = with(looks, lookOf(f.way))
		ofLook[lookOf(f.way)] += halves
		ofWay[f.way] += halves
	}
	for _, look := range worstFirst(looks, ofLook) {
		ways = append(ways, worstFirst(waysOf(look), ofWay)...)
	}
	return ways
}

func worstFirst(list []uint8, failures map[uint8]int) []uint8 {
	slices.SortStableFunc(list, func(a, b uint8) int { return failures[b] - failures[a] })
	return list
}

func (h Home) stopsTLS() bool { return h.Filtered && lookOf(h.Way) == TLS }

// needsOpenLine reports whether a client that says StrictLine is kept off such homes.
func (h Home) needsOpenLine() bool { return h.Way == TCP || h.Way == UDP }

// MayBeStrict reports whether to say StrictLine in the next move. A client cannot test its line without marking
// itself, so it says so until its own relays have shown that the line blocks those that speak TLS. That takes two in
// a row that never worked, or one if the line passes more than TLS. Any that is filtered earns a try of another look, unless
// such a try has failed before on a line that may pass nothing else.
func (l Log) MayBeStrict(from Home, line Line, now time.Time) bool {
	moves := l.streak(now)
	useless := len(moves) // This home is among them. The first of a streak is not, unless it was a newcomer's.
	if from.Newcomer {
		useless++
	}
	switch {
	case useless > 0 && lookOf(from.Way) == TLS && (from.Filtered || line.STUN >= Answered):
		return false
	case from.stopsTLS() && (line.STUN >= Answered || !slices.ContainsFunc(l.current(now), failure.notTLS)):
		return false
	case len(moves) == 0: // If this move fails, the client may be on another line.
		outlived := l.tlsOutlived(now)
		return outlived == 0 || outlived == 1 && !from.needsOpenLine()
	case useless == 2 && from.needsOpenLine():
		return true
	case useless == 2 && from.Newcomer:
		return moves[0].notTLS()
	}
	return !l.tlsKeepsFailing(now)
}

func (f failure) notTLS() bool { return lookOf(f.way) != TLS }

// tlsKeepsFailing reports whether the last two moves left relays that speak TLS, and nothing has worked since.
func (l Log) tlsKeepsFailing(now time.Time) bool {
	moves := l.streak(now)
	return len(moves) >= 2 && !slices.ContainsFunc(moves[len(moves)-2:], failure.notTLS)
}

// tlsOutlived counts such relays that have failed since one worked, and after which another way has worked.
func (l Log) tlsOutlived(now time.Time) int {
	return len(slices.DeleteFunc(l.current(now), func(f failure) bool { return f.notTLS() || !f.ended }))
}

// PunchingKeepsFailing reports whether two relays over UDP have failed since one behind NAT worked, and no look has done worse.
// The client should then say NoPunch, whatever its NAT seems to allow: to avoid them is not enough while open ports are scarce.
func (l Log) PunchingKeepsFailing(now time.Time) bool {
	overUDP := slices.DeleteFunc(l.current(now), func(f failure) bool { return lookOf(f.way) != UDP })
	return len(overUDP) >= 2 && lookOf(l.Avoid(now)[0]) == UDP
}
