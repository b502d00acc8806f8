package seating

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/testbed/tier"
)

// In a crowd after a blocking wave, with a fifth of the relays just dead and not
// yet reported, people get a working relay without waiting, and none is swamped.
func TestFlashCrowd(t *testing.T) {
	tier.Slow(t)
	for _, c := range []struct {
		name    string
		relays  int
		blocked float64
		lasts   time.Duration // for everyone who is cut off to ask
		maxLoad int
	}{
		{"a twentieth of Varnia", 2000, 0.15, 10 * time.Minute, 350},
		{"the same in one minute", 2000, 0.15, time.Minute, 400},
		{"half of the relays blocked", 2000, 0.5, 10 * time.Minute, 1000},
		{"a quarter of Varnia in one minute", 10_000, 0.15, time.Minute, 400},
	} {
		t.Run(c.name, func(t *testing.T) {
			n := found(t, c.relays, 50*c.relays)
			w := wave{network: n, dead: map[Key]bool{}, blocked: map[Key]bool{}, complaints: map[int][]HomeID{}}
			rng := rand.New(rand.NewPCG(1, 1))
			for r := range n.Relays() {
				w.dead[r.Key] = rng.Float64() < 0.2
				w.blocked[r.Key] = r.Users > 0 && rng.Float64() < c.blocked
			}
			var crowd []Key
			for i := range n.identities {
				if who := key('i', i); !w.works(n.homeOf(who)) {
					crowd = append(crowd, who)
				}
			}
			served, seconds := 0, int(c.lasts/time.Second)
			for i, who := range crowd {
				if i%(len(crowd)/seconds) == 0 {
					w.second()
				}
				if w.ask(who) {
					served++
				}
			}
			var loads []int
			for r := range n.Relays() {
				if r.State == Serving {
					loads = append(loads, r.Users)
				}
			}
			t.Logf("%d of %d served at once; most users on a relay %d; %+v", served, len(crowd), slices.Max(loads), n.Counts())
			if served*100 < len(crowd)*99 || slices.Max(loads) > c.maxLoad {
				t.Fail()
			}
			n.must(n.audit())
		})
	}
}

func TestASuddenCrowdIsSpreadEvenlyOverFewRelays(t *testing.T) {
	const movers = 12_000 // in 6 s
	n, load := found(t, 4000, 200_000), map[HomeID]int{}
	size := n.VouchersPerHome(ladder.Movers)
	for i := range movers {
		if i%500 == 0 {
			n.pass(250 * time.Millisecond)
		}
		_, home := n.redeem(key('i', i))
		if load[home]++; home == 0 || load[home] > 2*size {
			t.Fatalf("home %d has %d movers, and is meant for %d", home, load[home], size)
		}
	}
	if most := movers/(2*size) + n.width(ladder.Movers); len(load) > most {
		t.Errorf("they were shown %d relays, where %d would do", len(load), most)
	}
}

type wave struct {
	*network
	dead, blocked map[Key]bool
	seconds       int
	complaints    map[int][]HomeID // by the second in which the probe ends
}

// second lets one go by. In the tenth, the portals notice all the dead relays.
func (w *wave) second() {
	w.pass(time.Second)
	w.seconds++
	for _, home := range w.complaints[w.seconds] {
		w.probe(home)
	}
	if w.seconds != 10 {
		return
	}
	for _, r := range slices.Collect(w.Relays()) {
		if w.dead[r.Key] {
			w.must(w.Gone(r.Key, r.Portal, false))
		}
	}
}

func (w *wave) works(id HomeID) bool {
	return slices.ContainsFunc(w.seatedKeys(id), func(r Key) bool { return !w.dead[r] && !w.blocked[r] })
}

// probe has the portals report the home's dead relays, successors included.
func (w *wave) probe(id HomeID) {
	for w.Refill(id) {
		if r, _ := w.relayOf(id); !w.dead[r.Key] {
			return
		}
		w.kill(id)
	}
}

// ask reports whether a refill or one redemption gave a working relay. Whoever
// lands on a dead one counts as a failure, and has it probed three seconds later.
func (w *wave) ask(who Key) bool {
	home := w.homeOf(who)
	if w.probe(home); w.works(home) {
		return true
	}
	if _, home = w.redeem(who); !w.works(home) {
		w.complaints[w.seconds+3] = append(w.complaints[w.seconds+3], home)
	}
	return w.works(home)
}
