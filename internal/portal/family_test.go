package portal

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/uplink"
)

func TestARelayBehindNATNeedsSTUNServersOfItsFamily(t *testing.T) {
	for _, c := range []struct {
		relay, stun string
		want        uplink.Outcome
	}{
		{"192.0.2.9:1", "192.0.2.1:3478 b.example:3478", uplink.Admitted},
		{"192.0.2.9:1", "[2001:db8::1]:3478 [2001:db8::2]:3478", uplink.Unreachable},
		{"[2001:db8::9]:1", "192.0.2.1:3478 192.0.2.2:3478 [2001:db8::1]:3478", uplink.Unreachable},
		{"[2001:db8::9]:1", "a.example:3478 b.example:3478", uplink.Unreachable},
		{"[2001:db8::9]:1", "[2001:db8::1]:3478 [2001:db8::2]:3478", uplink.Admitted},
	} {
		roster, addr := recordtest.Roster(1, time.Now()), netip.MustParseAddrPort(c.relay)
		roster.STUN = strings.Fields(c.stun)
		p := &portal{Config: Config{MaxRelays: 1, Network: recordtest.New(roster).Network}, ingress: &host.Host{Bind: addr.Addr()}, uplinks: quota.NewPool(1)}
		if got := p.hasRoom(record.Key{}, record.Contact{Addr: addr, Carrier: uint8(kinds.Punched)}).Outcome; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAPortalIsNoWitnessForTheOtherAddressFamily(t *testing.T) {
	p := &portal{ingress: &host.Host{Bind: netip.MustParseAddr("2001:db8::1")}}
	if p.mayDialForSibling(netip.MustParseAddrPort("192.0.2.9:443")) || !p.mayDialForSibling(netip.MustParseAddrPort("[2001:db8::9]:443")) {
		t.Error("it does not dial just its own")
	}
}
