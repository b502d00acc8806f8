package testbed_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

const (
	nothingLost = "Nothing is lost"
	someLost    = "every unspent voucher is void"
)

// loseCouncil erases every member's disk, and leaves them stopped.
func loseCouncil(w *testbed.World) { w.Members.LoseDisk() }

func lossy(r *recovery.Restore) { r.Lossy = true }
func vouch(r *recovery.Restore) { r.Vouch = true }
func again(r *recovery.Restore) { r.Again = true }

// expectRefusal has an operator run a restore that must sign nothing, and say some words.
func expectRefusal(w *testbed.World, m *testbed.Server, backup, words string, options ...func(*recovery.Restore)) {
	w.T.Helper()
	declaration := filepath.Join(m.Dir(), recovery.DeclarationFile)
	before, _ := os.ReadFile(declaration)
	said, err := m.Restore(backup, options...)
	if after, _ := os.ReadFile(declaration); err == nil || !strings.Contains(err.Error(), words) || !bytes.Equal(before, after) {
		w.T.Fatalf("%s was not refused with %q, but told: %s%v", m, words, said, err)
	}
}

// restoreAll has a threshold of operators restore a backup, each of whom must be told some words, and starts the members.
// Each is refused a loss before they allow it.
func restoreAll(w *testbed.World, backup, words string, options ...func(*recovery.Restore)) {
	w.T.Helper()
	for _, m := range w.Members[:record.Threshold(len(w.Members))] {
		own := options
		if words == someLost {
			expectRefusal(w, m, backup, "--lossy", options...)
			own = append(slices.Clone(options), lossy)
		}
		said, err := m.Restore(backup, own...)
		if err != nil || !strings.Contains(said, words) {
			w.T.Fatalf("%s was not told %q, but: %s%v", m, words, said, err)
		}
		backup = w.Members[0].Origin()
	}
	w.Members.Start()
	for _, m := range w.Members {
		w.Await(m.Name+" is healthy", 2*time.Minute, func() bool { return m.Health() == "ok" })
	}
}

func homeOf(p *testbed.Person) record.Home { return p.Wallet().Identity.Home }

// join returns a newcomer who is online.
func join(w *testbed.World) *testbed.Person {
	p := w.Newcomer()
	p.Open()
	p.AwaitRelay(2 * time.Minute)
	w.Await("the newcomer has saved its identity", time.Minute, func() bool { return p.Wallet().Identity != nil })
	return p
}

// expectSuccessor kills a person's relay. Only a council that knows their home, and has not barred it, gives another.
func expectSuccessor(w *testbed.World, p *testbed.Person) {
	w.T.Helper()
	p.AwaitRelay(time.Minute)
	home, paid := homeOf(p), p.Paid()
	p.Relay().Kill()
	time.Sleep(time.Second)
	p.AwaitRelay(time.Minute)
	if homeOf(p) != home || p.Paid() != paid {
		w.T.Errorf("%s paid to leave a dead relay", p)
	}
}

// Bug 1407.
func TestARestoreLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, plan := range map[string]testbed.Plan{
		"all are keepers":   {Members: 4, Relays: 24},
		"a few are keepers": {Members: 1, Relays: 24, Portals: 6, Gateways: 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, plan, func(w *testbed.World) {
				old, backup := w.People[0], w.Members[0].BackUp()
				w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
				expectSuccessor(w, old) // which the backup does not know of
				newcomer, spares := join(w), old.Wallet().Spares
				loseCouncil(w)
				restoreAll(w, backup, nothingLost)

				expectSuccessor(w, old)
				expectSuccessor(w, newcomer)
				w.Block(old.Relay())
				time.Sleep(time.Second)
				old.AwaitRelay(2 * time.Minute)
				w.Await("a voucher from before the restore has bought a home", time.Minute, func() bool {
					return slices.ContainsFunc(spares, func(s clienttest.Spare) bool { return s.Seed == old.Wallet().Identity.Seed })
				})
			})
		})
	}
}

