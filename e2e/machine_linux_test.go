package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	attach "github.com/cilium/ebpf/link"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

// withoutTCX runs a client as on a kernel before 6.6.
var withoutTCX = []string{"setpriv", "--bounding-set=-sys_admin"}

func newCarriedResident(t *testing.T, under ...string) *resident {
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080", under: under}
	r.capture(link)
	r.awaitCarried()
	return r
}

func TestNoClientRunsInsideAnothersTUN(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	first := c.newcomer(link)
	first.browses()
	root := &resident{country: c, name: "root", socks: "127.0.0.1:1099"}
	root.capture(link)
	select {
	case <-first.exited:
	case <-time.After(patience):
		t.Fatal("the first client goes on")
	}
	const why = "already carries every program"
	check(t, contains(c.log(first.name), why))
	check(t, contains(first.run("connect", "--dir", filepath.Join(c.dir, first.name)), why))
	root.awaitCarried()
}

func TestALookupGoesPastATUNWhoseRelayIsBlocked(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	r.blockRelay()
	eventually(t, "a lookup is answered", func() error {
		return contains(r.run("lookup", "--dir", filepath.Join(r.dir, r.name)), " until ")
	})
}

func TestAGuestsClientDoesNotRunInsideTheTUN(t *testing.T) {
	tier.Timed(t)
	knownbug.Open(t, 2141, "runs inside the tunnel")
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	r.awaitCarried()
	guest := c.addGuest()
	eventually(t, "the guest is carried", func() error { return contains(c.curlIn(guest, "5", site4), egress4) })
	c.shell(guest, "ip link set lo up")
	c.daemon(guest, "guest", binary(t, "connect"), "connect", link, "--dir", filepath.Join(c.dir, "guest"))
	if holdsWithin(patience, func() bool { return contains(c.log("guest"), "HTTP proxy on") == nil }) {
		t.Error("a guest's client runs inside the tunnel")
	}
}

func TestAGuestOnMacvlanDoesNotPassTheTUN(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	guest := r.addGuest()
	r.shell(r.inside, fmt.Sprintf("ip link add link line name own netns %d type macvlan mode bridge", guest))
	r.shell(guest, "ip address add 10.0.0.9/24 dev own; ip link set own up; ip route replace default via 10.0.0.1")
	if string(r.curlIn(guest, "20", site4)) == "10.0.0.9" {
		t.Error("the site saw the guest's own address")
	}
}

func TestANeighbourIsNotCarriedByTheTUN(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	r.addGuest()
	r.shell(r.border, "ip route add "+site4+" via 10.0.0.2")
	if string(r.curlIn(r.border, "20", site4)) == egress4 {
		t.Error("a neighbour came out at the portal")
	}
	r.stop()
	r.capture("--direct", "10.0.0.0/24")
	r.shell(r.border, "ip route del "+site4+"; ip rule add iif lo table 9; ip route add "+site4+" via 10.0.0.2 table 9")
	eventually(t, "a listed neighbour is carried", func() error { return contains(r.curlIn(r.border, "5", site4), egress4) })
}

// The client is paused, so that it cannot have seen the line.
func TestANeighbourOnANewLineIsNotCarried(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	r.shell(r.inside, `echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'table ip count { chain out { type filter hook postrouting priority 2000; ip saddr 10.0.1.1 counter; }; }'`)
	r.Process.Signal(syscall.SIGSTOP)
	defer r.Process.Signal(syscall.SIGCONT)
	r.addLine("inside1", "10.0.1", 1)
	r.shell(r.border, "ip route add "+site4+" via 10.0.1.2")
	r.curlIn(r.border, "2", site4)
	check(t, contains(r.shell(r.inside, "nft list table ip count"), "packets 0 "))
}

func TestRootsBoundProgramStaysOfflineWithoutTheFirewall(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	r.kill()
	r.shell(r.inside, "nft flush ruleset")
	if r.curl("--max-time", "20", "--interface", "10.0.0.2", "http://"+site4) == "10.0.0.2" {
		t.Error("the site saw the machine's own address")
	}
}

