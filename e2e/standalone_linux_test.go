package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// A standalone is a running "hopscotchd standalone", with one user.
type standalone struct {
	*network
	ip                netip.Addr
	users, volunteers string // the links that it printed
}

// printedLinks returns the links for users and volunteers in a launcher's output.
func printedLinks(t *testing.T, output []byte) (users, volunteers string) {
	t.Helper()
	found := regexp.MustCompile(`(?s)hopscotch connect (hopscotch://\S+).*hopscotch relay (hopscotch-relay://\S+)`).FindSubmatch(output)
	if found == nil {
		t.Fatalf("no links in %s", output)
	}
	return string(found[1]), string(found[2])
}

// startStandalone founds it with cheap puzzles, and with the given further environment.
func startStandalone(t *testing.T, env ...string) *standalone {
	s := &standalone{network: newNetwork(t), ip: netip.AddrFrom4([4]byte{127, byte(1 + rand.N(240)), 99, byte(2 + rand.N(253))})}
	s.start(append(env, "HOPSCOTCH_PUZZLE_KIB=64", "HOPSCOTCH_CLIENT_EFFORT=8")...)
	check(t, json.Unmarshal(read(t, s.dir, "members.json"), &s.members))
	s.client = s.members[0] // New members' addresses are made from the client's.
	s.client = s.newcomer(s.users)
	return s
}

func (s *standalone) start(env ...string) {
	s.t.Helper()
	s.launch(env...)
	s.awaitReady()
}

func (s *standalone) launch(env ...string) {
	os.Remove(s.output())
	s.demo = spawn(s.t, s.output(), env, cmp.Or(s.program, binary(s.t, "standalone")), "standalone", "--dir", s.dir,
		"--ip", s.ip.String(), "--gateway-port", "8443", "--metrics", s.ip.String()+":9700")
	s.t.Cleanup(s.stop)
}

func (s *standalone) awaitReady() {
	s.t.Helper()
	eventually(s.t, "it is ready", func() error { return contains(read(s.t, s.output()), "complaints about users") })
	s.users, s.volunteers = printedLinks(s.t, read(s.t, s.output()))
}

func (s *standalone) output() string { return filepath.Join(s.dir, "standalone", "standalone.log") }

// reconfigure restarts it, with more flags for the portal.
func (s *standalone) reconfigure(lines string) {
	s.stop()
	file := filepath.Join(s.dir, "portal.conf")
	check(s.t, os.WriteFile(file, append(read(s.t, file), lines+"\n"...), 0o600))
	s.start()
}

func TestOneServerRunsANetwork(t *testing.T) {
	s := startStandalone(t)
	check(t, contains(read(t, s.dir, "standalone", "standalone.log"), "does not protect against"))
	socks, gateway := s.client.Addrs["socks"], s.all("gateway")[0]

	// Of the server's own ports, a user can reach the gateway's alone. It refuses HTTP without TLS.
	eventually(t, "the gateway answers through the tunnel", func() error {
		page, _ := get(socks, "http://"+gateway.Addrs["listen"])
		return contains([]byte(page), "HTTPS")
	})
	if page, err := get(socks, "http://"+gateway.Addrs["metrics"]+"/metrics"); err == nil {
		t.Errorf("a user read the server's metrics: %s", page)
	}
	id := s.wallet().Identity

	for _, m := range s.all("council", "gateway", "node", "portal", "relay") {
		s.kill(m)
		s.healthy(m)
	}
	link := s.users
	s.reconfigure("allow 127.0.0.1/32")
	if s.users != link {
		t.Error("a restart changed the users' link")
	}
	s.browse(s.client)
	s.browse(s.newcomer(link))

	// A friend's relay takes over from the server's own.
	friend := s.newMember("relay", "listen")
	friend.Args = append(friend.Args, s.volunteers, "--listen", friend.Addrs["listen"])
	s.run(friend)
	s.healthy(friend)
	s.stop()
	check(t, os.Remove(filepath.Join(s.dir, "relay.conf")))
	s.start()
	s.browse(s.client)
	if s.wallet().Identity.Home != id.Home {
		t.Error("the client lost its home")
	}
	if _, err := get("", "http://"+s.all("relay")[0].Addrs["metrics"]+"/healthz"); err == nil {
		t.Error("the relay runs without its file")
	}
}

