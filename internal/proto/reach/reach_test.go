package reach

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

var start = time.UnixMilli(1_800_000_000_000)

// after plays a history: "-1" leaves a relay on carrier 1, and
// "+2" has carrier 2 work.
func after(history string) (l Log) {
	for step := range strings.FieldsSeq(history) {
		if carrier := step[1] - '0'; step[0] == '-' {
			l = l.Left(carrier, false, start)
		} else {
			l, _ = l.Worked(carrier, 1, start)
		}
	}
	return l
}

func TestAvoid(t *testing.T) {
	for history, want := range map[string][]uint8{
		"-1":             {1},
		"-1 +2":          {1},
		"-1 +1":          nil,
		"-1 +2 -2":       {1, 2, 6}, // only 2 is known to work
		"-1 -2":          {2, 6, 1}, // 1 worked until now, and 2 never has
		"-1 +2 -2 -2":    {2, 6, 1},
		"-1 +2 -2 -2 -1": {1, 2, 6},
		"-6":             {6, 2},
		"-6 -1 -2":       {2, 6, 1}, // the failures of a look add up
		"-2 +6":          nil,
		"-6 +2":          {6, 2},    // holes may be what fails
		"-4":             {4, 5, 3}, // the port that was lost is left out first
		"-5":             {5, 4, 3},
	} {
		l := after(history)
		if got := l.Avoid(start); !slices.Equal(got, want) {
			t.Errorf("after %q it avoids %v, want %v", history, got, want)
		}
		if l.Avoid(start.Add(memory+time.Second)) != nil {
			t.Errorf("%q counts for ever", history)
		}
	}
}

func TestMovesSlowDown(t *testing.T) {
	for history, want := range map[string]time.Duration{
		"-1 -2":                   0,
		"-1 -2 -1":                40 * time.Second,
		"-1 -2 -1 -2":             4 * time.Minute,
		"-1 -2 -1 +3":             0,
		strings.Repeat("-1 ", 99): longestWait,
	} {
		l := after(history)
		if got := l.Wait(false, start); got != want {
			t.Errorf("after %q it waits %v, want %v", history, got, want)
		}
		if l.Wait(false, start.AddDate(-1, 0, 0)) != 0 {
			t.Errorf("%q holds up a move after the clock is put back", history)
		}
	}
}

func TestALogSurvivesItsWallet(t *testing.T) {
	l, back := after(strings.Repeat("-1 -2 +3 ", 20)), Log{}
	if err := wire.Unmarshal(wire.Marshal(&l), &back); err != nil || !slices.Equal(back.Avoid(start), l.Avoid(start)) {
		t.Fatal(back, err)
	}
}

// Every new relay works for a few kilobytes, which must not earn another move.
func TestAFrozenLineCostsFewRelays(t *testing.T) {
	var l Log
	relays := 1
	for now := start; now.Sub(start) < 2*time.Hour; now = now.Add(2 * time.Second) {
		carrier := uint8(1 + relays%2)
		l, _ = l.Worked(carrier, 7000, now)
		if l.Wait(true, now) == 0 {
			l, relays = l.Left(carrier, true, now), relays+1
		}
	}
	if relays != 3 {
		t.Errorf("two hours took %d relays, want 3", relays)
	}
}

func TestSilenceOnAFrozenLineEarnsNoThirdMove(t *testing.T) {
	l := after("-2").Left(1, true, start)
	if l.Wait(false, start.Add(10*time.Minute)) == 0 {
		t.Error("it would take a fourth relay within ten minutes")
	}
}

func TestALineThatSeemsStrictTriesAnotherCarrierNowAndThen(t *testing.T) {
	var log Log
	now := time.Unix(1e9, 0)
	for i, left := range []uint8{TLS, TLS, TLS, 1, TLS, Web} {
		if got, want := !log.MayBeStrict(Home{Way: left}, Line{}, now), i == 2 || i == 3; got != want {
			t.Errorf("at move %d: %v", i+1, got)
		}
		log = log.Left(left, false, now)
	}
}

// wasted counts the useless relays that a client buys once it leaves from. The border is asked about each.
func wasted(log Log, from Home, border func(carrier uint8, nth int) (passes, filtered bool)) (int, Log) {
	return wastedOn(Line{}, log, from, border)
}

func wastedOn(line Line, log Log, from Home, border func(carrier uint8, nth int) (passes, filtered bool)) (int, Log) {
	for n := range maxFailures {
		carrier := uint8(TCP)
		if log.MayBeStrict(from, line, start) {
			carrier = TLS
		}
		if from.Way != 0 {
			log = log.Left(from.Way, false, start)
		}
		passes, filtered := border(carrier, n)
		if passes {
			log, _ = log.Worked(carrier, 1, start)
			return n, log
		}
		from.Way, from.Filtered = carrier, filtered
	}
	return maxFailures, log
}

