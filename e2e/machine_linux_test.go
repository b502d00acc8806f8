package e2e

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

func newCarriedResident(t *testing.T) *resident {
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	r.awaitCarried()
	return r
}

func TestAGuestOnMacvlanDoesNotPassTheTUN(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1258, "own address")
	r := newCarriedResident(t)
	guest := r.addGuest()
	r.shell(r.inside, fmt.Sprintf("ip link add link line name own netns %d type macvlan mode bridge", guest))
	r.shell(guest, "ip address add 10.0.0.9/24 dev own; ip link set own up; ip route replace default via 10.0.0.1")
	if string(r.curlIn(guest, "20", site4)) == "10.0.0.9" {
		t.Error("the site saw the guest's own address")
	}
}

func TestANeighbourIsNotCarriedByTheTUN(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1661, "came out at the portal")
	r := newCarriedResident(t)
	r.addGuest()
	r.shell(r.border, "ip route add "+site4+" via 10.0.0.2")
	if string(r.curlIn(r.border, "20", site4)) == egress4 {
		t.Error("a neighbour came out at the portal")
	}
}

func TestRootsBoundProgramStaysOfflineWithoutTheFirewall(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1404, "own address")
	r := newCarriedResident(t)
	r.kill()
	r.shell(r.inside, "nft flush ruleset")
	if r.curl("--max-time", "20", "--interface", "10.0.0.2", "http://"+site4) == "10.0.0.2" {
		t.Error("the site saw the machine's own address")
	}
}

func TestTheTUNHeedsPacketTooBig(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1271, "no large datagram")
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
	tier.Slow(t)
	knownbug.Racy(t, 1269, "had to wait")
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

func TestTheDoctorFindsAWayOnlineIfConnectDoes(t *testing.T) {
	tier.Slow(t)
	knownbug.Open(t, 1265, "the doctor said")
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
	knownbug.Open(t, 1266, "still says")
	phone := startPhone(t)
	eventually(t, "the phone is connected", func() error { return contains([]byte(phone.Status().Text), "Connected") })
	if phone.Stop(); phone.Status().Phase == "connected" {
		t.Error("it still says that it is connected")
	}
}
