package seating

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/testbed/tier"
)

// What a blindWave takes each step of an ask to last. The client's own tests measure them.
const (
	blockEvery  = 200 * time.Millisecond
	fullRound   = 6 * time.Second        // from a relay's first silence until the ledger has the move
	toAsk       = 600 * time.Millisecond // from that silence until the council is asked
	toDoubt     = 2 * time.Second        // and until the ledger could know that
	toFirstByte = 700 * time.Millisecond // from the block that gives a relay
	unevenness  = 600 * time.Millisecond // is added to each round, at most
)

// A blindWave blocks relays at random, the reserve's too, and plays the asks of those who are cut off against the real seating.
type blindWave struct {
	relays        int
	known, others float64       // the shares of relays that are blocked: of those in service, and then of all
	dead          float64       // the share that die
	online        float64       // the share of people
	spread        time.Duration // over which their first moves reach the ledger
	late          int           // people who open the app over 25 s, half a minute later

	untried bool // seating keeps no trials
	// longer is added to each round, by the relay's carrier. If it is set, half of the relays are on each of two, and movers avoid those that they leave.
	longer map[Carrier]time.Duration
	// clockStep is how seldom members report the time, by which the ledger's moves.
	clockStep time.Duration
}

// An outcome is what became of one group of people.
type outcome struct {
	waits  []float64       // in seconds; infinite for someone who ran out of spare vouchers
	moves  [4]int          // people, by the vouchers that they needed
	relays map[[2]Key]bool // that they were sent to, by seed
}

func (o *outcome) percentile(p int) float64 {
	slices.Sort(o.waits)
	return o.waits[len(o.waits)*p/100]
}

func (o *outcome) share(moves int) float64 { return float64(o.moves[moves]) / float64(len(o.waits)) }

func (o *outcome) String() string {
	if len(o.waits) == 0 {
		return "nobody"
	}
	return fmt.Sprintf("p50 %.1f s, p99 %.1f s; %.1f%% pay twice, %.2f%% need a third; shown %d relays", o.percentile(50), o.percentile(99), 100*o.share(2), 100*o.share(3), len(o.relays))
}

type blindRun struct {
	blindWave
	*network
	run     Key
	random  *rand.Rand
	blocked map[Key]bool
	cutOff  map[HomeID]int
	due     map[int][]func() // by block
	block   int
}

type asker struct {
	who   Key
	began int // in this block
	moves int
	avoid []Carrier
	group *outcome
}

func (w *blindRun) after(d time.Duration, do func()) {
	at := w.block + 1 + int(d/blockEvery)
	w.due[at] = append(w.due[at], do)
}

func (w *blindRun) upTo(d time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(d)))
}

// try has someone dial their home's relay.
func (w *blindRun) try(a *asker, heldUp time.Duration) {
	home := w.homeOf(a.who)
	r, ok := w.relayOf(home)
	if ok && !w.blocked[r.Key] {
		w.end(a, (time.Duration(w.block-a.began)*blockEvery + toFirstByte).Seconds())
		return
	}
	w.after(toDoubt, func() {
		if w.cutOff[home]++; w.cutOff[home] >= w.ToDoubt(home) {
			w.Doubt(home, 1, 1)
		}
	})
	if w.longer != nil {
		a.avoid, heldUp = append([]Carrier{r.Carrier}, without(a.avoid, r.Carrier)...), heldUp+w.longer[r.Carrier]
	}
	w.after(toAsk-blockEvery, func() {
		w.after(fullRound-toAsk-blockEvery+heldUp+w.upTo(unevenness), func() { w.move(a) })
	})
}

func (w *blindRun) move(a *asker) {
	a.moves++
	if a.moves > 2 {
		w.end(a, math.Inf(1))
		return
	}
	w.identities++
	w.offer(a, key('i', w.identities))
}

func (w *blindRun) offer(a *asker, voucher Key) {
	home, hint := w.Redeem(Redemption{Identity: voucher, From: a.who, Avoid: a.avoid})
	if home == 0 {
		w.after(hint-blockEvery, func() { w.offer(a, voucher) })
		return
	}
	r, _ := w.relayOf(home)
	a.who, a.group.relays[[2]Key{w.run, r.Key}] = voucher, true
	w.try(a, 0)
}

func (w *blindRun) end(a *asker, wait float64) {
	a.group.waits = append(a.group.waits, wait)
	a.group.moves[a.moves]++
}

// over pools the outcomes of so many seeds.
func (b blindWave) over(t testing.TB, seeds int) (online, late *outcome) {
	online, late = &outcome{relays: map[[2]Key]bool{}}, &outcome{relays: map[[2]Key]bool{}}
	for seed := range seeds {
		b.play(t, uint64(seed), online, late)
	}
	t.Logf("%+v\nonline: %v\nlate: %v", b, online, late)
	return online, late
}

