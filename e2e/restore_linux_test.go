package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/council/recovery"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/testbed/tier"
)

// stopAndCopy backs up a member once it has all that the others had. They decide without it, so it may lack the client's identity.
// It waits until the ledger has heard that the client's relay has registered, or a restore would take that seat away.
func (n *network) stopAndCopy(kept *member, backup string) {
	network := n.rosters()
	eventually(n.t, "the copy has the client's relay as registered", func() error {
		n.stopWhenCaughtUp(kept)
		scratch := n.t.TempDir()
		check(n.t, os.CopyFS(scratch, os.DirFS(filepath.Join(kept.Dir, "data"))))
		s, err := recovery.ReadBackup(scratch, network)
		check(n.t, err)
		for r := range s.Seating().Relays() {
			if r.Users > 0 && slices.ContainsFunc(s.Seating().Seats(r.Key, s.Seating().Epoch()), func(st seating.Seat) bool { return st.Unused }) {
				n.t.Log("the seat is still unused")
				n.run(kept)
				n.healthy(kept)
				return errors.New("its seat is unused")
			}
		}
		return nil
	})
	check(n.t, os.CopyFS(backup, os.DirFS(filepath.Join(kept.Dir, "data"))))
}

func (n *network) stopWhenCaughtUp(kept *member) {
	for _, m := range n.all("council") {
		height := figureOf(n.t, m, "council_height")
		if !holdsWithin(patience, func() bool { return figureOf(n.t, kept, "council_height") >= height }) {
			n.t.Fatal("a member stays behind")
		}
	}
	n.kill(kept)
}

// The copy knows neither the new member nor the directories that were issued since.
// Only the gateways can tell of them, and one is dead while the other is late.
func TestRestoringACopyFromBeforeAnAmendment(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	sitting, gateways, ahead := n.all("council"), n.all("gateway"), n.rosters().Params().Ahead
	kept, backup := sitting[1], filepath.Join(t.TempDir(), "data")
	n.stopAndCopy(kept, backup)
	n.run(kept)
	n.healthy(kept)

	old := sitting[0]
	successor, descriptor := n.candidate()
	n.kill(old)
	file := n.amend(n.link(), sitting[1:], "--add", descriptor, "--remove", fingerprint(t, old))
	amended, err := record.ParseNetwork(read(t, file))
	check(t, err)
	n.healthy(successor)
	sitting = append(sitting[1:], successor)

	issued := func(epoch uint32) (d placement.Directory) {
		eventually(t, fmt.Sprint("the new member serves epoch ", epoch), func() error {
			return n.ask(amended.Roster().Members[3].Peer, &control.AskDirectory{Epoch: epoch}).Decode(&d)
		})
		_, err := d.Verify(amended)
		check(t, err)
		return d
	}
	last := n.errands().Epoch() + ahead + 1
	lost := issued(last)
	mirror := gatewayhttp.New(amended.Roster().Gateways[0], new(host.Host).Dial)
	defer mirror.Close()
	eventually(t, "the gateway that will return has it", func() error {
		reply, err := mirror.Ask(t.Context(), &control.AskDirectory{Epoch: last})
		return cmp.Or(err, reply.Decode(new(placement.Directory)))
	})

	n.kill(append(gateways, sitting...)...)
	for _, m := range sitting {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
		m.Args = append(m.Args, "--network", file)
	}
	n.pruneLogs()
	n.run(sitting...)
	restore := func(m *member, args ...string) error {
		_, err := hopscotch(t, append([]string{"restore", "--lossy", "--dir", m.Dir, "--network", file}, args...)...)
		return err
	}
	dead := amended.Roster().Gateways[1].URL
	if restore(kept, "--without", dead, "--newest", backup) == nil {
		t.Fatal("the restore did not wait for the late gateway")
	}
	n.run(gateways[0])
	// The gateway that answers may have been replaced while it was down, by a roster that only the dead one had.
	eventually(t, "the restore asks for the operator's word", func() error {
		err := restore(kept, "--without", dead, backup)
		if err == nil {
			t.Fatal("one gateway's word was enough")
		}
		return contains([]byte(err.Error()), "add --newest")
	})
	eventually(t, "the first operator declares the restore", func() error { return restore(kept, "--without", dead, "--newest", backup) })
	if restore(sitting[1], filepath.Join(kept.Dir, "origin")) == nil {
		t.Fatal("the restore did without the dead gateway, unasked")
	}
	for _, m := range sitting[1:3] {
		check(t, restore(m, "--without", dead, "--newest", filepath.Join(kept.Dir, "origin")))
	}
	n.healthy(sitting...)
	if !issued(last).Header.Same(lost.Header) {
		t.Error("an epoch has two directories")
	}

	n.kill(kept) // Nothing can now pass without the new member.
	n.browse(n.client)
	issued(last + 1)
	n.healthy(gateways[0])
	n.browse(n.client)

	// Were every member to go back to the era before, only a gateway could tell them.
	n.kill(sitting[1:]...)
	check(t, os.RemoveAll(filepath.Join(kept.Dir, "data")))
	check(t, os.CopyFS(filepath.Join(kept.Dir, "data"), os.DirFS(backup)))
	n.run(kept)
	eventually(t, "a member on a disk of the era before learns of this one", func() error {
		saved, _ := os.ReadFile(filepath.Join(kept.Dir, "data", "network.json"))
		if known, err := record.ParseNetwork(saved); err != nil || known.Roster().Era == 0 {
			return errors.New("its saved rosters are older")
		}
		return nil
	})
}

