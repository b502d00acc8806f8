package e2e

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel"
)

func (n *network) share(private *member, flags ...string) string {
	return strings.TrimSpace(string(read(n.t, save(n.t, append([]string{"share", "--dir", private.Dir}, flags...)...))))
}

// uses waits until a client has last used a relay.
func (n *network) uses(client, relay *member) {
	n.t.Helper()
	n.browse(client)
	eventually(n.t, "the client has saved its relay", func() error {
		if known := n.walletOf(client).Relays; len(known) == 0 || known[0].Contact.Addr.String() != relay.Addrs["listen"] {
			return fmt.Errorf("it has %v", known)
		}
		return nil
	})
}

func TestAPrivateRelay(t *testing.T) {
	tier.Timed(t)
	n, tap := newNetwork(t, "--epoch", "20s"), newWiretap(t)
	n.env = []string{"HOPSCOTCH_PROXY=" + tap.url}
	n.start()
	first, portals := n.newRelay(), n.all("portal")
	first.Args = append(first.Args, "--private")
	n.run(first)
	n.says(first, "its operator allows no private relays")

	n.end(syscall.SIGTERM, portals...)
	for _, portal := range portals {
		portal.Args = append(portal.Args, "--private-relays", "2")
	}
	n.run(portals...)
	n.awaitState(first, relay.Serving)
	link := n.share(first)
	friend := n.unableToSolve(link)
	n.uses(friend, first)

	// It crashes, and comes back at another address. It stays private without the flag.
	n.kill(first)
	moved := n.newRelay()
	moved.Dir, moved.Args[2] = first.Dir, first.Dir
	n.run(moved)
	n.uses(friend, moved)

	// Someone who has an identity keeps it while they use the private relay.
	own := n.wallet().Identity.Seed
	n.end(syscall.SIGTERM, n.client)
	withLink := func(link string) *member {
		m := *n.client
		m.Args = []string{"connect", link, "--dir", m.Dir, "--socks", m.Addrs["socks"], "--bind", m.ip("socks").String()}
		n.run(&m)
		return &m
	}
	visitor := withLink(link)
	n.uses(visitor, moved)

	// P6: nothing that serves the public has learned either address.
	var addresses []netip.AddrPort
	for _, m := range []*member{first, moved} {
		addresses = append(addresses, netip.MustParseAddrPort(m.Addrs["listen"]))
	}
	for _, m := range n.all("node", "gateway", "council") {
		for where, evidence := range map[string][]byte{"traffic": tap.seenBy(m), "disk": diskOf(t, m), "memory": memoryOf(t, m)} {
			if found := search(evidence, addresses); found.IsValid() {
				t.Errorf("%v is in the %s of %s", found, where, filepath.Base(m.Dir))
			}
		}
	}
	n.isNeverSeated(n.walletOf(friend).Relays[0].Key, portals[0])

	// Revoking cuts off those who are connected. P8: the old secret now gets no answer.
	old := n.walletOf(friend).Relays[0].Contact
	next := n.share(moved, "--revoke")
	n.says(friend, "its link has been revoked")
	if said, err := hopscotch(t, "doctor", "--dir", friend.Dir); err == nil || contains(said, "its link has been revoked") != nil || contains(said, "block") == nil {
		t.Errorf("the doctor says %v, and:\n%s", err, said)
	}
	n.uses(n.unableToSolve(next), moved)
	if provesItsKey(t, old) || !provesItsKey(t, n.walletOf(n.members[len(n.members)-1]).Relays[0].Contact) {
		t.Error("the relay should answer the new link's secret, and not the old one's")
	}

	n.end(syscall.SIGTERM, visitor)
	n.browse(withLink(n.link()))
	if w := n.wallet(); w.Private || w.Identity.Seed != own {
		t.Error("the visitor has lost its own identity")
	}
}

// isNeverSeated checks that no member has a relay among those that it could give to a home.
func (n *network) isNeverSeated(key record.Key, portal *member) {
	rosters := n.rosters()
	for _, m := range rosters.Roster().Members {
		var changes control.Changes
		eventually(n.t, "a member lists the operator's relays", func() error {
			return n.askAs(portal, m, &control.Poll{}).Decode(&changes)
		})
		if len(changes.Relays) == 0 || slices.ContainsFunc(changes.Relays, func(r control.RelayStatus) bool { return r.Relay == key }) {
			n.t.Errorf("member %d should have the public relays alone", m.ID)
		}
	}
}

func (n *network) askAs(portal *member, m record.Member, q message.Request) message.Reply {
	return n.ask(m.Peer, control.Sign(n.rosters().Recipient(m.Key), n.seed(portal).Signer(), time.Now(), q))
}