func newBridgedGuest(t *testing.T, under ...string) (*resident, namespace) {
	c, link := newWatchedCountry(t)
	r, guest := &resident{country: c, name: "client", socks: "127.0.0.1:1080", under: under}, c.addGuest()
	c.shell(c.inside, `ip link add shared type bridge; ip link set shared up
		for port in line guests; do ip address flush dev $port; ip link set $port master shared; done
		ip address add 10.0.0.2/24 dev shared; ip route replace default via 10.0.0.1; ip -6 route flush dev line`)
	c.shell(guest, `ip address flush dev eth scope global; ip address add 10.0.0.9/24 dev eth; ip address add fd00:2::9/64 dev eth nodad
		ip route replace default via 10.0.0.1; ip route replace default via fd00:2::1`)
	eventually(t, "the guest is online", func() error { return contains(c.curlIn(guest, "5", site4), "10.0.0.9") })
	r.capture(link)
	c.shell(c.border, "nft flush set inet watch leaks4; nft flush set inet watch leaks6")
	r.awaitCarried()
	c.shell(c.inside, "for f in /proc/sys/net/bridge/bridge-nf-call-*; do [ ! -e $f ] || echo 0 >$f; done")
	return r, guest
}

func TestABridgedGuestDoesNotPassAShaperOnAnOlderKernel(t *testing.T) {
	tier.Timed(t)
	r, guest := newBridgedGuest(t, withoutTCX...)
	if contains(r.shell(r.inside, "nft --check 'table netdev t { chain c { type filter hook egress device lo priority 0; }; }' || echo lacks"), "lacks") == nil {
		t.Skip("this kernel's firewall has no egress hook")
	}
	eventually(t, "the shaper has the line", func() error { // The client may put its own qdisc back between the two steps.
		return contains(r.shell(r.inside, shapeTraffic+" || true; tc qdisc show dev line"), "qdisc ingress")
	})
	eventually(t, "the firewall stands in", func() error { return contains(r.shell(r.inside, "nft list ruleset netdev"), `"line"`) })
	r.shell(r.border, "nft flush set inet watch leaks4; nft flush set inet watch leaks6")
	r.curlIn(guest, "2", site4)
	r.curlIn(guest, "2", site6)
	r.sawNothing()
	r.awaitCarried()
	r.stop()
	eventually(t, "the guest is online", func() error { return contains(r.curlIn(guest, "5", site4), "10.0.0.9") })
}

func TestALinkLocalNameServerIsAnsweredFor(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	ask := func(network, server string) error {
		resolver := &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			return r.inside.dial(net.Dialer{Timeout: patience}, network, net.JoinHostPort(server, "53"))
		}}
		_, err := resolver.LookupNetIP(t.Context(), "ip4", "four.test.")
		return err
	}
	eventually(t, "an ordinary name server is answered for", func() error { return ask("udp", ownResolver) })
	index, _, _ := strings.Cut(string(r.shell(r.inside, "ip link show line")), ":") // Go may look a zone's name up in another namespace.
	r.shell(r.border, "ip address add fe80::53/64 dev inside nodad")
	for _, network := range []string{"udp", "tcp"} {
		eventually(t, "a link-local one is, over "+network, func() error { return ask(network, "fe80::53%"+index) })
	}
	r.kill()
	if ask("udp", "fe80::53%"+index) == nil {
		t.Error("it was answered after a kill")
	}
	r.shell(r.inside, reloadFirewall)
	if ask("udp", "fe80::53%"+index) == nil {
		t.Error("it was answered after a kill and a reload of the firewall")
	}
	r.sawNothing()
}

func TestABridgedGuestDoesNotPassTheTUN(t *testing.T) {
	tier.Slow(t)
	r, guest := newBridgedGuest(t)
	c := r.country
	c.curlIn(guest, "2", site4)
	c.curlIn(guest, "2", site6)
	c.sawNothing()

	needTCX(t)
	r.kill()
	c.shell(c.inside, shapeTraffic)
	c.curlIn(guest, "2", site4)
	c.curlIn(guest, "2", site6)
	c.sawNothing()
}