// hiding makes the first gateway hostile once it is switched on.
func hiding(on *atomic.Bool, lie func(ctx context.Context, req *message.RawRequest, q *control.AskLog, honest gateway.Answerer) message.Reply) func(int, *gateway.Config) {
	return func(i int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				var signed control.Signed
				var q control.AskLog
				if i != 0 || !on.Load() || req.Kind != message.KindLog || req.Decode(&signed) != nil || signed.Request.Decode(&q) != nil {
					return honest(ctx, req)
				}
				return lie(ctx, req, &q, honest)
			}
		}
	}
}

func eachLogFile(w *testbed.World, s *testbed.Server, do func(path string, data []byte)) {
	files, _ := filepath.Glob(filepath.Join(s.Dir(), "data", "blocks", "*", "0*"))
	if len(files) == 0 {
		w.T.Fatalf("%s keeps no blocks", s)
	}
	for _, path := range files {
		data, err := os.ReadFile(path)
		if err != nil {
			w.T.Fatal(err)
		}
		do(path, data)
	}
}

// Only the portals have the newcomer's block: one gateway was down, and the other says that it and the portals have nothing.
func TestAHostileGatewayRollsNothingBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var hostile atomic.Bool
	var network record.Hash
	deny := func(_ context.Context, _ *message.RawRequest, q *control.AskLog, _ gateway.Answerer) message.Reply {
		answer, _ := new(control.LogPage).Seal(network, q.ReplyTo)
		return message.Answer(answer)
	}
	testbed.Run(t, testbed.Plan{Relays: 24, Gateway: hiding(&hostile, deny)}, func(w *testbed.World) {
		network = w.Network().ID()
		backup := w.Members[0].BackUp()
		w.Await("the member is back", time.Minute, func() bool { return w.Members[0].Health() == "ok" })
		w.Gateways[1].Kill()
		newcomer := join(w)
		loseCouncil(w)
		hostile.Store(true)
		w.Gateways[1].Start()
		restoreAll(w, backup, nothingLost)
		expectSuccessor(w, newcomer)
	})
}

func TestARestoreThatLacksABlockVoidsTheVouchers(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, spoil := range map[string]func(*testbed.World, *testbed.Server){
		"the logs are pruned": func(w *testbed.World, s *testbed.Server) {
			eachLogFile(w, s, func(path string, _ []byte) { os.Remove(path) })
		},
		"their ends are cut off": func(w *testbed.World, s *testbed.Server) {
			eachLogFile(w, s, func(path string, data []byte) { os.Truncate(path, int64(len(data)-1)) })
		},
		"the disks are lost": func(_ *testbed.World, s *testbed.Server) {
			s.LoseDisk()
			s.Start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
				backup := w.Members[0].BackUp()
				join(w)
				loseCouncil(w)
				time.Sleep(time.Second)
				for _, s := range slices.Concat(w.Portals, w.Gateways) {
					spoil(w, s)
				}
				restoreAll(w, backup, someLost)
				join(w)
			})
		})
	}
}

func TestARestoreWaitsForPortalsThatMayHaveMore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
		member, backup := w.Members[0], w.Members[0].BackUp()
		newcomer := join(w)
		if _, err := member.Restore(backup); !errors.Is(err, recovery.ErrUnheard) {
			t.Fatalf("a restore of a council that serves: %v", err)
		}
		w.Portals.Kill()
		loseCouncil(w)
		_, err := member.Restore(backup)
		if _, absent := os.Stat(filepath.Join(member.Dir(), recovery.DeclarationFile)); !errors.Is(err, recovery.ErrUnheard) || absent == nil {
			t.Fatalf("a restore without the portals: %v", err)
		}
		w.Portals[0].Start()
		restoreAll(w, backup, nothingLost)
		w.Portals[1].Start()
		time.Sleep(time.Minute)
		expectSuccessor(w, newcomer)
	})
}

// Every witness says how far its log reaches, and the gateways then stop answering.
func TestARestoreTakesNoFailedReadForALoss(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var failing atomic.Bool
	fail := hiding(&failing, func(ctx context.Context, req *message.RawRequest, q *control.AskLog, honest gateway.Answerer) message.Reply {
		if q.LogFile != control.CheckpointFile {
			return message.Later(time.Second, "")
		}
		return honest(ctx, req)
	})
	testbed.Run(t, testbed.Plan{Relays: 24, Gateway: func(_ int, cfg *gateway.Config) { fail(0, cfg) }}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		join(w)
		loseCouncil(w)
		failing.Store(true)
		if said, err := w.Members[0].Restore(backup); !errors.Is(err, recovery.ErrUnheard) {
			t.Fatal(said, err)
		}
		failing.Store(false)
		restoreAll(w, backup, nothingLost)
	})
}

