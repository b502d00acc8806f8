package portal

import (
	"net/netip"
	"testing"

	"example.com/hopscotch/internal/host"
)

func TestAPeerIsDialledFromTheEgressOfItsFamily(t *testing.T) {
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for _, c := range []struct{ first, other, to4, to6 netip.Addr }{
		{v4, v6, v4, v6},
		{v6, v4, v4, v6},
		{v4, netip.Addr{}, v4, v4}, // The machine's own choice might be the secret ingress.
	} {
		p := &portal{egress: &host.Host{Bind: c.first}}
		p.OtherEgress = c.other
		if to4, to6 := p.egressTo("192.0.2.9:443").Bind, p.egressTo("[2001:db8::9]:443").Bind; to4 != c.to4 || to6 != c.to6 {
			t.Errorf("with %v and %v it dials from %v and %v", c.first, c.other, to4, to6)
		}
	}
}