func TestNoNameLeaksAfterAKillAndAReload(t *testing.T) {
	tier.Slow(t)
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	c.shell(c.border, "ip address add fe80::1/64 dev inside nodad")
	r.capture(link, "--direct", "10.0.0.0/24,fd00:2::/64")
	r.awaitCarried()
	r.kill()
	c.shell(c.inside, "nft flush ruleset")
	for _, server := range []string{"fe80::1", "fd00:2::1", foreignResolver} {
		if query, err := c.inside.dial(boundTo("line"), "udp", net.JoinHostPort(server, "53")); err == nil {
			io.WriteString(query, "secret")
			query.Close()
		}
	}
	r.triesEveryWayOut()
	c.sawNothing()
	check(t, contains(r.run("status", "--dir", t.TempDir()), "still kept offline"))
	r.addLine("inside1", "10.0.1", 1)
	check(t, contains(r.run("status", "--dir", t.TempDir()), "WITHOUT the tunnel"))
}

func TestAnotherFirewallIsNotTakenForTheTUNs(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	c.shell(c.inside, "nft 'table inet strict { chain out { type filter hook output priority 0; policy drop; ip daddr 127.0.0.1 accept; meta l4proto tcp accept; }; }'")
	said, _ := exec.Command("nsenter", c.on(c.inside, "setpriv", "--bounding-set=-net_admin", binary(t, "connect"), "connect", "--dir", t.TempDir())...).CombinedOutput()
	if check(t, contains(said, "link")); contains(said, "tun-off") == nil {
		t.Errorf("it said %s", said)
	}
}

func TestTheTUNLeavesOthersFiltersAsTheyWere(t *testing.T) {
	tier.Timed(t)
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	filters := func() string {
		return string(c.shell(c.inside, "tc qdisc show; tc filter show dev line egress; nft list ruleset"))
	}
	for _, other := range []string{"true", "tc qdisc add dev line clsact; tc filter add dev line egress bpf da bytecode '1,6 0 0 0'"} {
		c.shell(c.inside, other)
		before := filters()
		r.capture(link)
		if r.stop(); filters() != before {
			t.Errorf("the machine has\n%s\nand before it had\n%s", filters(), before)
		}
	}
	c.shell(c.inside, "tc qdisc del dev line clsact; tc qdisc add dev line ingress")
	before := filters()
	r.under = withoutTCX
	said := r.typeIn(binary(t, "connect"), "connect --tun --dir", t.TempDir(), link)
	if check(t, contains(said, "in the way")); filters() != before {
		t.Errorf("a refusal left\n%s", filters())
	}
	r.connect(link, "--tun") // With no terminal, the refusal shuts the machine.
	<-r.exited
	check(t, errors.Join(contains(c.log(r.name), "in the way"), contains([]byte(filters()), "qdisc ingress")))
	if r.curl("--max-time", "2", "http://"+site4) == "10.0.0.2" {
		t.Error("a script's refusal has left the machine open")
	}
	if r.run("tun-off"); filters() != before {
		t.Errorf("a script's refusal and tun-off left\n%s", filters())
	}
}

func TestNoOtherFilterOpensTheTUNUnnoticed(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t, withoutTCX...)
	status := func() []byte { return r.run("status", "--dir", filepath.Join(r.dir, r.name)) }
	eventually(t, "the client has given way", func() error { // It may put its own back between the two.
		return contains(r.shell(r.inside, tidyFilters+"; tc qdisc add dev line ingress || true; tc qdisc show"), "qdisc ingress")
	})
	check(t, contains(status(), "WITHOUT the tunnel"))
	eventually(t, "the log says why", func() error { return contains(r.log(r.name), "in the way") })
	r.shell(r.inside, "tc qdisc del dev line ingress")
	eventually(t, "the seal is back", func() error { return contains(r.shell(r.inside, "tc filter show dev line egress"), "bytecode") })

	r.kill()
	const passAll = " bpf da bytecode '1,6 0 0 0'"
	r.shell(r.inside, reloadFirewall+"; tc filter add dev line egress prio 2"+passAll)
	r.triesEveryWayOut()
	r.sawNothing()
	r.shell(r.inside, "tc filter add dev line egress prio 1"+passAll)
	check(t, contains(status(), "WITHOUT the tunnel"))
	r.capture()
	r.kill()
	r.shell(r.inside, reloadFirewall)
	r.triesEveryWayOut()
	r.sawNothing()
}

const shapeTraffic = tidyFilters + "; tc qdisc add dev line ingress"

func needTCX(t *testing.T) {
	if _, err := attach.QueryPrograms(attach.QueryOptions{Target: 1, Attach: ebpf.AttachTCXEgress}); err != nil {
		knownbug.Skip(t, fmt.Sprint("it needs Linux 6.6, and root outside any container: ", err))
	}
}

