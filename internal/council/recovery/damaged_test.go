package recovery

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// Each folder has a snapshot that hopscotchd of commit ec0de8b0 wrote and cannot load, and the seeds and homes of some of its clients.
func TestABackupThatTheLastReleaseDamagedOpens(t *testing.T) {
	for _, damage := range []string{"standby", "claim"} {
		dir, backup := filepath.Join("testdata", "damaged", damage), t.TempDir()
		snapshot, snapshotErr := os.ReadFile(filepath.Join(dir, "snapshot"))
		people, peopleErr := os.ReadFile(filepath.Join(dir, "people.txt"))
		file, fileErr := os.ReadFile(filepath.Join(dir, "network.json"))
		n, err := record.ParseNetwork(file)
		if err := errors.Join(snapshotErr, peopleErr, fileErr, err); err != nil {
			t.Fatal(err)
		}
		name := fmt.Sprintf("snapshot-%016d-%d-%x", 1, len(snapshot), sha256.Sum256(snapshot))
		if err := host.WriteFile(filepath.Join(backup, "ledger", Chain(n), name), snapshot, 0o600); err != nil {
			t.Fatal(err)
		}
		s, err := ReadBackup(backup, n)
		if err != nil {
			t.Errorf("%s: %v", damage, err)
			continue
		}
		// Bugs 2250 and 4367. Its own rules can give a seat to two relays, after a restore that loses blocks.
		origin, err := ReadUncheckedOrigin(backup, n, nil)
		if err != nil {
			t.Fatal(err)
		}
		restored, err := state.Load(n, origin)
		if err != nil || s.Upgraded() || !restored.Follows(seating.Revision5Rules) {
			t.Fatalf("%s: its origin keeps the earlier rules: %v", damage, err)
		}
		for line := range strings.Lines(string(people)) {
			var seed []byte
			var want uint64
			if _, err := fmt.Sscanf(line, "%x %x", &seed, &want); err != nil {
				t.Fatal(err)
			}
			for _, s := range []*state.State{s, restored} {
				if home, _ := s.HomeOf(record.Seed(seed).Signer().Key()); home.ID != want {
					t.Errorf("%s: a client has lost home %x", damage, want)
				}
			}
		}
	}
}
