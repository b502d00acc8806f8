package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/uplink"
)

// In these tests the programs of revision 2 write every role's data, and this tree's open it in place.

var buildRevision2 = sync.OnceValue(func() error {
	dir := filepath.Join(binDir, "revision2")
	if out, err := exec.Command("../deploy/build-replay", dir, "./cmd/hopscotchd").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return os.Rename(filepath.Join(dir, "hopscotch-replay"), filepath.Join(binDir, "hopscotch-replay"))
})

// revision2 returns the path of that revision's hopscotchd.
func revision2(t *testing.T) string {
	need(t, "git")
	check(t, buildRevision2())
	return filepath.Join(binDir, "revision2", "hopscotchd")
}

func printedByRevision2(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.Command(revision2(t), args...).Output()
	check(t, err)
	return strings.TrimSpace(string(out))
}

// startRevision2 starts a demo of that revision.
func startRevision2(t *testing.T, flags ...string) *network {
	n := newNetwork(t, flags...)
	n.program = revision2(t)
	n.start()
	return n
}

func (n *network) awaitSpare() {
	eventually(n.t, "the client has a spare voucher", func() error {
		if w := savedWallet(n.client); w.Identity == nil || len(w.Spares) == 0 {
			return errors.New("it has none")
		}
		return nil
	})
}

func TestAnUpgradeKeepsHomesVouchersInvitationsAndLinks(t *testing.T) {
	tier.Slow(t)
	n := startRevision2(t, "--epoch", "1m") // A spare is made within an epoch.
	portals, private := n.all("portal"), n.newRelay()
	n.end(syscall.SIGTERM, portals...)
	for _, m := range portals {
		m.program, m.Args = n.program, append(m.Args, "--private-relays", "2")
	}
	private.program, private.Args = n.program, append(private.Args, "--private")
	n.run(append(portals, private)...)
	n.awaitState(private, relay.Serving)
	privateLink := printedByRevision2(t, "share", "--dir", private.Dir)
	unused := printedByRevision2(t, "invite", "--dir", n.client.Dir)
	used := printedByRevision2(t, "invite", "--dir", n.client.Dir)
	friend := n.newMember("client", "socks")
	friend.program, friend.Args = n.program, append(friend.Args, used, "--socks", friend.Addrs["socks"], "--puzzle-cap", "1ns")
	n.run(friend)
	n.browse(friend)
	n.awaitSpare()
	friendsHome := n.walletOf(friend).Identity.Home
	n.kill(n.members...)
	before := n.wallet()

	// Members are killed at every stage, each at its own.
	council := n.all("council")
	for life := 50 * time.Millisecond; life < 4*time.Second; life += life / 3 {
		n.run(council...)
		for _, m := range council {
			time.Sleep(life / time.Duration(len(council)))
			n.kill(m)
		}
		if life == 50*time.Millisecond { // The rest are their witnesses.
			for _, m := range n.all("gateway", "portal", "node", "relay") {
				m.program = ""
				n.run(m)
			}
		}
	}
	n.run(council...)
	n.healthy(n.all("council", "gateway", "portal", "node", "relay")...)

	friend.program, n.client.Args = "", append(n.client.Args, "--puzzle-cap", "1ns")
	n.run(n.client, friend)
	n.browse(n.client)
	n.browse(friend)
	after := n.wallet()
	same := func(a, b clienttest.Spare) bool { return a.Seed == b.Seed }
	if after.Identity.Seed != before.Identity.Seed || !slices.EqualFunc(after.Spares, before.Spares, same) || n.walletOf(friend).Identity.Home != friendsHome {
		t.Error("a client lost its home or a voucher")
	}
	if found := n.relay().Addrs["listen"]; found != before.Relays[0].Contact.Addr.String() {
		t.Error("the upgrade revealed another relay")
	}
	_, err := n.errands().RequestHome(t.Context(), clienttest.HomeRequest{Offer: &before.Spares[0]})
	check(t, err)
	n.browse(n.unableToSolve(unused))
	n.says(n.unableToSolve(used), "This invitation has already been used")
	n.uses(n.unableToSolve(privateLink), private)
	n.browse(n.newcomer(n.client.Args[1]))
	n.survivesItsRelay()

	// The members have no more need of hopscotch-replay.
	alone := filepath.Join(t.TempDir(), "hopscotchd")
	shell(t, `cp "$1" "$2"`, binary(t, "council"), alone)
	for _, m := range council {
		n.kill(m)
		m.program = alone
		n.run(m)
		n.healthy(m)
	}
}

// The first member is left far behind, and the last is upgraded only after the switch.
func TestMembersCanBeUpgradedOneAtATime(t *testing.T) {
	n := startRevision2(t)
	council, home := n.all("council"), n.wallet().Identity.Home
	n.kill(council[0])
	invitation := printedByRevision2(t, "invite", "--dir", n.client.Dir)
	friend := n.newMember("client", "socks")
	friend.program, friend.Args = n.program, append(friend.Args, invitation, "--socks", friend.Addrs["socks"], "--puzzle-cap", "1ns")
	n.run(friend)
	n.browse(friend)
	identity := n.walletOf(friend).Identity

	n.run(council[0])
	for _, m := range slices.Concat(council[1:3], n.all("gateway", "node", "portal", "relay"), []*member{n.client}) {
		n.kill(m)
		n.run(m)
	}
	n.healthy(council[:3]...)
	n.kill(council[3])
	n.run(council[3])
	n.healthy(council...)
	n.kill(council[1]) // Nothing can now pass without the first and the last.
	n.browse(n.client)
	n.browse(n.newcomer(n.link()))
	_, err := n.errands().RequestHome(t.Context(), clienttest.HomeRequest{Identity: identity})
	if err != nil || n.wallet().Identity.Home != home {
		t.Errorf("a home was lost: %v", err)
	}
}

