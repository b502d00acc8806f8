package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/testbed/tier"
)

// backUpWhole copies every role's directory. The function that it returns puts them back, restores the council
// with a network file, or with the server's own if that is "", and returns the file of the new era.
func (s *standalone) backUpWhole() (restore func(file string, flags ...string) string) {
	t := s.t
	roles, backup := s.all("council", "gateway", "node", "portal", "relay"), t.TempDir()
	s.stop()
	for _, m := range roles {
		check(t, exec.Command("cp", "-a", m.Dir, backup).Run())
	}
	s.start()
	return func(file string, flags ...string) string {
		if !recovery.HasLogCopy(roles[0].Dir) {
			flags = append(flags, "--lossy")
		}
		s.stop()
		for _, m := range roles {
			check(t, os.RemoveAll(m.Dir))
			check(t, exec.Command("cp", "-a", filepath.Join(backup, m.Role), m.Dir).Run())
		}
		s.start()
		if file == "" {
			file = filepath.Join(s.dir, "network.json")
		}
		data := filepath.Join(t.TempDir(), "data")
		check(t, exec.Command("cp", "-a", filepath.Join(backup, "council", "data"), data).Run())
		eventually(t, "the restore is declared", func() error {
			_, err := hopscotch(t, append(append([]string{"restore", "--dir", roles[0].Dir, "--network", file}, flags...), data)...)
			return err
		})
		var declared record.Roster
		check(t, json.Unmarshal(read(t, roles[0].Dir, "restore.json"), &declared))
		eventually(t, "the gateway has the new era", func() error {
			file = save(t, "fetch", s.users)
			return contains(read(t, file), fmt.Sprintf(`"era": %d`, declared.Era))
		})
		s.healthy(roles[0])
		return file
	}
}

// On one server the gateway goes back with the council, so nothing there knows of an amendment that followed the backup.
func TestOneServersRestoreSignsNoRivalRoster(t *testing.T) {
	run := func(t *testing.T, kept bool) {
		s := startOneServer(t)
		restore := s.backUpWhole()
		file := s.amend(s.users, s.all("council"), "--client-effort", "2")
		user := s.newcomer(s.users)
		s.browse(user)
		s.end(syscall.SIGTERM, user)
		if !kept {
			file = ""
		}
		restored, err := record.ParseNetwork(read(t, restore(file)))
		check(t, err)
		invitation := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", user.Dir))))
		s.browse(s.unableToSolve(invitation))
		eventually(t, "whoever had the amendment has the new era", func() error {
			if r := savedWallet(user).Rosters; len(r) == 0 || r[len(r)-1].Hash() != restored.Roster().Hash() {
				return errors.New("its newest roster is another")
			}
			return nil
		})
	}
	t.Run("control, the newest network file was kept elsewhere", func(t *testing.T) { run(t, true) })
	t.Run("it was not", func(t *testing.T) { run(t, false) })
}

// Nor does anything there know of an earlier restore from the same backup.
func TestOneServersSecondRestoreSpendsNoVoucherTwice(t *testing.T) {
	tier.Slow(t)
	run := func(t *testing.T, kept bool) {
		s := startOneServer(t)
		restore := s.backUpWhole()
		file := restore("")
		inviter := s.newcomer(s.users)
		s.browse(inviter)
		s.end(syscall.SIGTERM, inviter)
		invitation := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", inviter.Dir))))
		s.browse(s.unableToSolve(invitation))
		if kept {
			restore(file, "--again")
		} else {
			restore("")
		}
		s.browse(s.newcomer(s.users))
		if onlineWithin(map[bool]time.Duration{true: 5 * time.Second, false: patience}[kept], s.unableToSolve(invitation)) {
			t.Error("one voucher has bought two identities")
		}
	}
	t.Run("control, the newest network file was kept elsewhere", func(t *testing.T) { run(t, true) })
	t.Run("it was not", func(t *testing.T) { run(t, false) })
}

// Both restores have the same origin.
func TestAClientDropsAnAmendmentFromBetweenTwoRestores(t *testing.T) {
	tier.Timed(t)
	s := startOneServer(t)
	restore := s.backUpWhole()
	restore("")
	s.amend(s.users, s.all("council"), "--client-effort", "2")
	user := s.newcomer(s.users)
	s.browse(user)
	s.end(syscall.SIGTERM, user)
	restore("")
	live, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "3")))
	check(t, err)
	s.run(user)
	if !holdsWithin(30*time.Second, func() bool {
		r := savedWallet(user).Rosters
		return len(r) > 0 && r[len(r)-1].Hash() == live.Roster().Hash()
	}) {
		t.Error("whoever had the lost amendment never learns the puzzle's price")
	}
}

// The client's era is later than the council's, and so is that of any voucher that it has or would buy.
func TestAClientTwoRestoresAheadGetsAHome(t *testing.T) {
	s := startOneServer(t)
	restore := s.backUpWhole()
	restore(restore(""), "--again")
	user := s.newcomer(s.users)
	s.browse(user)
	s.end(syscall.SIGTERM, user)
	restore("")
	invitation := strings.TrimSpace(string(read(t, save(t, "invite", "--dir", user.Dir))))
	s.browse(s.unableToSolve(invitation))
}

