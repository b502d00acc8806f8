package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/varnia/trial"
)

// These tests run this revision of the protocol beside the next, as it is imagined in
// internal/varnia/trial/builds/future.toml. The test's own process is of this revision.

const futureField = "a field of revision 6"

var compileFuture = sync.OnceValue(func() error {
	builds, err := trial.Builds()
	if err != nil {
		return err
	}
	return builds["future"].Compile(context.Background(), filepath.Join(binDir, "future"), "hopscotchd")
})

// future returns the path of the next revision's hopscotchd.
func future(t *testing.T) string {
	check(t, compileFuture())
	return filepath.Join(binDir, "future", "hopscotchd")
}

// runFuture is run with the next revision's program.
func (n *network) runFuture(members ...*member) {
	for _, m := range members {
		m.PID = spawn(n.t, filepath.Join(m.Dir, m.Role+".log"), n.env, future(n.t), m.Args...).Process.Pid
	}
}

// passAmendment has the voters, which run the next revision, pass a changed roster.
// This revision's operator cannot approve it.
func (n *network) passAmendment(voters []*member, change func(*record.Roster)) {
	t, next, file := n.t, *n.rosters().Roster(), filepath.Join(n.dir, "amendment.json")
	next.Version++
	change(&next)
	text, _ := json.Marshal(next)
	check(t, os.WriteFile(file, text, 0o600))
	for _, m := range voters {
		args := []string{"approve", "--dir", m.Dir, "--network", n.file(), "--yes", file}
		_, err := hopscotch(t, args...)
		check(t, contains(fmt.Append(nil, err), "needs a newer version"))
		if out, err := exec.Command(future(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	eventually(t, "the amendment has passed", func() error {
		return contains(read(t, save(t, "fetch", n.link())), `"version": 1`)
	})
}

// survivesItsRelay kills the relay of n.client, which must get another without paying.
func (n *network) survivesItsRelay() {
	n.t.Helper()
	n.browse(n.client)
	eventually(n.t, "the client has saved its identity", func() error { // It connects without waiting for its disk.
		if n.wallet().Identity == nil {
			return errors.New("it has none")
		}
		return nil
	})
	home := n.wallet().Identity.Home
	n.kill(n.relay())
	n.browse(n.client)
	if w := n.wallet(); w.Identity.Home != home || !w.Failures.Empty() {
		n.t.Error("the client paid to leave a home")
	}
}

// says waits until both the member's log and "hopscotch status" have some words.
func (n *network) says(m *member, words string) {
	n.t.Helper()
	eventually(n.t, fmt.Sprintf("%s says %q", m.Role, words), func() error {
		status, err := hopscotch(n.t, "status", "--dir", m.Dir)
		return errors.Join(err, contains(status, words), contains(read(n.t, m.Dir, m.Role+".log"), words))
	})
}

// startFutureDemo starts a network of the next revision. Then it goes back to this revision
// for the relays whose carrier that knows, which it returns, and for a new n.client.
func startFutureDemo(t *testing.T) (n *network, oldRelays []*member) {
	n = newNetwork(t, "--epoch", "20s")
	n.program, n.env = future(t), []string{"HOPSCOTCH_PRIVATE_RELAYS=1"}
	n.start()
	n.healthy(n.all("relay")...)
	oldRelays = slices.DeleteFunc(n.all("relay"), func(m *member) bool { return slices.Contains(m.Args, "next") })
	for _, m := range oldRelays {
		n.kill(m)
		n.run(m)
	}
	n.healthy(oldRelays...)
	n.client = n.newcomer(n.client.Args[1])
	n.browse(n.client)
	return n, oldRelays
}

func TestOldProgramsWorkInANewerNetwork(t *testing.T) {
	n, _ := startFutureDemo(t)
	n.survivesItsRelay()
	entry, shard := n.registration()
	for _, kept := range []record.Extension{n.rosters().Roster().Extension, shard.Epoch().Header().Extension, entry.Grant().Extension} {
		if kept != futureField {
			t.Errorf("a signed record has the extension %q", kept)
		}
	}

	// Old servers pass the new records on intact.
	for _, m := range n.all("gateway", "node", "portal") {
		n.kill(m)
		n.run(m)
		n.healthy(m)
	}
	n.client = n.newcomer(n.link())
	n.survivesItsRelay()
}

func TestNewProgramsWorkInAnOlderNetwork(t *testing.T) {
	tier.Timed(t)
	n := startDemo(t, "--epoch", "20s")
	id, council := n.wallet().Identity, n.all("council")
	for _, m := range n.all("relay", "client") {
		n.kill(m)
		n.runFuture(m)
	}
	n.healthy(n.all("relay", "client")...)
	n.survivesItsRelay()
	if reply := n.ask(n.rosters().Roster().Members[0].Peer, &control.Signed{Request: message.RawRequest{Kind: 200}}); reply.Status != message.Refused {
		t.Errorf("a request of an unknown kind got %+v", reply)
	}

	// Members update one at a time. With one down, the old one must agree with the new on every block.
	for _, m := range council[1:] {
		n.kill(m)
		n.runFuture(m)
		n.healthy(m)
	}
	n.kill(council[3])
	newcomer := n.newMember("client", "socks")
	newcomer.Args = append(newcomer.Args, n.link(), "--socks", newcomer.Addrs["socks"])
	n.runFuture(newcomer)
	n.browse(newcomer)
	n.runFuture(council[3])
	n.healthy(council...)

	// Once a roster switches the new revision on, the old member stops and the others go on.
	n.passAmendment(council[1:], func(r *record.Roster) { r.Extension = futureField })
	eventually(t, "the old member has stopped", council[0].gone)
	check(t, contains(read(t, council[0].Dir, "council.log"), "needs a newer version"))
	n.kill(n.client)
	n.run(n.client) // this revision again, with the wallet that the next one wrote
	n.survivesItsRelay()
	if n.wallet().Identity.Seed != id.Seed {
		t.Error("the client lost its identity")
	}
	n.runFuture(council[0])
	n.healthy(council[0])
}

func TestAClientThatIsTooOldIsToldAndKeepsItsVoucher(t *testing.T) {
	n, oldRelays := startFutureDemo(t)
	spare, private := n.buyVoucher(), n.newRelay()
	private.Args = append(private.Args, "--private")
	n.run(private)
	n.says(private, "it is private")
	n.passAmendment(n.all("council")[1:], func(r *record.Roster) { r.Params.MinRevision = record.Revision + 1 })

	// Those that are running are told, and carry on as far as they can.
	n.says(n.client, "too old for the network")
	n.says(oldRelays[0], "too old for the network")
	n.says(private, "too old for the network")
	n.browse(n.client)

	// One that has not heard offers its voucher, which the council does not spend.
	unaware := n.errands()
	if answer, err := unaware.RequestHome(t.Context(), clienttest.HomeRequest{Offer: &spare}); err == nil || answer.Identity != nil {
		t.Fatal("a client that is too old was given a home")
	}
	eventually(t, "the council says that the voucher is unspent", func() error {
		_, err := unaware.RequestHome(t.Context(), clienttest.HomeRequest{Identity: &clienttest.Identity{Seed: spare.Seed}})
		return contains(fmt.Append(nil, err), "does not know this identity")
	})

	// One that needs a relay is told why it gets none. Once updated, it spends the same voucher.
	n.client = n.newMember("client", "socks")
	n.client.Args = append(n.client.Args, n.link(), "--socks", n.client.Addrs["socks"])
	check(t, os.MkdirAll(filepath.Join(n.client.Dir, "data"), 0o700))
	check(t, os.WriteFile(filepath.Join(n.client.Dir, "data", "wallet"), (&clienttest.Wallet{Spares: []clienttest.Spare{spare}}).Encode(), 0o600))
	n.run(n.client)
	n.says(n.client, "too old to be given a relay")
	n.says(n.client, "too old for the network")
	n.kill(n.client)
	n.runFuture(n.client)
	n.browse(n.client)
	eventually(t, "the updated client has saved its identity", func() error {
		if id := n.wallet().Identity; id == nil || id.Seed != spare.Seed {
			return errors.New("it has not spent the voucher that it had")
		}
		return nil
	})
}
