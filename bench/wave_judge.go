package main

import (
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// Every answer is opened and checked as it comes. People of one home are told the same, so
// the signatures in each different answer are left until after the wave, and then verified once.

// A tally is what a band has seen. A count that begins with a word in capitals fails the run.
type tally struct {
	counts  map[string]int
	answers int
	claims  map[claim]func() string // says what is wrong with each, if anything
}

type claim struct {
	about uint64 // a home or a member
	body  uint64 // a hash
}

var bodySeed = maphash.MakeSeed()

func newTally() tally { return tally{counts: map[string]int{}, claims: map[claim]func() string{}} }

func (b *band) noteStanding(c *person, s *message.Standing, body []byte) {
	b.answers++
	mayHaveLeft := c.stage >= moving
	if s.Left && !mayHaveLeft {
		b.counts["WRONG: told that it has left"]++
	}
	if !b.dead[c.relay] && !s.Left && (s.Relay != c.relay || s.Prospect != message.Seated) {
		b.counts[fmt.Sprint("WRONG: a live relay's home is ", s.Prospect)]++
	}
	home := b.genesis.Homes[c.identity]
	key := claim{home, maphash.Bytes(bodySeed, body)}
	if b.claims[key] != nil {
		return
	}
	b.claims[key] = func() string {
		if s.Fact != nil && !b.isTrue(s.Fact, s.Relay) {
			return "a false fact"
		}
		if len(s.Record) > 0 {
			return b.wrongRecords(state.Home(b.genesis.Secret, home), s.Record)
		}
		return ""
	}
}

func (w *wave) isTrue(f *fact.Signed, relay record.Key) bool {
	portal, _ := w.network.Roster().Portal(f.Portal)
	_, err := f.Verify(w.network, relay, portal.Operator)
	return err == nil && !(w.dead[relay] && f.Claim.State == fact.Serving)
}

func (b *band) noteDecision(c *person, member int, d *message.Decision, body []byte) {
	b.answers++
	if d.Home.ID == b.genesis.Homes[c.identity] || c.home != 0 && d.Home.ID != c.home {
		b.counts["WRONG: the same home, or two"]++
	}
	key := claim{uint64(member), maphash.Bytes(bodySeed, body)}
	if b.claims[key] != nil {
		return
	}
	b.claims[key] = func() string {
		if d.Home != state.Home(b.genesis.Secret, d.Home.ID) {
			return "a false secret of a home"
		}
		statement := d.Home.Name().Statement(b.network.ID())
		if len(d.Part) != len(bls.Signature{}) || d.Sharing.Key() != b.councilKey || !d.Sharing.Verify(statement, bls.Partial{Member: uint16(member + 1), Value: bls.Signature(d.Part)}) {
			return "a false part of a key"
		}
		return b.wrongRecords(d.Home, d.Records...)
	}
}

func (w *wave) wrongRecords(home record.Home, records ...[]byte) string {
	for _, raw := range records {
		entry, err := record.VerifyRegistration(w.network, raw)
		if err != nil || entry.Grant().Home != home.Name() || w.dead[entry.Grant().Relay] {
			return "a registration that is of no use"
		}
	}
	return ""
}

// judge prints what came of the wave, and reports whether it passed.
func (w *wave) judge(people []*person, bands []*band, used time.Duration) bool {
	all, lag := newTally(), time.Duration(0)
	for _, b := range bands {
		b.mu.Lock() // for good, so that nothing more is heard
		maps.Copy(all.claims, b.claims)
		all.answers, lag = all.answers+b.answers, max(lag, b.lag)
		for what, n := range b.counts {
			all.counts[what] += n
		}
	}
	claims := slices.Collect(maps.Values(all.claims))
	for _, wrong := range inParallel(len(claims), func(i int) string { return claims[i]() }) {
		if wrong != "" {
			all.counts["WRONG: "+wrong]++
		}
	}

	const span = 5 * time.Second
	waits, rates, homes := map[string][]time.Duration{}, make([]int, w.lasts()/span+2), map[uint64]bool{}
	var last time.Duration
	for _, c := range people {
		if c.stage != served {
			all.counts[fmt.Sprint("UNANSWERED in crowd ", c.crowd+1)]++
			continue
		}
		kind, at := "successor", c.reached
		if c.home != 0 {
			kind, homes[c.home] = "moved", true
			step := fmt.Sprintf("crowd %d, the move alone", c.crowd+1)
			waits[step] = append(waits[step], at[served]-at[moving])
			for _, n := range []int{1, 4, 5} {
				if name := fmt.Sprintf("the move, to part %d", n); n <= len(c.partAt) {
					waits[name] = append(waits[name], c.partAt[n-1]-at[moving])
				}
			}
		}
		kind = fmt.Sprintf("crowd %d, %s", c.crowd+1, kind)
		waits[kind], waits["a first answer"] = append(waits[kind], at[served]), append(waits["a first answer"], at[holding])
		when := c.due.Sub(w.at) + at[served]
		rates[when/span]++
		last = max(last, when)
	}
	for _, kind := range slices.Sorted(maps.Keys(waits)) {
		list := waits[kind]
		slices.Sort(list)
		at := func(percent int) float64 { return list[(len(list)-1)*percent/100].Seconds() }
		fmt.Printf("%-24s %7d; p50 %.2f s, p90 %.2f, p99 %.2f, the last %.2f\n", kind, len(list), at(50), at(90), at(99), at(100))
	}
	for i := range rates {
		rates[i] /= int(span.Seconds())
	}
	fmt.Printf("served a second, in each %v: %v; the last at %.1f s; %d new homes\n", span, rates[:last/span+1], last.Seconds(), len(homes))
	fmt.Printf("checked %d answers, of which %d differ; the generator used %.1f s of processor, and was at most %.2f s late\n", all.answers, len(claims), used.Seconds(), lag.Seconds())
	if lag > maxLag {
		all.counts["LATE: the generator needs more cores"]++
	}
	passed := true
	for _, what := range slices.Sorted(maps.Keys(all.counts)) {
		fmt.Printf("%9d %s\n", all.counts[what], what)
		passed = passed && what[:2] != strings.ToUpper(what[:2])
	}
	return passed
}
