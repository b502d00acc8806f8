package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/council/recovery"
)

// pruneLogs removes the blocks that portals and gateways keep.
func (n *network) pruneLogs() {
	for _, m := range n.all("portal", "gateway") {
		files, _ := filepath.Glob(filepath.Join(m.Dir, "data", "blocks", "*", "*"))
		for _, file := range files {
			check(n.t, os.Remove(file))
		}
	}
}

// restoreWhole erases the stopped members' data, restores a backup, which must lose nothing, and starts them.
func (n *network) restoreWhole(backup string, council ...*member) {
	n.restoreWholeWith(nil, backup, council...)
}

func (n *network) restoreWholeWith(flags []string, backup string, council ...*member) {
	for _, m := range council {
		check(n.t, os.RemoveAll(filepath.Join(m.Dir, "data")))
	}
	for _, m := range council[:n.rosters().Roster().Threshold] {
		var said []byte
		eventually(n.t, "an operator declares the restore", func() (err error) {
			said, err = hopscotch(n.t, slices.Concat([]string{"restore", "--dir", m.Dir, "--network", n.file()}, flags, []string{backup})...)
			return err
		})
		check(n.t, contains(said, "Nothing is lost"))
		backup = filepath.Join(council[0].Dir, recovery.OriginFile)
	}
	n.run(council...)
	n.healthy(council...)
}

// Bug 1407. The members are killed while newcomers are being given homes, and a gateway loses its disk with them.
func TestARestoreKeepsEveryHomeThatWasGivenAndEveryVoucher(t *testing.T) {
	n := startDemo(t)
	council, backup := n.all("council"), filepath.Join(t.TempDir(), "data")
	n.stopAndCopy(council[0], backup)
	n.run(council[0])
	n.healthy(council[0])
	vouchers := make([]clienttest.Spare, 48)
	for i := range vouchers {
		vouchers[i] = n.buyVoucher()
	}

	ctx, lose := context.WithCancel(t.Context())
	given := make([]*clienttest.Identity, len(vouchers))
	var next, answered atomic.Int32
	var newcomers sync.WaitGroup
	for range 8 {
		r := n.errands()
		newcomers.Go(func() {
			for i := int(next.Add(1)); i < len(vouchers); i = int(next.Add(1)) { // The first stays a spare.
				for given[i] == nil && ctx.Err() == nil {
					answer, _ := r.RequestHome(ctx, clienttest.HomeRequest{Offer: &vouchers[i]})
					given[i] = answer.Identity
				}
				answered.Add(1)
			}
		})
	}
	for end := time.Now().Add(patience); answered.Load() < 16 && time.Now().Before(end); {
		time.Sleep(time.Millisecond)
	}
	n.kill(council...)
	lose()
	newcomers.Wait()
	gateway := n.all("gateway")[0]
	n.kill(gateway)
	check(t, os.RemoveAll(filepath.Join(gateway.Dir, "data")))
	n.run(gateway)
	n.restoreWhole(backup, council...)

	kept := 0
	for i, id := range given {
		if id != nil {
			kept++
			n.remembers(id)
		}
		if home := n.redeem(n.errands(), vouchers[i], nil).Home; id != nil && home != id.Home {
			t.Errorf("one voucher bought homes %d and %d", id.Home.ID, home.ID)
		}
	}
	if t.Logf("%d of %d had their homes before the loss", kept, len(given)); kept < 16 {
		t.Error("too few to show anything")
	}
	n.survivesItsRelay()
}

// The whole server goes back to a backup, and only the folder that log-copy leads to is left.
func TestOneServerWithACopyOfItsLogLosesNothing(t *testing.T) {
	s := startOneServer(t)
	council := s.all("council")[0]
	check(t, contains([]byte(healthOf(council)), "ok\nwarning: log: "+recovery.ErrNoLogCopy.Error()))
	check(t, os.Symlink(t.TempDir(), filepath.Join(council.Dir, recovery.LogCopyLink)))
	eventually(t, "it sees that the folder is on its own disk", func() error { return contains([]byte(healthOf(council)), "own disk") })

	s.end(syscall.SIGTERM, s.client)
	invite := func() string { return strings.TrimSpace(string(read(t, save(t, "invite", "--dir", s.client.Dir)))) }
	used, unused := invite(), invite()
	restore := s.backUpWhole()
	friend := s.unableToSolve(used)
	s.browse(friend)
	eventually(t, "the friend has saved its identity", func() error {
		if savedWallet(friend).Identity == nil {
			return errors.New("it has none")
		}
		return nil
	})
	restore("", "--vouch")
	s.remembers(s.walletOf(friend).Identity)
	s.browse(s.unableToSolve(unused))
	s.says(s.unableToSolve(used), "This invitation has already been used")
}

