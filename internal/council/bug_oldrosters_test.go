package council

import (
	"testing"

	"example.com/hopscotch/internal/proto/record"
)

// Members start with the founding roster. The later ones are lost with their data, and no gateway in reach has them.
func TestBugARestoreNeverBeginsWithAnOldNetworkFile(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"declared before they start": false, "declared while they run": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, testParams())
			w.found(7, 40, nil)
			members := w.members[:4]
			w.handBack(map[uint16][]byte{})
			w.stopAll()
			backup := w.backUp(members[0])
			next := *w.network.Roster()
			next.Version++
			next.Params.ClientEffort++
			for _, m := range members {
				next.Signatures = append(next.Signatures, record.Vote{Member: m.ID, Signature: m.seed.Signer().Sign(next.Statement(w.network.ID()))})
				m.wipe()
			}
			must(0, w.network.Extend(next))
			if running {
				w.start(members...)
				w.await("the last member listens", func() bool { _, ok := w.ports.Load(members[3].Addr); return ok })
			}
			if w.declare(backup, members[:3]...); !running {
				w.start(members...)
			}
			for _, m := range members {
				w.awaitEra(m, 1)
			}
		})
	}
}