var firstHomes = []Home{{Newcomer: true}, {Way: TLS}, {Way: TLS, Filtered: true}}

func TestALineThatBlocksTLSCostsOneUselessRelayAtMost(t *testing.T) {
	border := func(carrier uint8, _ int) (bool, bool) { return carrier != TLS, true }
	for _, from := range firstHomes {
		first, log := wasted(Log{}, from, border)
		if later, _ := wasted(log, Home{Way: TCP}, border); first+later > 1 {
			t.Errorf("from %+v it paid for %d useless relays, and %d at the next block", from, first, later)
		}
	}
}

// Bug 4252. No relay is dialled without TLS, so the lesson costs a move.
func TestALineThatBeginsToStopTLSCostsOneMove(t *testing.T) {
	border := func(carrier uint8, _ int) (bool, bool) { return carrier != TLS, true }
	first, log := wasted(Log{}, Home{Way: TLS, Filtered: true}, border)
	if later, _ := wasted(log, Home{Way: TCP}, border); first+later > 0 {
		t.Errorf("it paid for %d useless relays, and %d at the next block", first, later)
	}
}

func TestAStrictLineThatFiltersItsBlockedRelaysCostsOneUselessRelayOnce(t *testing.T) {
	border := func(carrier uint8, _ int) (bool, bool) { return carrier == TLS, true }
	first, log := wasted(Log{}, Home{Way: TLS, Filtered: true}, border)
	if later, _ := wasted(log, Home{Way: TLS, Filtered: true}, border); first > 1 || later > 0 {
		t.Errorf("it paid for %d useless relays, and %d at the next block", first, later)
	}
}

func TestALineThatShutsPort443AndPassesSTUNCostsOneUselessRelayAtMost(t *testing.T) {
	for _, from := range firstHomes {
		if n, _ := wastedOn(Line{STUN: Answered}, Log{}, from, func(carrier uint8, _ int) (bool, bool) { return carrier != TLS, false }); n > 1 {
			t.Errorf("from %+v it paid for %d useless relays", from, n)
		}
	}
}

func TestWish(t *testing.T) {
	open := Line{STUN: Steady}
	for name, c := range map[string]struct {
		history string
		from    Home
		line    Line
		want    []uint8
	}{
		"a newcomer":                     {"", Home{Newcomer: true}, open, []uint8{StrictLine}},
		"one who hears no STUN":          {"", Home{Newcomer: true}, Line{STUN: Silent}, []uint8{UDP, Punched, StrictLine, NoPunch}},
		"a relay behind NAT is lost":     {"", Home{Way: Punched}, open, []uint8{Punched, UDP, StrictLine}},
		"and then one on udp":            {"-6", Home{Way: UDP}, open, []uint8{UDP, Punched, StrictLine, NoPunch}},
		"tcp is lost, and STUN silent":   {"", Home{Way: TCP}, Line{STUN: Silent}, []uint8{UDP, Punched, TCP, StrictLine, NoPunch}},
		"twice, so udp is worth a try":   {"-1", Home{Way: TCP}, Line{STUN: Silent}, []uint8{TCP, UDP, Punched, StrictLine, NoPunch}},
		"a new relay on tls is filtered": {"-4", Home{Way: TLS, Filtered: true}, open, []uint8{TLS, TLSElsewhere, Web}},
		"one that worked is filtered":    {"-2 +4", Home{Way: TLS, Filtered: true}, open, []uint8{TLS, TLSElsewhere, Web, UDP, Punched}},
		"no room is left for the least":  {"-1 -1 -4 -6", Home{Way: TCP}, Line{Frozen: true, Family: NoIPv6}, []uint8{UDP, TCP, TLS, TLSElsewhere, Web, NoIPv6, StrictLine, NoPunch}},
	} {
		if got := after(c.history).Wish(c.from, c.line, start); !slices.Equal(got, c.want) {
			t.Errorf("%s: it avoids %v, want %v", name, got, c.want)
		}
	}
}

func TestABlockedAddressCostsAStrictLineNoOtherRelay(t *testing.T) {
	for _, from := range firstHomes {
		for blocked := range 2 {
			want := blocked
			if from.Filtered { // Limit 1892: it first tries another look.
				want = 1
			}
			if n, _ := wasted(Log{}, from, func(carrier uint8, nth int) (bool, bool) { return carrier == TLS && nth >= blocked, false }); n != want {
				t.Errorf("from %+v, %d blocked relays cost %d", from, blocked, n)
			}
		}
	}
}

