package relay

import (
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
)

func TestHolesAreOpenedFromTheAddressOfBind(t *testing.T) {
	cfg := Config{Carrier: kinds.Punched, Listen: ":7003", Host: &host.Host{Bind: netip.MustParseAddr("192.168.0.2")}}
	r := &relay{Config: cfg, local: netip.AddrPortFrom(netip.Addr{}, 7003)}
	if got := r.listenAddr(); got != "192.168.0.2:7003" {
		t.Error("it listens at", got)
	}
}
