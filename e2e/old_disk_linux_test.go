package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// stealDisk copies a stopped standalone's member, and returns what opens registrations with only that copy.
func (s *standalone) stealDisk() (opens func(*record.Entry) bool) {
	t, disk, rosters := s.t, s.t.TempDir(), s.rosters()
	check(t, os.CopyFS(disk, os.DirFS(s.all("council")[0].Dir)))
	state, err := recovery.ReadBackup(filepath.Join(disk, "data"), rosters)
	check(t, err)
	share := state.Key().Share(s.seed(&member{Dir: disk}))
	return func(e *record.Entry) bool {
		_, err := e.Open(share.Sign(e.Grant().Home.Statement(rosters.ID())).Value) // One share of one is the key.
		return err == nil
	}
}

// Bug 1413.
func TestAnOldDiskOfAGrownStandaloneOpensNoNewRegistration(t *testing.T) {
	tier.Timed(t)
	s := startStandalone(t, "HOPSCOTCH_EPOCH=4s")
	s.reconfigure("allow 127.0.0.0/8")
	s.browse(s.client)
	s.stop()
	opens := s.stealDisk()
	s.start()
	id, sitting := s.wallet().Identity, s.all("council")
	if entry, _ := s.registration(); !opens(entry) {
		t.Fatal("the disk does not open even its own network's registration")
	}
	for _, count := range []int{1, 2} {
		voters, changes := sitting, []string{}
		for range count {
			m, descriptor := s.candidate()
			sitting, changes = append(sitting, m), append(changes, "--add", descriptor)
		}
		s.amend(s.users, voters, changes...)
		s.healthy(sitting...)
	}
	eventually(t, "the old disk opens no registration", func() error {
		if entry, _ := s.registration(); opens(entry) {
			return errors.New("it does")
		}
		return nil
	})
	s.kill(s.client)
	s.run(s.client)
	s.browse(s.client)
	if now := s.wallet().Identity; now.Seed != id.Seed || len(now.Keys()) < 2 {
		t.Errorf("the user has %d keys; they paid: %v", len(now.Keys()), now.Seed != id.Seed)
	}
	s.client = s.newcomer(s.users)
	s.browse(s.client)
	if entry, _ := s.registration(); opens(entry) {
		t.Error("the old disk opens a newcomer's registration")
	}
}