// These are the steps of "Grow it" in the operating guide.
func TestOneServerGrowsIntoAFullNetworkAndKeepsItsUsers(t *testing.T) {
	tier.Slow(t)
	// A new node waits 14 epochs for its first directory.
	s := startStandalone(t, "HOPSCOTCH_EPOCH=6s", "HOPSCOTCH_NODE_PROBATION=0")
	first := s.all("council", "gateway", "portal")
	var nodes []*member
	for i := range record.Replicas {
		m := s.newMember("node", "listen")
		ip := m.ip("listen").As4()
		ip[1] += byte(1 + i) // each in a /16 of its own
		m.Addrs["listen"] = netip.AddrPortFrom(netip.AddrFrom4(ip), 7000).String()
		m.Args = append(m.Args, "--network", s.file(), "--listen", m.Addrs["listen"])
		nodes = append(nodes, m)
	}
	s.run(nodes...)

	var descriptors, enrollers []string
	var servers, sitting []*member
	operatorKey := filepath.Join(s.dir, "operator.key")
	for range 2 {
		gateway, portal := s.newMember("gateway", "listen"), s.newMember("portal", "enroller", "ingress")
		descriptors = append(descriptors,
			save(t, "keygen", "gateway", "--dir", gateway.Dir, "--url", "https://"+gateway.Addrs["listen"]+"/", "--pin"),
			save(t, "keygen", "portal", "--dir", portal.Dir, "--operator-key", operatorKey))
		gateway.Args = append(gateway.Args, "--network", s.file(), "--listen", gateway.Addrs["listen"])
		portal.Args = append(portal.Args, "--network", s.file(), "--operator-key", operatorKey, "--allow", "127.0.0.0/8",
			"--enroller", portal.Addrs["enroller"], "--ingress", portal.Addrs["ingress"], "--egress", portal.ip("enroller").String())
		servers, enrollers = append(servers, gateway, portal), append(enrollers, portal.Addrs["enroller"])
	}
	s.reconfigure("allow 127.0.0.0/8\nsibling " + strings.Join(enrollers, ","))
	s.browse(s.client)
	id := s.wallet().Identity
	for range 3 {
		friend := s.newMember("relay", "listen")
		friend.Args = append(friend.Args, s.volunteers, "--listen", friend.Addrs["listen"])
		s.run(friend)
		s.healthy(friend)
	}
	s.run(servers...)
	s.amend(s.users, first[:1], "--add", strings.Join(descriptors, ","), "--min-nodes", "8")
	s.healthy(servers...)

	// The council goes from one member to two, then four, and then replaces the first.
	addMembers := func(count int, changes ...string) (file string) {
		voters := slices.Concat(first[:1], sitting)
		var added []*member
		for range count {
			m, descriptor := s.candidate()
			changes, added = append(changes, "--add", descriptor), append(added, m)
		}
		file = s.amend(s.users, voters, changes...)
		s.healthy(added...)
		s.browse(s.client)
		sitting = append(sitting, added...)
		return file
	}
	addMembers(1)
	addMembers(2)
	eventually(t, "lookups go to eight nodes", func() error {
		if _, shard := s.registration(); len(shard.Replicas()) != record.Replicas {
			return fmt.Errorf("they go to %d", len(shard.Replicas()))
		}
		return nil
	})
	file := addMembers(1, "--remove", fingerprint(t, first[0]), "--remove", fingerprint(t, first[1]), "--remove", fingerprint(t, first[2]))

	s.stop()
	if log := string(read(t, s.dir, "standalone", "standalone.log")); strings.Contains(log, "amendment.json") {
		t.Errorf("a member complained of approvals that counted:\n%s", log)
	}
	s.kill(s.client)
	s.run(s.client)
	s.browse(s.client)
	eventually(t, "a lookup works without the first server", func() error { _, err := s.lookup(); return err })
	if now := s.wallet().Identity; now.Home != id.Home || now.Seed != id.Seed {
		t.Error("the user had to pay for a new identity")
	}
	s.browse(s.newcomer(strings.TrimSpace(string(read(t, save(t, "link", "--network", file))))))
}
