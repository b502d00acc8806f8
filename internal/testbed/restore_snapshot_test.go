package testbed_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// crowdOut has the logs in some folders run out of room, and waits until they have dropped every file that they now have.
// Each is given 9 GiB of holes, which take none, and a new file to write to.
func crowdOut(w *testbed.World, writers testbed.Servers, logs func() []string) {
	writers.Stop()
	var old []string
	for _, log := range logs() {
		for member := range len(w.Members) {
			files, _ := filepath.Glob(filepath.Join(log, fmt.Sprint(member+1), "0*"))
			var era, height int
			_, err := fmt.Sscanf(filepath.Base(files[len(files)-1]), "%d-%d", &era, &height)
			check(w, err)
			holes, next := filepath.Join(log, fmt.Sprint(member+1), fmt.Sprintf("%010d-%020d", era, height+1)), fmt.Sprintf("%010d-%020d", era, height+2)
			check(w, os.WriteFile(holes, nil, 0o600))
			check(w, os.Truncate(holes, 9<<30/int64(len(w.Members))))
			check(w, os.WriteFile(filepath.Join(filepath.Dir(holes), next), nil, 0o600))
			old = append(append(old, files...), holes)
		}
	}
	writers.Start()
	time.Sleep(20 * time.Second)
	for _, path := range old {
		if _, err := os.Stat(path); err != nil {
			w.T.Fatal("blocks were dropped before the council had a later snapshot: ", err)
		}
	}
	hastenSnapshot(w)
	w.Await("the old files are dropped", 2*time.Minute, func() bool {
		return !slices.ContainsFunc(old, func(path string) bool { _, err := os.Stat(path); return err == nil })
	})
}

// hastenSnapshot fills the ledger until the members take one.
func hastenSnapshot(w *testbed.World) {
	snapshots := func() []string {
		all, _ := filepath.Glob(filepath.Join(w.Members[0].Dir(), "data", "ledger", "*", "snapshot-*"))
		return all
	}
	before, filler := snapshots(), fillLedger(w)
	w.Await("a member takes a snapshot", time.Minute, func() bool { return !slices.Equal(snapshots(), before) })
	filler.Stop()
}

func witnessLogs(w *testbed.World) (all []string) {
	for _, s := range slices.Concat(w.Portals, w.Gateways) {
		all = append(all, filepath.Join(s.Dir(), "data", "blocks"))
	}
	return all
}

// Bug 4406. All but one portal's snapshot is then damaged.
func TestABackupThatIsOlderThanTheLogsLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 60, Gateways: 1, Absent: 40_000}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		early := join(w)
		crowdOut(w, slices.Concat(w.Portals, w.Gateways), func() []string { return witnessLogs(w) })
		late := join(w)
		loseCouncil(w)
		for _, log := range witnessLogs(w)[1:] {
			path := filepath.Join(log, "1", "snapshot")
			info, err := os.Stat(path)
			check(w, err)
			check(w, os.Truncate(path, info.Size()-1))
			if info.Size() < control.MaxPage*9/8 {
				t.Fatalf("a snapshot of %d bytes does not come in several parts", info.Size())
			}
		}
		restoreAll(w, backup, nothingLost)
		expectSuccessor(w, early)
		expectSuccessor(w, late)
	})
}

// Bug 4406. The backup is of an earlier era, too.
func TestALogCopyThatHasDroppedBlocksLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, loneServer, func(w *testbed.World) {
		member, folder, others := w.Members[0], t.TempDir(), slices.Concat(w.Gateways, w.Portals)
		loseServer := func() {
			loseCouncil(w)
			others.LoseDisk()
			others.Start()
			linkLogCopy(w, member, folder)
		}
		linkLogCopy(w, member, folder)
		backup, early := member.BackUp(), join(w)
		loseServer()
		restoreAll(w, backup, nothingLost, vouch)
		join(w)
		crowdOut(w, w.Members, func() []string { return []string{folder} })
		late := join(w)
		loseServer()
		restoreAll(w, backup, nothingLost, again, vouch)
		time.Sleep(time.Minute)
		expectSuccessor(w, early)
		expectSuccessor(w, late)
	})
}

