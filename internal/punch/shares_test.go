package punch

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/carrier"
)

func TestACallIsNotChargedToTheAddressThatItNames(t *testing.T) {
	d := newTestDoor()
	var payers []netip.Addr
	d.meter = func(payer net.Addr) carrier.Pay {
		payers = append(payers, addrOf(payer).Addr())
		return func(context.Context, int) error { return nil }
	}
	d.Open(t.Context(), &d.callFrom(netip.AddrPortFrom(ingress, 1)).Sealed, netip.Addr{}, 1)
	d.Open(t.Context(), &d.callFrom(caller).Sealed, netip.Addr{}, 1)
	d.Open(t.Context(), &d.callFrom(caller).Sealed, ingress, 1)
	if len(payers) != 3 || payers[0] != payers[1] || payers[0] == ingress || payers[2] != ingress {
		t.Errorf("two clients' calls and the portal's were charged to %v", payers)
	}
}