// Limit 1892. Until the second relay, each looks like the border of one of the two tests above.
func TestABorderThatLooksLikeTheOtherKindCostsOneMoreRelay(t *testing.T) {
	for name, border := range map[string]func(uint8, int) (bool, bool){
		"no relay on tls answers":      func(carrier uint8, _ int) (bool, bool) { return carrier != TLS, false },
		"a strict one filters a relay": func(carrier uint8, nth int) (bool, bool) { return carrier == TLS && nth > 0, true },
	} {
		for _, from := range firstHomes {
			if n, _ := wasted(Log{}, from, border); n > 2 {
				t.Errorf("%s: from %+v it paid for %d useless relays", name, from, n)
			}
		}
	}
}

func TestANewcomerTriesBothOtherCarriersWithinItsFreeMoves(t *testing.T) {
	var log Log
	now := time.Unix(1e9, 0)
	for i, left := range [freeMoves]uint8{TLS, Web, 1} {
		if strict := log.MayBeStrict(Home{Way: left, Newcomer: true}, Line{}, now); strict != (i == 0) {
			t.Errorf("at move %d, strict is %v", i+1, strict)
		}
		log = log.Left(left, false, now)
	}
}

func TestALineThatBlocksTLSIsRemembered(t *testing.T) {
	now := time.Unix(1e9, 0)
	once := Log{}.Left(TLS, false, now)
	if log, _ := once.Worked(1, 1, now); !log.MayBeStrict(Home{}, Line{}, now) {
		t.Error("one blocked address made the line open")
	}
	log, _ := once.Left(TLS, false, now).Left(TLS, false, now).Worked(1, 1, now)
	if log.MayBeStrict(Home{}, Line{}, now) {
		t.Error("it would pay for three more relays on tls")
	}
	if !log.Left(1, false, now).MayBeStrict(Home{}, Line{}, now) {
		t.Error("on a strict line, it would go on paying for other relays")
	}
}

func TestALineThatBlocksPunchedRelaysAsksForAnOpenPort(t *testing.T) {
	var log Log
	now := time.Unix(1e9, 0)
	for i, left := range []uint8{Punched, Punched, TLS, TLS, Punched} {
		if got, want := log.PunchingKeepsFailing(now), i == 2 || i == 3; got != want {
			t.Errorf("after %d moves: %v", i, got)
		}
		log = log.Left(left, false, now)
	}
	if log, _ = log.Worked(Punched, 1, now); log.PunchingKeepsFailing(now) {
		t.Error("it still asks after one has worked")
	}
}

func TestAWalletRemembersThatAMoveFledTLS(t *testing.T) {
	stopped := Home{Way: TLS, Filtered: true}
	for _, froze := range []bool{false, true} {
		kept := Log{}.Moved(stopped, froze, start)
		var read Log
		if err := wire.Unmarshal(wire.Marshal(&kept), &read); err != nil || !slices.Equal(read.failures, kept.failures) {
			t.Fatalf("it kept %+v, and read %+v: %v", kept, read, err)
		}
		if !read.SoldTLSAgain(stopped, start.Add(time.Minute)) {
			t.Error("it has forgotten")
		}
		if served, _ := read.Worked(TLS, ThawBytes+1, start); served.SoldTLSAgain(stopped, start) {
			t.Error("it rules TLS out, though TLS has worked since")
		}
	}
}

// Bugs 4424 and 5092.
func TestALookIsRuledOutOnlyWhileTheLineShowsItsLoss(t *testing.T) {
	stopped := Home{Way: TLS, Filtered: true}
	fled := Log{}.Moved(stopped, false, start)
	for name, c := range map[string]struct {
		log  Log
		from Home
		line Line
		want []uint8
	}{
		"a relay over UDP is silent":       {Log{}, Home{Way: UDP}, Line{STUN: Steady}, nil},
		"and so is STUN":                   {Log{}, Home{Way: UDP}, Line{STUN: Silent}, []uint8{NoUDP}},
		"and doubt is over":                {Log{}, Home{Way: UDP, Overdue: true}, Line{STUN: Silent}, nil},
		"the machine cannot send UDP":      {Log{}, Home{Way: TCP, Overdue: true}, Line{NoUDP: true}, []uint8{NoUDP}},
		"TLS to one relay is stopped":      {Log{}, stopped, Line{}, nil},
		"and to the next":                  {fled, stopped, Line{}, []uint8{NoTLS}},
		"and doubt about that one is over": {fled, Home{Way: TLS, Filtered: true, Overdue: true}, Line{}, nil},
		"and so is its plain way":          {fled, Home{Way: TLS, Filtered: true, PlainFailed: true}, Line{}, nil},
	} {
		got := slices.DeleteFunc(c.log.Wish(c.from, c.line, start), func(way uint8) bool { return way != NoUDP && way != NoTLS })
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it rules out %v, want %v", name, got, c.want)
		}
	}
}
