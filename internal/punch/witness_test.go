package punch

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/punch/punchtest"
	"example.com/hopscotch/internal/testbed/memnet"
)

// Bug 5564. If a witness hears STUN and a client does not, that client pays for the outage.
func TestAWitnessHearsSTUNOnlyIfAClientWould(t *testing.T) {
	const three, threeOnIPv6 = "10.1.0.1 10.2.0.1 10.3.0.1", " [2001:db8::1] [2001:db8::2] [2001:db8::3]"
	for name, c := range map[string]struct {
		listed, down string
		noIPv6       bool
		want         bool
	}{
		"three":                            {listed: three, want: true},
		"four entries for three, one down": {listed: three + " twin.example", down: "10.3.0.1"},
		"three entries for two":            {listed: "10.1.0.1 twin.example 10.2.0.1", want: true},
		"both families":                    {listed: three + threeOnIPv6, want: true},
		"both, and one on IPv4 is down":    {listed: three + threeOnIPv6, down: "10.3.0.1"},
		"both, and all on IPv4 are down":   {listed: three + threeOnIPv6, down: three},
		"both, and it has no IPv6":         {listed: three + threeOnIPv6, noIPv6: true, want: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, twin := memnet.New(time.Millisecond), netip.MustParseAddr("10.1.0.1")
			var servers []string
			for server := range strings.FieldsSeq(c.listed) {
				servers = append(servers, server+":3478")
				if addr, err := netip.ParseAddrPort(server + ":3478"); err == nil {
					socket, _ := network.Machine(addr.Addr()).Host().ListenUDPFunc(addr.String())
					defer socket.Close()
					if !slices.Contains(strings.Fields(c.down), server) {
						go punchtest.ServeSTUN(socket, nil)
					}
				}
			}
			v4, v6 := network.Host("10.9.0.1"), network.Host("2001:db8:9::1")
			witness := STUNWorks(t.Context(), func(ctx context.Context, server string) (net.Conn, error) {
				switch {
				case !isOnIPv6(server):
					return v4.Sockets().DialUDP(ctx, strings.Replace(server, "twin.example", twin.String(), 1))
				case c.noIPv6:
					return nil, syscall.ENETUNREACH
				}
				return v6.Sockets().DialUDP(ctx, server)
			}, servers)
			socket, _ := v4.OpenUDP()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			resolve := func(context.Context, string, string) ([]netip.Addr, error) { return []netip.Addr{twin}, nil }
			if _, err := Locate(ctx, socket, servers, resolve, twin, netip.Addr{}); witness != c.want || (err == nil) != c.want {
				t.Errorf("%s: a witness hears it: %v, and a client gets %v", name, witness, err)
			}
		})
	}
}