// The council is lost before any gateway has fetched its newest directory.
func TestARestoreRecallsADirectoryFromItsDraft(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	sitting, gateways, network := n.all("council"), n.all("gateway"), n.rosters()
	kept, backup, file := sitting[1], filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "network.json")
	n.stopAndCopy(kept, backup)
	last := n.errands().Epoch() + network.Params().Ahead + 1
	var lost placement.Directory
	eventually(t, "a directory is issued that the copy lacks", func() error {
		return n.ask(network.Roster().Members[0].Peer, &control.AskDirectory{Epoch: last}).Decode(&lost)
	})
	n.kill(slices.Concat(gateways, sitting[:1], sitting[2:])...)
	for _, g := range gateways {
		os.Remove(filepath.Join(g.Dir, "data", fmt.Sprint("directory-", last)))
	}
	n.pruneLogs()
	n.run(gateways...)
	check(t, os.WriteFile(file, network.File(), 0o600))
	for _, m := range sitting[1:3] {
		eventually(t, "an operator declares the restore", func() error {
			_, err := hopscotch(t, "restore", "--lossy", "--dir", m.Dir, "--network", file, backup)
			return err
		})
		backup = filepath.Join(kept.Dir, "origin")
	}
	origins, _ := filepath.Glob(filepath.Join(sitting[2].Dir, "data", "ledger", "origin-*"))
	s, err := state.Load(network, read(t, origins[len(origins)-1]))
	check(t, err)
	if !slices.ContainsFunc(s.Drafts(), func(d *placement.Table) bool { return d.Header().Same(lost.Header) }) {
		t.Error("the origin does not have that directory")
	}
}

// The gateways hide a directory from the restore, though nodes, portals and relays have it.
func TestADirectoryThatGatewaysHideFromARestoreGivesWay(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "10s")
	sitting, gateways, portals, network := n.all("council"), n.all("gateway"), n.all("portal"), n.rosters()
	kept, backup, file := sitting[1], filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "network.json")
	n.stopAndCopy(kept, backup)
	hidden := n.errands().Epoch() + network.Params().Ahead + 1
	heldBy := func(m *member) (d placement.Directory, err error) {
		saved, _ := os.ReadFile(filepath.Join(m.Dir, "data", map[string]string{"portal": "mirror"}[m.Role], fmt.Sprint("directory-", hidden)))
		err = wire.Unmarshal(saved, &d)
		return d, err
	}
	var lost placement.Directory
	for _, p := range portals {
		eventually(t, "a portal has a directory that the copy lacks", func() (err error) {
			lost, err = heldBy(p)
			return err
		})
	}
	n.kill(slices.Concat(gateways, portals, sitting[:1], sitting[2:])...)
	for _, m := range slices.Concat(gateways, sitting) {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
	}
	n.run(gateways...)
	check(t, os.WriteFile(file, network.File(), 0o600))
	for _, m := range sitting {
		eventually(t, "an operator declares the restore", func() error {
			_, err := hopscotch(t, "restore", "--dir", m.Dir, "--network", file, "--lossy", backup)
			return err
		})
		backup = filepath.Join(sitting[0].Dir, "origin")
	}
	n.run(slices.Concat(portals, sitting)...)
	n.healthy(sitting...)
	restored, err := record.ParseNetwork(read(t, kept.Dir, "data", "network.json"))
	check(t, err)
	if _, err := lost.Verify(restored); err == nil {
		t.Fatal("the hidden directory is still valid")
	}
	for _, m := range slices.Concat(gateways, portals) {
		eventually(t, "a mirror has the new era's in its place", func() error {
			d, _ := heldBy(m)
			_, err := d.Verify(restored)
			return err
		})
	}
	time.Sleep(time.Until(network.Params().Start(hidden)))
	eventually(t, "a lookup finds the relay", func() error {
		_, err := hopscotch(t, "lookup", "--dir", n.client.Dir)
		return err
	})
	if epoch := network.Params().EpochAt(time.Now()); epoch != hidden {
		t.Errorf("no lookup worked in epoch %d, only in %d", hidden, epoch)
	}
	n.healthy(slices.Concat(gateways, portals)...)
	n.browse(n.client)
}

// The members run as a user of their own, as under systemd, and only root can read what it restores from.
func TestRootRestoresFromFilesOfItsOwn(t *testing.T) {
	if os.Getuid() != 0 {
		t.Skip("needs root")
	}
	n := startDemo(t)
	sitting, private := n.all("council"), t.TempDir()
	backup, file := filepath.Join(private, "data"), filepath.Join(private, "network.json")
	check(t, os.Chmod(private, 0o700))
	check(t, os.WriteFile(file, n.rosters().File(), 0o600))
	n.stopAndCopy(sitting[0], backup)
	n.kill(sitting[1:]...)
	for _, m := range sitting[:2] {
		dir, err := os.MkdirTemp("", "hopscotch-member-")
		check(t, err)
		t.Cleanup(func() { os.RemoveAll(dir) })
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
		check(t, exec.Command("cp", "-aT", m.Dir, dir).Run())
		check(t, exec.Command("chown", "-R", "65534:65534", dir).Run())
		eventually(t, "root declares the restore", func() error {
			_, err := hopscotch(t, "restore", "--dir", dir, "--network", file, backup)
			return err
		})
		backup = filepath.Join(private, "origin")
		check(t, os.WriteFile(backup, read(t, dir, "origin"), 0o600))
	}
}
