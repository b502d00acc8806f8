package testbed_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/rosters"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/testbed/tier"
)

// copyOf returns a copy of a folder that nothing is writing to.
func copyOf(w *testbed.World, dir string) string {
	copied := filepath.Join(w.T.TempDir(), "copy")
	check(w, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func putBack(w *testbed.World, copied, dir string) {
	check(w, os.RemoveAll(dir))
	check(w, os.CopyFS(dir, os.DirFS(copied)))
}

// Bugs 4002 and 4151. The whole server is lost, and the folder comes back from its backup, in place of the link or behind it.
func TestALogCopyThatCameBackWithTheBackupProvesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, witnesses := w.Members[0], t.TempDir(), slices.Concat(w.Gateways, w.Portals)
		linkLogCopy(w, member, folder)
		join(w)
		member.Stop()
		backup, stale := copyOf(w, filepath.Join(member.Dir(), "data")), copyOf(w, folder)
		member.Start()
		newcomer := join(w)
		loseCouncil(w)
		witnesses.LoseDisk()
		witnesses.Start()

		link := filepath.Join(member.Dir(), recovery.LogCopyLink)
		for _, bringBack := range []func(){func() { putBack(w, stale, link) }, func() { linkLogCopy(w, member, stale) }} {
			bringBack()
			expectRefusal(w, member, backup, "log-copy has a new disk, or one that was put back from a copy", vouch)
			check(w, os.RemoveAll(link))
		}
		linkLogCopy(w, member, folder)
		restoreAll(w, backup, nothingLost, vouch)
		time.Sleep(time.Minute)
		expectSuccessor(w, newcomer)
	})
}

// Bug 4351. The member goes on without its copy, and the backup brings the link back.
func TestALogCopyThatWasUnlinkedProvesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, witnesses := w.Members[0], t.TempDir(), slices.Concat(w.Gateways, w.Portals)
		linkLogCopy(w, member, folder)
		backup := member.BackUp()
		join(w)
		time.Sleep(2 * time.Second)
		check(w, os.Remove(filepath.Join(member.Dir(), recovery.LogCopyLink)))
		time.Sleep(2 * time.Second)
		join(w)
		loseCouncil(w)
		witnesses.LoseDisk()
		witnesses.Start()
		linkLogCopy(w, member, folder)
		expectRefusal(w, member, backup, "is not up to date", vouch)
	})
}

// Bug 5147. The member never reaches the folder again, so that looks just as if the server had been lost with it.
func TestALogCopyThatWasGivenUpOutOfReachProvesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, witnesses := w.Members[0], filepath.Join(t.TempDir(), "log"), slices.Concat(w.Gateways, w.Portals)
		check(w, os.Mkdir(folder, 0o700))
		linkLogCopy(w, member, folder)
		backup := member.BackUp()
		join(w)
		check(w, os.Rename(folder, folder+".away"))
		check(w, os.Remove(filepath.Join(member.Dir(), recovery.LogCopyLink)))
		join(w)
		loseCouncil(w)
		witnesses.LoseDisk()
		witnesses.Start()
		check(w, os.Rename(folder+".away", folder))
		linkLogCopy(w, member, folder)
		expectRefusal(w, member, backup, "if log-copy led to this folder until the server was lost")
	})
}

// Bug 5065. The member never reaches the folder again, and the backup is taken just after it has given that up.
func TestALogCopyThatIsBehindTheBackupProvesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, witnesses := w.Members[0], filepath.Join(t.TempDir(), "log"), slices.Concat(w.Gateways, w.Portals)
		check(w, os.Mkdir(folder, 0o700))
		linkLogCopy(w, member, folder)
		join(w)
		check(w, os.Rename(folder, folder+".away"))
		check(w, os.Remove(filepath.Join(member.Dir(), recovery.LogCopyLink)))
		time.Sleep(15 * time.Second)
		backup := member.BackUp()
		join(w)
		loseCouncil(w)
		witnesses.LoseDisk()
		witnesses.Start()
		linkLogCopy(w, member, folder+".away")
		expectRefusal(w, member, backup, "is not up to date", vouch)
	})
}

