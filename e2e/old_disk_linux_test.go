package e2e

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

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

func (s *standalone) awaitNewKeys(opens func(*record.Entry) bool) {
	s.t.Helper()
	eventually(s.t, "the old disk opens no registration", func() error {
		if entry, _ := s.registration(); opens(entry) {
			return errors.New("it does")
		}
		return nil
	})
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
	s.awaitNewKeys(opens)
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

// The user updates last, when the keys have changed and their relay has been replaced.
func TestANetworkThatGrewUnderRevision4DrawsNewKeysAtItsUpgrade(t *testing.T) {
	tier.Timed(t)
	need(t, "git")
	old, err := firstWithLogs()
	check(t, err)
	s := &standalone{network: newNetwork(t), ip: netip.AddrFrom4([4]byte{127, byte(1 + rand.N(240)), 99, byte(2 + rand.N(253))})}
	s.program = old
	s.start("HOPSCOTCH_PUZZLE_KIB=64", "HOPSCOTCH_CLIENT_EFFORT=8", "HOPSCOTCH_EPOCH=5s")
	s.reconfigure("allow 127.0.0.0/8")
	check(t, json.Unmarshal(read(t, s.dir, "members.json"), &s.members))
	s.client = s.members[0]
	s.stop()
	opens := s.stealDisk()
	s.start()
	founder := s.all("council")
	second, descriptor := s.candidate()
	s.end(syscall.SIGTERM, second)
	second.program = old
	s.run(second)
	s.amend(s.users, founder, "--add", descriptor)
	s.healthy(second)
	s.client = s.newMember("client", "socks")
	s.client.program, s.client.Args = old, append(s.client.Args, s.users, "--socks", s.client.Addrs["socks"])
	s.run(s.client)
	s.browse(s.client)
	id := s.wallet().Identity

	s.end(syscall.SIGTERM, second)
	s.stop()
	s.program, second.program = "", ""
	s.run(second)
	s.start()
	s.awaitNewKeys(opens)
	s.browse(s.client)
	check(t, contains([]byte(healthOf(second)), "--min-revision 5"))

	s.friendsRelay()
	s.stop()
	check(t, os.Remove(filepath.Join(s.dir, "relay.conf")))
	s.start()
	if holdsWithin(30*time.Second, func() bool {
		get(s.client.Addrs["socks"], "http://"+s.all("gateway")[0].Addrs["listen"]) // so that it wants a relay
		return s.wallet().Identity.Seed != id.Seed
	}) {
		t.Fatal("the old client paid to leave a relay that it had no key for")
	}
	s.end(syscall.SIGTERM, s.client)
	s.client.program = ""
	s.run(s.client)
	s.browse(s.client)
	if entry, _ := s.registration(); opens(entry) || s.wallet().Identity.Seed != id.Seed {
		t.Error("the old disk opens the successor's registration, or the user paid")
	}
}
