package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// In these tests the two releases of revision 3 write every role's data, and this tree's programs open it in place.

var revision3 = map[string]func() (string, error){"ec0de8b0": buildRelease("ec0de8b0"), "bb53a529": buildRelease("bb53a529")}

// buildRelease returns a function that builds a commit's hopscotchd once, and returns its path.
func buildRelease(commit string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		const script = `set -euo pipefail; mkdir -p "$1"
			git -C .. archive "$2" go.mod go.sum client cmd deploy internal | tar -xC "$1"
			go build -C "$1" -trimpath -buildvcs=false -ldflags "-s -w" ./cmd/hopscotchd`
		tree := filepath.Join(binDir, commit)
		if out, err := exec.Command("bash", "-c", script, "bash", tree, commit).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%w: %s", err, out)
		}
		return filepath.Join(tree, "hopscotchd"), nil
	})
}

// underRevision3 runs a test on a demo of each release.
func underRevision3(t *testing.T, test func(t *testing.T, n *network, old string)) {
	for commit := range revision3 {
		t.Run(commit, func(t *testing.T) {
			n := startRevision3(t, commit)
			test(t, n, n.program)
		})
	}
}

func startRevision3(t *testing.T, commit string) *network {
	need(t, "git")
	short, err := os.MkdirTemp("", "old") // The test's own name would make the path of the client's socket too long.
	check(t, err)
	t.Cleanup(func() { os.RemoveAll(short) })
	n := newNetwork(t)
	n.dir = short
	n.program, err = revision3[commit]()
	check(t, err)
	n.start()
	return n
}

func TestAProgramOfRevision3IsToldToUpdateAndSpendsNothing(t *testing.T) {
	underRevision3(t, func(t *testing.T, n *network, old string) {
		invitation, err := exec.Command(old, "invite", "--dir", n.client.Dir).Output()
		check(t, err)
		identity, oldRelay := n.wallet().Identity, n.newRelay()
		oldRelay.program = old
		n.run(oldRelay)
		n.healthy(oldRelay)
		council := n.all("council")
		for _, m := range slices.Concat(council, n.all("gateway", "node", "portal", "relay")) {
			if m != oldRelay {
				n.kill(m)
				m.program = ""
				n.run(m)
			}
			if m.Role == "council" {
				n.healthy(m)
			}
		}
		n.remembers(identity)
		n.browse(n.newcomer(n.link()))

		friend := n.newMember("client", "socks")
		friend.program, friend.Args = old, append(friend.Args, strings.TrimSpace(string(invitation)), "--socks", friend.Addrs["socks"], "--puzzle-cap", "1ns")
		n.run(friend)
		eventually(t, "a member has turned the old client away", func() error {
			status, _ := exec.Command(old, "status", "--dir", friend.Dir).Output()
			return contains(status, "The servers that hand out relays are busy or down") // Only a roster can tell it more.
		})

		n.amend(n.link(), council, "--min-revision", fmt.Sprint(record.OldestRevision))
		n.says(friend, "too old for the network")
		n.says(oldRelay, "too old for the network")
		n.kill(n.client)
		n.client.program = ""
		n.run(n.client)
		if savedWallet(friend).Identity != nil {
			t.Error("an old client was given a home")
		}

		n.kill(friend)
		friend.program = ""
		n.run(friend)
		n.browse(friend) // It cannot solve a puzzle, so the invitation was still good.
		n.browse(n.client)
		if n.wallet().Identity.Seed != identity.Seed {
			t.Error("the updated client lost its home")
		}
		for _, m := range council { // Each loads what it saved across the change of rules.
			n.kill(m)
			n.run(m)
			n.healthy(m)
		}
		n.remembers(identity)
		n.remembers(n.walletOf(friend).Identity)
	})
}

func TestABackupOfRevision3IsRestored(t *testing.T) {
	underRevision3(t, func(_ *testing.T, n *network, _ string) { n.restoresWhatItWrote() })
}

// The members are upgraded on disks from before a home was given. Only what one kind of witness saved in revision 3 can show that.
func TestCheckpointsOfRevision3StopACouncilThatHasGoneBack(t *testing.T) {
	tier.Timed(t)
	for witness, blank := range map[string]string{"portal": "gateway", "gateway": "portal"} {
		t.Run(witness, func(t *testing.T) {
			n := startRevision3(t, "bb53a529")
			council := n.all("council")
			n.kill(council...)
			for _, m := range council {
				m.program = n.program
				shell(t, `cp -a "$1/data" "$1/earlier"`, m.Dir)
			}
			n.run(council...)
			for range 3 {
				newcomer := n.newMember("client", "socks")
				newcomer.program, newcomer.Args = n.program, append(newcomer.Args, n.link(), "--socks", newcomer.Addrs["socks"])
				n.run(newcomer)
				n.browse(newcomer)
			}
			servers := n.all("council", "gateway", "portal")
			n.kill(servers...)
			for _, m := range council {
				m.program = ""
				shell(t, `rm -r "$1/data"; mv "$1/earlier" "$1/data"; : >"$1/council.log"`, m.Dir)
			}
			for _, m := range n.all(blank) {
				check(t, os.RemoveAll(filepath.Join(m.Dir, "data")))
			}
			n.run(servers...)
			for _, m := range council {
				eventually(t, "a member says that the council has gone back", func() error {
					return contains(read(t, m.Dir, "council.log"), "it has gone back")
				})
			}
			if onlineWithin(5*time.Second, n.newcomer(n.link())) {
				t.Error("a council that had gone back gave a home")
			}
		})
	}
}