func TestALineWithAnIngressQdiscStaysClosed(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	needTCX(t)
	r.kill()
	r.shell(r.inside, reloadFirewall+"; "+shapeTraffic)
	r.triesEveryWayOut()
	r.sawNothing()
	check(t, contains(r.run("status", "--dir", t.TempDir()), "still kept offline"))
	r.capture()
	r.awaitCarried()
	r.stop()
	check(t, contains([]byte(r.curl("http://"+site4)), "10.0.0.2"))
	check(t, contains(r.shell(r.inside, "tc qdisc show"), "qdisc ingress"))
}

func TestALineWithAnIngressQdiscStaysClosedOnAnOlderKernel(t *testing.T) {
	tier.Timed(t)
	knownbug.Open(t, 1779, "own address")
	r := newCarriedResident(t, withoutTCX...)
	r.kill()
	r.shell(r.inside, reloadFirewall+"; "+shapeTraffic)
	if r.curl("--max-time", "20", "--interface", "10.0.0.2", "http://"+site4) == "10.0.0.2" {
		t.Error("the site saw the machine's own address")
	}
}

func TestTheTUNHeedsPacketTooBig(t *testing.T) {
	tier.Timed(t)
	r := newCarriedResident(t)
	call, err := r.addGuest().dial(net.Dialer{}, "udp", "["+site6+"]:7")
	check(t, err)
	defer call.Close()
	echo := func(size int) error {
		call.SetDeadline(time.Now().Add(2 * time.Second))
		return echoes(call, size)
	}
	eventually(t, "a small datagram has come back", func() error { return echo(100) })
	for range 3 {
		if echo(2000) == nil {
			return
		}
	}
	t.Error("no large datagram came back")
}

func TestUnansweredQueriesHoldUpNoOthers(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	silent, err := net.ListenPacket("udp", "203.0.113.99:53")
	check(t, err)
	defer silent.Close()
	c.addSites("local-zone: \"down.test.\" transparent\nforward-zone:\nname: \"down.test.\"\nforward-addr: 203.0.113.99\nserver:\n")
	link := c.open()
	c.addRelays(1)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	lookUp := func(name string, wait time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		_, err := r.resolverAt(ownResolver).LookupNetIP(ctx, "ip4", name)
		return err
	}
	eventually(t, "a name is found", func() error { return lookUp("four.test.", patience) })
	for i := range 40 {
		lookUp(fmt.Sprint("n", i, ".down.test."), 20*time.Millisecond)
	}
	if err := lookUp("four.test.", 2*time.Second); err != nil {
		t.Errorf("a sound name had to wait: %v", err)
	}
}

func TestALongAnswerComesThroughTheTUN(t *testing.T) {
	tier.Timed(t)
	c, records := newCountry(t), ""
	for i := range 60 {
		records += fmt.Sprintf("local-data: 'longer.test TXT \"%0200d\"'\n", i)
	}
	c.addSites(records)
	link := c.open()
	c.addRelays(1)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	eventually(t, "all of the records have come", func() error {
		if texts, err := r.resolverAt(ownResolver).LookupTXT(t.Context(), "longer.test."); len(texts) != 60 {
			return fmt.Errorf("%d have: %v", len(texts), err)
		}
		return nil
	})
}

func TestTheDoctorFindsAWayOnlineIfConnectDoes(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(2)
	r := c.newcomer(link)
	r.browses()
	r.stop()
	r.blockRelay()
	said, ok := r.doctor()
	r.connect()
	if r.browses(); !ok {
		t.Errorf("connect works, but the doctor said:\n%s", said)
	}
}

func TestAStoppedPhoneDoesNotSayThatItIsConnected(t *testing.T) {
	tier.Slow(t)
	phone := startPhone(t)
	eventually(t, "the phone is connected", func() error { return contains([]byte(phone.Status().Text), "Connected") })
	if phone.Stop(); phone.Status().Phase == "connected" {
		t.Error("it still says that it is connected")
	}
}

func TestInviteAloneKeepsToThePuzzleCap(t *testing.T) {
	tier.Timed(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(1)
	r := c.newcomer(link)
	r.browses()
	r.stop()
	check(t, contains(r.run("invite", "--dir", filepath.Join(c.dir, r.name), "--puzzle-cap", "0"), "today's time for puzzles is used up"))
}
