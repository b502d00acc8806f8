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
					w.Await(s.Name+" has a snapshot", 3*time.Minute, func() bool {
						_, err := os.Stat(filepath.Join(s.Dir(), "data", "blocks", "1", "rooted"))
						return err == nil
					})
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
