package testbed_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/portal"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// Bug 4005.
func TestARestoreForgetsNoRevocation(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	revocation := message.RevocationOf(record.Seed{1})
	allHaveIt := func(w *testbed.World) func() bool {
		return func() bool {
			return !slices.ContainsFunc(w.Members, func(m *testbed.Server) bool {
				files, _ := filepath.Glob(filepath.Join(m.Dir(), "data", "revocations-*"))
				return !slices.ContainsFunc(files, func(file string) bool {
					data, _ := os.ReadFile(file)
					return bytes.Contains(data, revocation[:])
				})
			})
		}
	}
	for name, whole := range map[string]bool{"whole, with the relay off": true, "lossy, with the relay on": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := testbed.Plan{Members: 4, Portal: func(_ int, cfg *portal.Config) { cfg.MaxPrivate = 1 }}
			testbed.Run(t, plan, func(w *testbed.World) {
				backup := w.Members[0].BackUp()
				w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
				r := startWatchedRelay(w, func(cfg *relay.Config) {
					cfg.Private = func() (record.Seed, error) { return record.Seed{2}, nil }
					cfg.Revoked = func() []record.Hash { return []record.Hash{revocation} }
					cfg.Revoke = func(context.Context, record.Seed) error { return errors.New("its link is not revoked") }
				})
				w.Await("the members have it", time.Minute, allHaveIt(w))
				w.Await("the relay has had its answer", time.Minute, func() bool { return r.state.Load() == relay.Serving })
				loseCouncil(w)
				if whole {
					r.Kill()
					restoreAll(w, backup, nothingLost)
				} else {
					time.Sleep(time.Second)
					for _, s := range slices.Concat(w.Portals, w.Gateways) {
						eachLogFile(w, s, func(path string, _ []byte) { os.Remove(path) })
					}
					for _, m := range w.Members[:record.Threshold(len(w.Members))] {
						if said, err := m.Restore(backup, func(r *recovery.Restore) { r.Lossy = true }); err != nil {
							w.T.Fatal(said, err)
						}
						backup = w.Members[0].Origin()
					}
					w.Members.Start()
				}
				w.Await("the members have it again", 3*time.Minute, allHaveIt(w))
			})
		})
	}
}

// Bug 5444. It is only in the members' files, as revision 4 left it, and the backup is older.
func TestARestoreForgetsNoRevocationFromBeforeTheUpgrade(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 4}, func(w *testbed.World) {
		backup, operator := w.Members[0].BackUp(), w.Network().Roster().Portals[0].Operator
		revocation := message.RevocationOf(record.Seed{1})
		w.Members.Stop()
		for _, m := range w.Members {
			check(w, recovery.NewRevocations(m.Dir()).Add(operator, []record.Hash{revocation}))
		}
		w.Members.Start()
		time.Sleep(30 * time.Second)
		loseCouncil(w)
		restoreAll(w, backup, nothingLost)
		w.Await("a member has it again", time.Minute, func() bool {
			all, _ := recovery.NewRevocations(w.Members[0].Dir()).All(operator)
			return slices.Contains(all, revocation)
		})
	})
}