func offerRoster(t *testing.T, n *record.Network, roster record.Roster) {
	stranger := rpc.NewClient(n, rpc.PoolConfig{Dial: new(host.Host).Dial})
	defer stranger.Close()
	_, err := stranger.Ask(t.Context(), roster.Members[0].Peer, &control.OfferRoster{Roster: roster})
	check(t, err)
}

func TestARosterFromBetweenTwoRestoresStopsNoServer(t *testing.T) {
	s := startOneServer(t)
	restore := s.backUpWhole()
	restore("")
	lost, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "2")))
	check(t, err)
	restore("")
	for _, roster := range lost.Rosters(1) {
		offerRoster(t, lost, roster)
	}
	s.browse(s.newcomer(s.users))
	s.healthy(s.all("council")[0])
}

// The member stops when it is shown an amendment of its own that it has forgotten. Its operator must be told how to go on, and lose nobody by that.
func TestOneServerGivesAdviceWhenItStopsLater(t *testing.T) {
	s := startOneServer(t)
	restore, council := s.backUpWhole(), s.all("council")[0]
	n, err := record.ParseNetwork(read(t, restore("")))
	check(t, err)
	user := s.newcomer(s.users)
	s.browse(user)
	s.end(syscall.SIGTERM, user)
	home := s.walletOf(user).Identity.Home

	var seed record.Seed
	check(t, seed.UnmarshalText(bytes.TrimSpace(read(t, council.Dir, "key"))))
	forgotten := *n.Roster()
	forgotten.Version++
	forgotten.Signatures = []record.Vote{{Member: 1, Signature: seed.Signer().Sign(forgotten.Statement(n.ID()))}}
	offerRoster(t, n, forgotten)
	eventually(t, "it gives advice", func() error {
		return contains(read(t, s.dir, "standalone", "standalone.log"), "Waiting for the council: council: the council once decided")
	})

	data := filepath.Join(t.TempDir(), "data")
	check(t, exec.Command("cp", "-a", filepath.Join(council.Dir, "data"), data).Run())
	eventually(t, "the restore is declared", func() error {
		_, err := hopscotch(t, "restore", "--lossy", "--dir", council.Dir, "--network", filepath.Join(s.dir, "network.json"), data)
		return err
	})
	s.browse(s.newcomer(s.users))
	s.run(user)
	if s.browse(user); s.walletOf(user).Identity.Home != home {
		t.Error("a user from after the second restore has lost its home")
	}
}

// The operator has the founding network file, and no gateway is asked, as when all that it lists have been replaced.
func TestARestoreUsesTheRostersInItsBackup(t *testing.T) {
	s := startOneServer(t)
	council, founding := s.all("council")[0], save(t, "fetch", s.users)
	amended, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "2")))
	check(t, err)
	data, backup := filepath.Join(council.Dir, "data"), filepath.Join(t.TempDir(), "data")
	eventually(t, "the member has saved the amendment", func() error {
		file, _ := os.ReadFile(filepath.Join(data, "network.json"))
		return contains(file, `"version": 1`)
	})
	s.stop()
	check(t, exec.Command("cp", "-a", data, backup).Run())

	// restore acts as an operator who has lost the data and declared nothing yet.
	restore := func(from string) error {
		check(t, os.RemoveAll(data))
		check(t, os.RemoveAll(filepath.Join(council.Dir, "restore.json")))
		check(t, os.RemoveAll(filepath.Join(council.Dir, "restore-from")))
		if _, err := hopscotch(t, "restore", "--lossy", "--dir", council.Dir, "--network", founding, "--without", amended.Roster().Gateways[0].URL, "--newest", from); err != nil {
			return err
		}
		var declared record.Roster
		check(t, json.Unmarshal(read(t, council.Dir, "restore.json"), &declared))
		if err := amended.Follows(declared); err != nil {
			t.Errorf("from %s it declared roster %d: %v", filepath.Base(from), declared.Version, err)
		}
		return nil
	}
	check(t, restore(backup))
	check(t, restore(filepath.Join(council.Dir, "origin")))
	check(t, os.Remove(filepath.Join(backup, "network.json")))
	_ = restore(backup) // It may refuse a copy that has the amendment only in its ledger, but must sign no rival.
}

// Here the backup is older than the amendment too, so the restore hears from nobody who could know of it.
func TestARestoreThatAsksNoGatewaySignsNoRival(t *testing.T) {
	s := startOneServer(t)
	council, founding := s.all("council")[0], save(t, "fetch", s.users)
	data, backup := filepath.Join(council.Dir, "data"), filepath.Join(t.TempDir(), "data")
	s.stop()
	check(t, exec.Command("cp", "-a", data, backup).Run())
	s.start()
	s.healthy(council)
	amended, err := record.ParseNetwork(read(t, s.amend(s.users, s.all("council"), "--client-effort", "2")))
	check(t, err)
	s.stop()
	check(t, os.RemoveAll(data))
	if _, err := hopscotch(t, "restore", "--lossy", "--dir", council.Dir, "--network", founding, "--without", amended.Roster().Gateways[0].URL, backup); err != nil {
		return // It may refuse.
	}
	var declared record.Roster
	check(t, json.Unmarshal(read(t, council.Dir, "restore.json"), &declared))
	if err := amended.Follows(declared); err != nil {
		t.Errorf("it declared roster %d: %v", declared.Version, err)
	}
}