func (b blindWave) play(t testing.TB, seed uint64, online, late *outcome) {
	carrier := func(int) Carrier { return 0 }
	if b.longer != nil {
		carrier = evenly
	}
	w := &blindRun{blindWave: b, network: foundOn(t, b.relays, 50*b.relays, carrier), random: rand.New(rand.NewPCG(seed, 1)), blocked: map[Key]bool{}, cutOff: map[HomeID]int{}, due: map[int][]func(){}}
	w.blocks, w.run = int(seed)<<20, key('w', int(seed))
	w.pass(time.Minute)
	dead := map[Key]bool{}
	for _, r := range slices.Collect(w.Relays()) {
		w.blocked[r.Key] = r.Users > 0 && w.random.Float64() < b.known || w.random.Float64() < b.others
		dead[r.Key] = w.random.Float64() < b.dead
		if dead[r.Key] {
			w.after(fullRound-2*blockEvery, func() { w.must(w.Gone(r.Key, r.Portal, true)) })
		}
	}
	asked := 0
	for i := range w.identities {
		a := &asker{who: key('i', i), group: online}
		r, _ := w.relayOf(w.homeOf(a.who))
		switch isOnline := w.random.Float64() < b.online; {
		case isOnline && dead[r.Key]:
			w.after(fullRound, func() {
				successor, _ := w.relayOf(w.homeOf(a.who))
				w.Used(w.homeOf(a.who), successor.Key)
				w.try(a, 0)
			})
		case isOnline && w.blocked[r.Key]:
			w.try(a, w.upTo(cmp.Or(b.spread, 1)))
		case w.blocked[r.Key] && asked < b.late:
			asked++
			w.after(30*time.Second+w.upTo(25*time.Second), func() {
				a.group, a.began = late, w.block
				w.try(a, 0)
			})
		}
	}
	for len(w.due) > 0 {
		w.block++
		if step := cmp.Or(b.clockStep, blockEvery); (w.block+int(seed))%int(step/blockEvery) == 0 {
			w.pass(step)
		}
		if b.untried {
			w.lanes[ladder.Movers].trials = nil
		}
		due := w.due[w.block]
		delete(w.due, w.block)
		w.random.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		for _, do := range due {
			do()
		}
	}
	w.must(w.audit())
}

// longest returns the greatest wait of someone who takes two rounds, in seconds.
func (b blindWave) longest(first, second time.Duration) float64 {
	return (b.spread + first + second + 2*unevenness + toFirstByte).Seconds()
}

// These are shaped like blind-wave.toml, and a quarter of surge.toml.
var (
	quarterBlocked = blindWave{relays: 800, known: 0.1, others: 0.25, online: 0.15, spread: time.Second, late: 1200}
	surge          = blindWave{relays: 10_000, known: 0.155, others: 0.08, dead: 0.1, online: 0.2, spread: 3 * time.Second, late: 5000}
)

func TestHardlyAnyoneIsSentToTwoBlockedRelays(t *testing.T) {
	seeds := tier.Pick(8, 100)
	online, late := quarterBlocked.over(t, seeds)
	if online.percentile(99) > quarterBlocked.longest(fullRound, fullRound) || late.percentile(99) > (blindWave{}).longest(fullRound, fullRound) {
		t.Error("over one in a hundred waits too long")
	}
	plain := quarterBlocked
	plain.untried = true
	without, _ := plain.over(t, seeds)
	if online.share(3) > without.share(3)/3 || len(online.relays) > len(without.relays) {
		t.Error("trials save too few third vouchers, or show more relays")
	}
}

func TestASurgeTakesTwoRoundsAtMost(t *testing.T) {
	tier.Slow(t)
	online, late := surge.over(t, 2)
	if online.percentile(99) > surge.longest(fullRound, fullRound) || online.share(3)+late.share(3) > 0.001 {
		t.Error("over one in a hundred waits too long, or one in a thousand needs a third voucher")
	}
}

// Movers change carriers, and a round is longer on one of them. So those who leave first find the other's trials unfinished.
func TestHardlyAnyoneNeedsAThirdVoucherHoweverLongRoundsTake(t *testing.T) {
	const ms = time.Millisecond
	for _, longer := range [][2]time.Duration{{0, 400 * ms}, {400 * ms, 1200 * ms}, {1000 * ms, 1800 * ms}} {
		b := quarterBlocked
		b.late, b.longer, b.clockStep = 0, map[Carrier]time.Duration{reach.TCP: longer[0], reach.UDP: longer[1]}, 4*time.Second
		if online, _ := b.over(t, tier.Pick(5, 100)); online.share(3) > 0.005 {
			t.Error("too many need a third voucher")
		}
	}
}