func provesItsKey(t *testing.T, contact record.Contact) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	span := func() timebound.Span { return timebound.Exactly(time.Now()) }
	dialer := carrier.Dialer{Sockets: new(host.Host).Sockets(), Now: time.Now, Span: span}
	var proved atomic.Bool
	// With no operator's key the dial fails later, at the portal.
	tunnel.Dial(ctx, dialer, tunnel.RouteTo(contact, record.Key{}), func(stage tunnel.Stage) {
		if stage >= tunnel.ReachedRelay {
			proved.Store(true)
		}
	})
	return proved.Load()
}

// A stolen portal, which also holds a private link, tries to use private grants to register
// in that link's home, or under another operator's name.
func TestAPrivateGrantIsOnlyForItsOwnersHome(t *testing.T) {
	n := startDemo(t)
	rosters, portal := n.rosters(), n.all("portal")[0]
	listed, _ := rosters.Roster().Portal(n.seed(portal).Signer().Key())
	m, thief, victim := rosters.Roster().Members[0], record.NewSeed().Signer(), record.NewSeed().Signer()
	ask := func(owner, operator record.Key) error {
		q := &message.PrivateRequest{Owner: owner, Epoch: rosters.Params().EpochAt(time.Now()), Relay: thief.Key(), Operator: operator}
		q.Signature = thief.Sign(q.Statement(rosters.ID()))
		return n.askAs(portal, m, q).Decode(new(record.Vote))
	}
	if err := ask(thief.Key(), listed.Operator); err != nil {
		t.Errorf("a request for its own home: %v", err)
	}
	if err := ask(victim.Key(), listed.Operator); err == nil {
		t.Error("it was given a grant in another's home")
	}
	if err := ask(thief.Key(), victim.Key()); err == nil {
		t.Error("it was given a grant under another operator")
	}
}

// "The keys cannot be replaced, and never change. Copy them once." But "share --revoke" changes one.
// A private relay is rebuilt at a new address from that copy.
func TestTheCopyOfTheKeysRevivesNoRevokedLink(t *testing.T) {
	tier.Slow(t)
	s := startOneServer(t)
	private, keys := s.friendsRelay("--private"), filepath.Join(t.TempDir(), "keys.tar")
	check(t, exec.Command("tar", "-C", private.Dir, "--exclude=data", "--exclude=lock", "-cf", keys, ".").Run())
	revoked := s.share(private)
	s.share(private, "--revoke")
	s.end(syscall.SIGTERM, private)

	rebuilt := s.newMember("relay", "listen")
	rebuilt.Args = append(rebuilt.Args, s.volunteers, "--listen", rebuilt.Addrs["listen"])
	check(t, os.MkdirAll(rebuilt.Dir, 0o700))
	check(t, exec.Command("tar", "-C", rebuilt.Dir, "-xf", keys).Run())
	s.run(rebuilt)
	s.healthy(rebuilt)
	if informer := s.unableToSolve(revoked); onlineWithin(10*time.Second, informer) {
		found, _ := hopscotch(t, "lookup", "--dir", informer.Dir)
		t.Errorf("the revoked link works again, and leads to the new address: %s", found)
	}
}

// Hard links keep the very files, as a snapshot of the whole disk does. The relay comes back at a new address.
func TestASnapshotRevivesNoLinkThatWasRevokedOnline(t *testing.T) {
	tier.Slow(t)
	s := startOneServer(t)
	private, rebuilt := s.friendsRelay("--private"), s.newMember("relay", "listen")
	revoked := s.share(private)
	s.browse(s.unableToSolve(revoked))
	s.end(syscall.SIGTERM, private)
	check(t, exec.Command("sh", "-c", `cp -a "$0" "$1" && rm -r "$1/data" && cp -al "$0/data" "$1"`, private.Dir, rebuilt.Dir).Run())
	stamp := read(t, rebuilt.Dir, "data/private-link-stamp")
	s.run(private)
	s.browse(s.unableToSolve(s.share(private, "--revoke")))
	s.end(syscall.SIGTERM, private)
	check(t, os.WriteFile(filepath.Join(rebuilt.Dir, "data/private-link-stamp"), []byte(stamp), 0o600)) // The relay has marked the link, but could not mark a snapshot.

	rebuilt.Args = append(rebuilt.Args, s.volunteers, "--listen", rebuilt.Addrs["listen"])
	s.run(rebuilt)
	s.healthy(rebuilt)
	if informer := s.unableToSolve(revoked); onlineWithin(10*time.Second, informer) {
		t.Fatal("the revoked link works again")
	}
	check(t, contains(read(t, rebuilt.Dir, "relay.log"), "from before its link was revoked"))
	s.browse(s.unableToSolve(s.share(rebuilt)))
}