// Bug 4003. The council is lost when only the portals have its drafts. A member that has signed a restore can never sign the amendment.
func TestARestoreHearsOfAnAmendmentThatOnlyPortalsHave(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	refuseDrafts := func(_ int, cfg *gateway.Config) {
		cfg.Wrap = func(honest gateway.Answerer) gateway.Answerer {
			return func(ctx context.Context, req *message.RawRequest) message.Reply {
				var signed control.Signed
				var d control.SealedDeposit
				if req.Kind == message.KindDeposit && req.Decode(&signed) == nil && signed.Request.Decode(&d) == nil && d.Draft != nil {
					return message.Later(time.Second, "")
				}
				return honest(ctx, req)
			}
		}
	}
	testbed.Run(t, testbed.Plan{Members: 4, Gateway: refuseDrafts}, func(w *testbed.World) {
		backup, next := w.Members[0].BackUp(), *w.Network().Roster()
		newcomer := join(w)
		next.Version++
		for _, m := range w.Members {
			check(w, rosters.Approve(m.Dir(), w.Network(), next))
		}
		time.Sleep(20 * time.Second)
		loseCouncil(w)
		from := backup
		for _, m := range w.Members[:3] {
			if said, err := m.Restore(from); err != nil || !strings.Contains(said, "NOT RESTORED YET") {
				t.Fatal(said, err)
			}
			from = w.Members[0].Origin()
		}
		w.Members.Start()
		time.Sleep(time.Minute)
		w.Members.Stop()
		restoreAll(w, backup, nothingLost) // Bug 4801: each member has gathered its own signatures for that roster.
		join(w)
		loseCouncil(w)
		restoreAll(w, backup, nothingLost, again)
		expectSuccessor(w, newcomer)
	})
}

// Bugs 4161 and 5063. The folder is out of reach for a restore, and is then given up.
func TestARestoreNeedsNoLogCopyIfTheWitnessesAreEnough(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, witnesses := w.Members[0], filepath.Join(t.TempDir(), "log"), slices.Concat(w.Gateways, w.Portals)
		check(w, os.Mkdir(folder, 0o700))
		linkLogCopy(w, member, folder)
		backup := member.BackUp()
		join(w)
		loseCouncil(w)
		linkLogCopy(w, member, folder)
		check(w, os.Rename(folder, folder+".away"))
		if said, err := member.Restore(backup); err != nil || !strings.Contains(said, nothingLost) {
			t.Fatal(said, err)
		}
		check(w, os.Remove(filepath.Join(member.Dir(), recovery.LogCopyLink)))
		member.Start()
		join(w)
		check(w, os.Rename(folder+".away", folder))
		time.Sleep(2 * time.Second)
		loseCouncil(w)
		witnesses.LoseDisk()
		witnesses.Start()
		linkLogCopy(w, member, folder)
		expectRefusal(w, member, backup, "is not up to date", vouch)
	})
}

// Bug 4556.
func TestRostersInALogCopyThatCannotBeReadAreNotWrittenOver(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder := w.Members[0], t.TempDir()
		rosters := filepath.Join(folder, "network.json")
		check(w, os.Symlink(rosters, rosters))
		linkLogCopy(w, member, folder)
		w.Await("the member says that it cannot use its copy", time.Minute, func() bool { return strings.Contains(member.Health(), recovery.LogCopyLink) })
		if _, err := os.Readlink(rosters); err != nil {
			t.Error("the file has been replaced")
		}
	})
}

// Bug 4159. All but one gateway go back to a snapshot while that is down, and the council runs on past what it has.
func TestAForkIsNeverCalledWhole(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24, Portals: 1}, func(w *testbed.World) {
		member, apart, server := w.Members[0], w.Gateways[1], slices.Concat(w.Members, w.Portals, w.Gateways[:1])
		server.Stop()
		snapshots := t.TempDir() // A folder that is only moved keeps its stamps, as a snapshot does.
		for _, s := range server {
			check(w, os.Rename(s.Dir(), filepath.Join(snapshots, s.Name)))
			putBack(w, filepath.Join(snapshots, s.Name), s.Dir())
		}
		check(w, os.WriteFile(filepath.Join(member.Dir(), recovery.GoAheadFile), nil, 0o600))
		server.Start()
		join(w).Close()
		time.Sleep(5 * time.Second)
		server.Stop()
		apart.Stop()
		for _, s := range server {
			check(w, os.RemoveAll(s.Dir()))
			check(w, os.Rename(filepath.Join(snapshots, s.Name), s.Dir()))
		}
		server.Start()
		time.Sleep(3 * time.Minute)
		apart.Start()
		w.Await("the member has stopped", time.Minute, func() bool { return strings.Contains(member.Health(), "once decided") })
		expectRefusal(w, member, member.BackUp(), "has had another block", vouch)
	})
}