func TestAnOperatorCanDoWithoutPortalsThatAreLost(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		join(w)
		w.Portals.Kill()
		loseCouncil(w)
		said, err := w.Members[0].Restore(backup, lossy)
		if err != nil || !strings.Contains(said, someLost) || strings.Contains(said, "Added 0 blocks") {
			t.Error("it should take what the gateways have, and claim no more: ", said, err)
		}
	})
}

// The first operator makes an origin while the council is down. The other members then come back, and give out a home.
func TestNoOperatorSignsAnOriginThatTheCouncilHasOutrun(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Members: 4, Relays: 24}, func(w *testbed.World) {
		first, others := w.Members[0], w.Members[1:]
		backup := first.BackUp()
		w.Members.Stop()
		if said, err := first.Restore(backup); err != nil || !strings.Contains(said, nothingLost) {
			t.Fatal(said, err)
		}
		// The second has checked it too, but its declaration is held up until after the home.
		if _, err := others[0].Restore(first.Origin()); err != nil {
			t.Fatal(err)
		}
		declaration := filepath.Join(others[0].Dir(), recovery.DeclarationFile)
		if err := os.Rename(declaration, declaration+".late"); err != nil {
			t.Fatal(err)
		}
		others.Start()
		join(w)
		if err := os.Rename(declaration+".late", declaration); err != nil {
			t.Fatal(err)
		}
		w.Await("the member withdraws its declaration", time.Minute, func() bool { return strings.Contains(others[0].Health(), "has not signed it") })

		others.Stop()
		if _, err := others[1].Restore(first.Origin()); err == nil || !strings.Contains(err.Error(), "later blocks") {
			t.Errorf("another operator's restore: %v", err)
		}
	})
}

// P6. A block names every identity that it seats.
func TestWitnessesCannotReadTheBlocksThatTheyKeep(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
		identity := join(w).Wallet().Identity.Seed.Signer().Key()
		holds := func(s *testbed.Server) (found bool) {
			filepath.WalkDir(s.Dir(), func(path string, _ fs.DirEntry, _ error) error {
				data, _ := os.ReadFile(path)
				found = found || bytes.Contains(data, identity[:])
				return nil
			})
			return found
		}
		if !holds(w.Members[0]) {
			t.Fatal("the search does not find the identity even at the member")
		}
		for _, s := range slices.Concat(w.Portals, w.Gateways) {
			eachLogFile(w, s, func(string, []byte) {})
			if holds(s) {
				t.Errorf("%s has an identity's key on its disk", s)
			}
		}
	})
}

// linkLogCopy gives a member the link to a folder.
func linkLogCopy(w *testbed.World, m *testbed.Server, folder string) {
	if err := os.Symlink(folder, filepath.Join(m.Dir(), recovery.LogCopyLink)); err != nil {
		w.T.Skip("no symbolic links: ", err)
	}
}

func TestALoneServersCopyOfItsLogOutlastsAllItsDisks(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder := w.Members[0], filepath.Join(t.TempDir(), "log")
		linkLogCopy(w, member, folder)
		w.Await("the member says that its copy is missing", time.Minute, func() bool { return strings.Contains(member.Health(), recovery.LogCopyLink) })
		newcomer := w.Newcomer()
		newcomer.Open()
		time.Sleep(20 * time.Second)
		if newcomer.Wallet().Identity != nil {
			t.Fatal("a home was given that is in no copy")
		}
		if err := os.Mkdir(folder, 0o700); err != nil {
			t.Fatal(err)
		}
		newcomer.AwaitRelay(2 * time.Minute)

		backup := member.BackUp()
		newcomer = join(w)
		others := slices.Concat(w.Gateways, w.Portals)
		loseCouncil(w)
		others.LoseDisk()
		others.Start()
		linkLogCopy(w, member, folder)
		restoreAll(w, backup, nothingLost, vouch)
		time.Sleep(time.Minute)
		expectSuccessor(w, newcomer)
	})
}
