package seating

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/ladder"
	"example.com/hopscotch/internal/testbed/tier"
)

// A pace is how quick a country's servers are. Times are in seconds.
type pace struct {
	name                      string
	spread                    float64 // over which people decide to move, from 6.1 s
	perSecond                 int     // moves that the ledger decides
	move, register, firstByte float64
}

type design struct {
	name             string
	prepares, scouts bool
	hold             float64 // the longest that a move is held back
	onCredit         bool    // rule 3 holds
}

type mover struct {
	who    Key
	queued float64
	moves  int
	died   bool
}

// playSurge is the whole of surge.toml's wave, with a ledger of limited speed and relays that take time to register.
func playSurge(t *testing.T, snapshot []byte, seed uint64, p pace, d design) string {
	const step, decides, second, toPortal = 0.1, 6.1, 5.85, 0.7
	n, random := (&network{State: New(testSettings(), 0), t: t}).from(snapshot), rand.New(rand.NewPCG(seed, 1))
	n.identities, n.blocks = 2_000_000, int(seed)<<20
	blocked, dead, registered, shown := map[Key]bool{}, map[Key]bool{}, map[Key]float64{}, map[Key]bool{}
	due, now := map[int][]func(){}, 0.0
	at := func(when float64, do func()) {
		i := max(int(when/step), int(now/step+0.5)+1)
		due[i] = append(due[i], do)
	}
	for _, r := range slices.Collect(n.Relays()) {
		blocked[r.Key], dead[r.Key] = r.Users > 0 && random.Float64() < 0.155 || random.Float64() < 0.08, random.Float64() < 0.1
		if dead[r.Key] {
			at(7.3-p.register, func() { n.must(n.Gone(r.Key, r.Portal, true)) })
		}
	}
	var queue []*mover
	var waits, twice []float64
	movers, again, successors := 0, 0, 0
	dial := func(m *mover, r Key, from float64) {
		if blocked[r] {
			if m.died && m.moves == 0 {
				successors++
			} else {
				again++
			}
			at(from+second+0.9*float64(random.IntN(2)), func() { m.queued, queue = now, append(queue, m) }) // Half are on udp.
			return
		}
		if waits = append(waits, from+p.firstByte); m.moves > 1 {
			twice = append(twice, from+p.firstByte)
		}
		at(from+toPortal+p.move/2, func() { n.Came(r) })
	}
	for i := range n.identities {
		if random.Float64() >= 0.2 {
			continue
		}
		m := &mover{who: key('i', i)}
		home := n.homeOf(m.who)
		switch r, _ := n.relayOf(home); {
		case dead[r.Key]:
			m.died = true
			at(7.3+p.spread/2*random.Float64(), func() {
				successor, _ := n.relayOf(home)
				n.Used(home, successor.Key)
				dial(m, successor.Key, now)
			})
		case blocked[r.Key]:
			movers++
			at(decides+p.spread*random.Float64(), func() { m.queued, queue = now, append(queue, m) })
		}
	}
	if d.prepares {
		at(2.5, func() { n.Prepare(n.HomesFor(movers)) })
	}
	if d.scouts {
		at(3, func() { n.scout(ladder.Movers) })
	}
	for i := 0; len(due)+len(queue) > 0; i++ {
		now = float64(i) * step
		n.pass(100 * time.Millisecond)
		for _, do := range due[i] {
			do()
		}
		delete(due, i)
		for range min(len(queue), p.perSecond/10) {
			m, home := queue[0], HomeID(0)
			if d.scouts && m.moves == 0 && !m.died {
				h, good := n.scoutedHome(ladder.Movers, movers, d.onCredit)
				if !good && now-m.queued < d.hold {
					break
				}
				if h != nil && h.prepared {
					n.homeToOpen(ladder.Movers, h.last())
				}
				if h != nil {
					n.identities++
					from := n.homeLeft(m.who)
					n.blame(from, BlameHome)
					n.drop(from, n.identities_(m.who))
					m.who, home = key('i', n.identities), h.id
					n.join(h, m.who)
					n.noteScouted(h)
					n.lanes[ladder.Movers].credit.repay(n.VouchersPerHome(ladder.Movers), n.overdraft(ladder.Movers), n.now)
				}
			}
			if home == 0 {
				m.who, home = n.redeem(m.who)
			}
			r, _ := n.relayOf(home)
			queue, shown[r.Key] = queue[1:], true
			m.moves++
			for _, k := range n.Changed() {
				if st, _ := n.Relay(k); st.Homes > 0 && registered[k] == 0 && st.Users <= 1 && !shownBefore(n, k, snapshotHomes) {
					registered[k] = now + p.move + p.register
				}
			}
			dial(m, r.Key, max(now+p.move, registered[r.Key]))
		}
		for _, k := range n.Changed() {
			if st, _ := n.Relay(k); st.Homes > 0 && registered[k] == 0 && !shownBefore(n, k, snapshotHomes) {
				registered[k] = now + p.move + p.register
			}
		}
	}
	slices.Sort(waits)
	slices.Sort(twice)
	all := float64(len(waits))
	within, _ := slices.BinarySearch(waits, 15)
	return fmt.Sprintf("| %s | %s | %.1f%% | %.1f; %.1f | %.1f%%; %.1f%% | %.1f | %d |", p.name, d.name, 100*float64(within)/all,
		waits[len(waits)/2], waits[len(waits)*99/100], 100*float64(again)/all, 100*float64(successors)/all, twice[len(twice)/2], len(shown))
}

var snapshotHomes uint32

func shownBefore(n *network, relay Key, homes uint32) bool {
	return n.relays.get(relay).homes[0].id.Serial() <= homes
}

func (n *network) identities_(who Key) *identity { return n.State.identities.Edit(shorten(who)) }

// noteScouted lets those who need a second round join the home, as they could an open one.
func (n *network) noteScouted(h *home) {
	was := h.open
	h.open = true
	n.noteSent(ladder.Movers, h)
	h.open = was
}

func TestScoutsInTheWholeCountry(t *testing.T) {
	tier.Slow(t)
	n := found(t, 40_000, 2_000_000)
	n.pass(time.Minute)
	snapshot := n.Snapshot()
	snapshotHomes = n.homesMade
	for _, p := range []pace{{"calm", 0.3, 28_000, 0.6, 0.8, 0.8}, {"busy", 3, 24_000, 1, 1.2, 1.2}, {"full", 7, 20_000, 1.8, 1.5, 1.5}} {
		for _, d := range []design{{"before", false, false, 0, false}, {"prepared", true, false, 0, false}, {"and scouts", true, true, 0, false}, {"and a hold of 2 s", true, true, 2, false}, {"within rule 3", true, true, 2, true}} {
			t.Run(p.name+" "+d.name, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					fmt.Println(playSurge(t, snapshot, seed, p, d))
				}
			})
		}
	}
}
