package recovery

import (
	"math/bits"
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

func TestARestartOverlapsEverySave(t *testing.T) {
	for n := 2; n <= record.MaxPortals+record.MaxGateways; n++ {
		q := QuorumOf(n)
		overlap := q.Save + q.Restart - n
		if overlap < 1 || n >= 3 && max(q.Save, q.Restart) == n || n >= 5 && q.Save > n-2 || n >= 4 && overlap <= n-q.Restart {
			t.Errorf("of %d witnesses: %+v", n, q)
		}
	}
}

// Every set of witnesses saves a height in turn, and every set is heard after a restart.
func TestNoRestartMissesASave(t *testing.T) {
	for portals := 1; portals <= 5; portals++ {
		roster := &record.Roster{Gateways: []record.Gateway{{URL: "a"}, {URL: "a", Front: "another front"}, {URL: "b"}}}
		for i := range portals {
			roster.Portals = append(roster.Portals, record.Portal{Key: record.Key{byte(i)}})
		}
		n := portals + 2
		var saves, restarts []uint
		for set := range uint(1) << n {
			var x tally
			x.follow(roster)
			x.show(gatewayWitness(roster, record.Gateway{URL: "unlisted"}), 7)
			for i, w := range x.witnesses {
				if x.show(w, 3); set>>i&1 == 1 {
					x.show(w, 7)
					x.words[w] = sound
				}
			}
			if x.saved == 7 {
				saves = append(saves, set)
			}
			if _, enough := x.hearing(roster, false); enough {
				restarts = append(restarts, set)
			}
		}
		if len(saves) <= n || len(restarts) != n+1 {
			t.Errorf("of %d, one that is dead holds up a save or a restart", n)
		}
		for _, save := range saves {
			for _, restart := range restarts {
				if shared := bits.OnesCount(save & restart); shared < 1 || n >= 4 && shared < 2 {
					t.Errorf("of %d, %b confirm a save, and a restart hears only %b", n, save, restart)
				}
			}
		}
	}
}
