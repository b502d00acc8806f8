package portal_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

var schedules = flag.Uint64("schedules", 3, "how many random fault schedules to run")

// Whatever befalls portals, members and other relays, a relay that stays up is
// never reported gone, and in the end the council knows exactly who is alive.
func TestRandomFaults(t *testing.T) {
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				relays := w.enrolMany(6)
				responsive, fickle := relays[:3], relays[3:]
				w.council.seat(responsive[0].key, 1)
				w.council.seat(fickle[0].key, 2)
				victims := []*process{w.portals[0].process, w.portals[1].process, w.members[0], w.members[1]}
				for _, r := range fickle {
					victims = append(victims, r.process)
				}
				w.storm(rand.New(rand.NewPCG(seed, 0)), victims, relays)

				mended := uint64(time.Now().UnixMilli())
				renewed := func(home uint32) bool { // a lease from before may run out at any moment
					e := w.lookUp(home)
					return e != nil && !e.Withdrawn() && e.Sequence() >= mended
				}
				fickle[2].crash()
				w.await("the council to know", 30*time.Second, func() bool {
					return !slices.ContainsFunc(relays, func(r *testRelay) bool { return w.council.state(r.key).gone != (r == fickle[2]) })
				})
				w.await("both homes", 30*time.Second, func() bool { return renewed(1) && renewed(2) })
				w.staysListed(2, lease)
				for _, report := range w.council.lost() {
					if slices.ContainsFunc(responsive, func(r *testRelay) bool { return r.key == report.Relay }) {
						w.Errorf("a responsive relay was reported gone at %v", report.at.Sub(w.roster.Params.Genesis))
					}
				}
			})
		})
	}
}

// storm crashes, wipes and cuts off victims while clients complain, and then mends all.
func (w *world) storm(random *rand.Rand, victims []*process, relays []*testRelay) {
	down, deaf, mute := make(map[*process]bool), make(map[netip.Addr]bool), make(map[netip.Addr]bool)
	for range 20 {
		i := random.IntN(len(victims))
		if random.IntN(2) == 0 {
			i %= len(w.portals)
		}
		switch v := victims[i]; {
		case down[v]:
			v.start()
			delete(down, v)
		case deaf[v.ip] || mute[v.ip]:
			deaf[v.ip], mute[v.ip] = false, false
		case random.IntN(2) == 0:
			way := random.IntN(3)
			deaf[v.ip], mute[v.ip] = way != 0, way != 1
		default:
			v.crash()
			if down[v] = true; i < len(w.portals) && random.IntN(2) == 0 {
				os.RemoveAll(filepath.Join(w.portals[i].Dir, "data"))
			}
		}
		v := victims[i]
		w.Logf("%v: %v down %v, deaf %v, mute %v", time.Since(w.roster.Params.Genesis), v.ip, down[v], deaf[v.ip], mute[v.ip])
		deaf, mute := maps.Clone(deaf), maps.Clone(mute)
		w.setCut(func(from, to netip.Addr) bool { return mute[from] || deaf[to] })
		w.council.askProbe(w.portals[random.IntN(2)].key, relays[random.IntN(len(relays))].key)
		time.Sleep(time.Duration(random.ExpFloat64() * float64(3*time.Second)))
	}
	w.setCut(nil)
	for _, v := range victims {
		if down[v] {
			v.start()
		}
	}
}