// Bug 4703. To read a pipe that nobody writes to hangs, as a mount does whose server is gone.
func TestALogCopyThatHangsDoesNotOutlastItsLink(t *testing.T) {
	s := startOneServer(t)
	council, hung := s.all("council")[0], t.TempDir()
	link := filepath.Join(council.Dir, recovery.LogCopyLink)
	check(t, errors.Join(syscall.Mkfifo(filepath.Join(hung, "network.json"), 0o600), os.Symlink(hung, link)))
	eventually(t, "it says that the folder hangs", func() error { return contains([]byte(healthOf(council)), "has not finished a write") })
	check(t, errors.Join(os.Symlink(t.TempDir(), link+".new"), os.Rename(link+".new", link)))
	s.healthy(council)
	s.redeem(s.errands(), s.buyVoucher(), nil)
}

// The backup is the one that an operator takes just before the upgrade. The blocks that follow it change the rules.
func TestABackupOfRevision3AndTheLogSinceLoseNothing(t *testing.T) {
	underRevision3(t, func(t *testing.T, n *network, _ string) {
		council, backup := n.all("council"), filepath.Join(t.TempDir(), "data")
		n.healthy(council...)
		n.kill(n.all("gateway", "portal")...) // so that none has a checkpoint beyond the backup, and lacks the blocks
		n.stopWhenCaughtUp(council[0])
		check(t, os.CopyFS(backup, os.DirFS(filepath.Join(council[0].Dir, "data"))))
		n.kill(slices.Concat(council[1:], n.all("node", "relay"), []*member{n.client})...)
		for _, m := range n.members {
			m.program = ""
		}
		n.run(n.members...)
		n.healthy(council...)
		later, spare := n.redeem(n.errands(), n.buyVoucher(), nil), n.buyVoucher()
		n.kill(council...)
		n.restoreWhole(backup, council...)
		n.remembers(n.wallet().Identity)
		n.remembers(later)
		n.redeem(n.errands(), spare, nil)
	})
}

// A member is replaced after the backup, so the blocks pass a roster, and the newest member cannot read the first of them.
func TestARestoreAcrossAChangeOfMembersLosesNothing(t *testing.T) {
	n := startDemo(t)
	sitting, backup := n.all("council"), filepath.Join(t.TempDir(), "data")
	n.stopAndCopy(sitting[1], backup)
	n.run(sitting[1])
	n.healthy(sitting[1])
	spare := n.buyVoucher()
	successor, descriptor := n.candidate()
	n.kill(sitting[0])
	file := n.amend(n.link(), sitting[1:], "--add", descriptor, "--remove", fingerprint(t, sitting[0]))
	n.healthy(successor)
	sitting = append(sitting[1:], successor)
	check(t, os.WriteFile(n.file(), read(t, file), 0o600))
	later := n.redeem(n.errands(), n.buyVoucher(), nil)
	n.kill(sitting...)
	// In so young a network it has caught up by blocks, and sent them all again. Its checkpoints go with them, since it may have been the first to send the last.
	witnesses := n.all("portal", "gateway")
	n.kill(witnesses...)
	for _, m := range witnesses {
		for _, name := range []string{"blocks/5", "checkpoint-5", "deposit-5"} {
			check(t, os.RemoveAll(filepath.Join(m.Dir, "data", name)))
		}
	}
	n.run(witnesses...)

	eventually(t, "the newest member's operator is told to leave it to another", func() error {
		said, err := hopscotch(t, "restore", "--dir", successor.Dir, "--network", file, backup)
		if err == nil {
			t.Fatalf("it went on without blocks that another operator can read:\n%s", said)
		}
		return contains([]byte(err.Error()), "joined later")
	})
	n.restoreWhole(backup, sitting[0], successor, sitting[1], sitting[2])
	n.remembers(later)
	n.redeem(n.errands(), spare, nil)
}