// Bugs 2403 and 4352. The council is lost again before anyone has taken a new backup.
func TestASecondRestoreOfABackupLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, pruned := range map[string]bool{"the first was whole": false, "the first lacked blocks, and recalled directories": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			short := func(p *record.Params) { p.Epoch, p.Lease = time.Minute, 30*time.Second }
			testbed.Run(t, testbed.Plan{Relays: 12, Params: short}, func(w *testbed.World) {
				backup, words := w.Members[0].BackUp(), nothingLost
				time.Sleep(90 * time.Second)
				loseCouncil(w)
				if pruned {
					words = someLost
					for _, s := range slices.Concat(w.Portals, w.Gateways) {
						eachLogFile(w, s, func(path string, _ []byte) { os.Remove(path) })
					}
				}
				restoreAll(w, backup, words)
				newcomer := join(w)
				loseCouncil(w)
				putBack(w, backup, filepath.Join(w.Members[0].Dir(), "data")) // Bug 5066: it hears of the later era.
				w.Members.Start()
				time.Sleep(10 * time.Second)
				w.Members.Stop()
				backup = copyOf(w, filepath.Join(w.Members[0].Dir(), "data"))
				expectRefusal(w, w.Members[0], backup, "add --again")
				restoreAll(w, backup, nothingLost, again)
				w.Members.Stop()
				expectRefusal(w, w.Members[0], w.Members[0].Origin(), "passed already", again) // Bug 5062.
				w.Members.Start()
				expectSuccessor(w, newcomer)
			})
		})
	}
}

// Bug 4157. A client of revision 3 takes every earlier era's vouchers for void, and deletes them once it has others.
func TestAWholeRestoreGivesNoVoucherToClientsThatWouldDeleteTheirs(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Params: func(p *record.Params) { p.MinRevision = 3 }}, func(w *testbed.World) {
		member := w.Members[0]
		backup := member.BackUp()
		join(w)
		loseCouncil(w)
		restoreAll(w, backup, nothingLost)
		file, err := os.ReadFile(filepath.Join(member.Dir(), "data", "network.json"))
		check(w, err)
		if n, err := record.ParseNetwork(file); err != nil || n.Params().MinRevision < 4 {
			t.Errorf("the new era serves them: %v", err)
		}
	})
}

// Bug 4000. Half of the witnesses come back 5 MB behind, and no home is given until one has caught up.
func TestAWitnessCatchesUpOnASlowLine(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, rate := range []int{250_000, 25_000} {
		for _, role := range []string{"portal", "gateway"} {
			t.Run(fmt.Sprint(role, " at ", rate), func(t *testing.T) {
				t.Parallel()
				testbed.Run(t, testbed.Plan{Relays: 24}, func(w *testbed.World) {
					slow := map[string]*testbed.Server{"portal": w.Portals[1], "gateway": w.Gateways[1]}[role]
					w.Portals[1].Kill()
					w.Gateways[1].Kill()
					filler, before := fillLedger(w), logSize(w, w.Portals[0])
					time.Sleep(1300 * time.Millisecond)
					filler.Stop()
					time.Sleep(time.Second)
					w.Between(slow, w.Members, memnet.Fault{Rate: rate, Queue: new(memnet.Queue)})
					slow.Start()
					newcomer := w.Newcomer()
					newcomer.Open()
					least := time.Duration(logSize(w, w.Portals[0])-before) * time.Second / time.Duration(rate)
					took := w.Await("a newcomer has a home", least*5/4+10*time.Second, func() bool { return newcomer.Wallet().Identity != nil })
					t.Logf("that took %v, and the line needs %v", took, least)
				})
			})
		}
	}
}