func TestABackupOfRevision2IsRestored(t *testing.T) { startRevision2(t).restoresWhatItWrote() }

// restoresWhatItWrote stops a network of older programs, and has this tree's restore one member's data.
func (n *network) restoresWhatItWrote() {
	t := n.t
	council, identity := n.all("council"), n.wallet().Identity
	n.healthy(council...)
	n.kill(n.members...)
	backup := filepath.Join(t.TempDir(), "data")
	check(t, os.CopyFS(backup, os.DirFS(filepath.Join(council[0].Dir, "data"))))
	for _, m := range council {
		check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
	}
	n.run(n.members...)
	for _, m := range council[:3] {
		eventually(t, "the restore is declared", func() error {
			_, err := hopscotch(t, "restore", "--lossy", "--dir", m.Dir, "--network", n.file(), backup)
			return err
		})
		backup = filepath.Join(council[0].Dir, "origin")
	}
	n.healthy(council...)
	n.browse(n.newcomer(n.link()))
	eventually(t, "the council knows the identity", func() error {
		_, err := n.errands().RequestHome(t.Context(), clienttest.HomeRequest{Identity: identity})
		return err
	})
}

func TestOneServerIsUpgradedByARestart(t *testing.T) {
	s := &standalone{network: newNetwork(t), ip: netip.AddrFrom4([4]byte{127, byte(1 + rand.N(240)), 99, byte(2 + rand.N(253))})}
	s.program = revision2(t)
	s.start("HOPSCOTCH_PUZZLE_KIB=64", "HOPSCOTCH_CLIENT_EFFORT=8")
	s.reconfigure("allow 127.0.0.1/32")
	check(t, json.Unmarshal(read(t, s.dir, "members.json"), &s.members))
	s.client = s.members[0]
	s.client = s.newMember("client", "socks")
	s.client.program, s.client.Args = s.program, append(s.client.Args, s.users, "--socks", s.client.Addrs["socks"])
	s.run(s.client)
	s.browse(s.client)
	identity, users, volunteers := s.wallet().Identity.Seed, s.users, s.volunteers
	s.end(syscall.SIGTERM, s.client)
	s.stop()

	s.program, s.client.program = "", ""
	s.start()
	s.run(s.client)
	s.browse(s.client)
	s.browse(s.newcomer(users))
	forUsers, err := record.ParseLink(users) // Only their spelling may change.
	check(t, err)
	forVolunteers, err := uplink.ParseLink(volunteers)
	check(t, err)
	if s.wallet().Identity.Seed != identity || s.users != forUsers.String() || s.volunteers != forVolunteers.String() {
		t.Error("the client lost its home, or a link has changed")
	}
}

// Revision 1 writes the data. Revision 2 opens it and passes the amendment that the changelog asks for.
func TestDataOfRevision1OpensByWayOfRevision2(t *testing.T) {
	tier.Timed(t)
	n, tree := newNetwork(t, "--epoch", "1m"), t.TempDir()
	second := revision2(t)
	shell(t, `git -C .. archive 02eded9ca7c3b9f5a92808fd8ac752f2b272087a go.mod go.sum client cmd deploy internal | tar -xC "$1"
		go build -C "$1" -trimpath -buildvcs=false -ldflags "-s -w" ./cmd/hopscotchd`, tree)
	n.program = filepath.Join(tree, "hopscotchd")
	n.start()
	invitation, err := exec.Command(n.program, "invite", "--dir", n.client.Dir).Output()
	check(t, err)
	n.awaitSpare()
	n.kill(n.members...)
	before, link := n.wallet(), n.client.Args[1]

	for _, m := range n.members {
		m.program = second
	}
	n.client.Args = append(n.client.Args, "--puzzle-cap", "1ns")
	n.run(n.members...)
	n.browse(n.client)
	amendment := filepath.Join(tree, "amendment")
	check(t, os.WriteFile(amendment, []byte(printedByRevision2(t, "amend", "--network", n.file())), 0o600))
	founded := printedByRevision2(t, "fetch", link)
	for _, m := range n.all("council") {
		printedByRevision2(t, "approve", "--dir", m.Dir, "--network", n.file(), "--yes", amendment)
	}
	if !holdsWithin(patience, func() bool { return printedByRevision2(t, "fetch", link) != founded }) {
		t.Fatal("the amendment did not pass")
	}
	n.healthy(n.all("council")...)
	n.kill(n.members...)

	for _, m := range n.members {
		m.program = ""
	}
	n.run(n.members...)
	n.healthy(n.all("council", "gateway", "portal", "node", "relay")...)
	n.browse(n.client)
	if n.wallet().Identity.Seed != before.Identity.Seed {
		t.Error("the client lost its home")
	}
	n.remembers(before.Identity)
	n.redeem(n.errands(), before.Spares[0], nil)
	n.browse(n.unableToSolve(strings.TrimSpace(string(invitation))))
	n.browse(n.newcomer(link))
}