// Bug 5481. The council takes no snapshot meanwhile. One backup is older than its last, and one is not.
func TestANewWitnessNeedNotWaitForTheNextSnapshot(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, older := range map[string]bool{"an older backup": true, "a newer one": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testbed.Run(t, testbed.Plan{Relays: 24, Gateways: 1}, func(w *testbed.World) {
				backup := w.Members[0].BackUp()
				loseCouncil(w)
				restoreAll(w, backup, nothingLost) // or the network would still count as beginning
				if older {
					hastenSnapshot(w)
				} else {
					backup = w.Members[0].BackUp()
				}
				early := join(w)
				filler := fillLedger(w)
				time.Sleep(2 * time.Second) // That is more than a new witness is given.
				filler.Stop()
				for _, s := range slices.Concat(w.Portals, w.Gateways) {
					s.LoseDisk()
					s.Start()
					awaitRooted(w, s)
				}
				late := join(w)
				loseCouncil(w)
				restoreAll(w, backup, nothingLost, again)
				expectSuccessor(w, early)
				expectSuccessor(w, late)
			})
		})
	}
}

// Bug 4406. Every witness is given a new disk in its turn, and none of those has the blocks that follow the backup.
func TestABackupThatIsOlderThanEveryWitnessLosesNothing(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24, Gateways: 1}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		loseCouncil(w)
		restoreAll(w, backup, nothingLost) // or the network would still count as beginning
		early := join(w)
		filler := fillLedger(w)
		time.Sleep(2 * time.Second) // That is more than a new witness is given.
		filler.Stop()
		for _, s := range slices.Concat(w.Portals, w.Gateways) {
			s.LoseDisk()
			s.Start()
			time.Sleep(20 * time.Second)
		}
		hastenSnapshot(w)
		time.Sleep(time.Minute)
		late := join(w)
		loseCouncil(w)
		restoreAll(w, backup, nothingLost, again)
		expectSuccessor(w, early)
		expectSuccessor(w, late)
	})
}

func awaitRooted(w *testbed.World, s *testbed.Server) {
	w.T.Helper()
	w.Await(s.Name+" has every member's snapshot", 3*time.Minute, func() bool {
		stamps, _ := filepath.Glob(filepath.Join(s.Dir(), "data", "blocks", "*", "rooted"))
		return len(stamps) == len(w.Members)
	})
}

// Bug 5445. There are so many that some are sent no blocks.
func TestAYoungNetworksWitnessesCanAllBeReplacedInTurn(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	testbed.Run(t, testbed.Plan{Relays: 24, Portals: 5, Gateways: 3}, func(w *testbed.World) {
		backup := w.Members[0].BackUp()
		early := join(w)
		for _, s := range slices.Concat(w.Portals, w.Gateways) {
			s.LoseDisk()
			s.Start()
			awaitRooted(w, s)
			if _, err := os.Stat(filepath.Join(s.Dir(), "data", "blocks", "1", "snapshot")); err != nil {
				t.Errorf("%s is rooted by nothing", s)
			}
		}
		loseCouncil(w)
		restoreAll(w, backup, nothingLost)
		expectSuccessor(w, early)
	})
}

// Bug 5446.
func TestAWitnessesSnapshotTakesThePlaceOfAUselessBackup(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lone  bool
		spoil string // files in the backup's ledger
	}{"no seals": {false, "seals"}, "no backup": {false, "*"}, "a lone server's": {true, "snapshot-*"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			plan := testbed.Plan{Members: 4, Relays: 24}
			if c.lone {
				plan = loneServer
			}
			testbed.Run(t, plan, func(w *testbed.World) {
				member, folder, witnesses := w.Members[0], t.TempDir(), slices.Concat(w.Portals, w.Gateways)
				if c.lone {
					linkLogCopy(w, member, folder)
				}
				backup := member.BackUp()
				files, _ := filepath.Glob(filepath.Join(backup, "ledger", "*", c.spoil))
				for _, file := range files {
					check(w, os.RemoveAll(file))
				}
				newcomer := join(w)
				for _, s := range witnesses {
					awaitRooted(w, s)
				}
				time.Sleep(30 * time.Second)
				if loseCouncil(w); c.lone {
					witnesses.LoseDisk()
					witnesses.Start()
					expectRefusal(w, member, backup, "has a snapshot to take its place", vouch)
					linkLogCopy(w, member, folder)
					restoreAll(w, backup, nothingLost, vouch)
					time.Sleep(time.Minute)
				} else {
					restoreAll(w, backup, nothingLost)
				}
				expectSuccessor(w, newcomer)
			})
		})
	}
}
