package host

import (
	"net/netip"
	"strings"
)

// NameServers returns those that a resolv.conf names. If it names none, this machine's are meant.
func NameServers(resolvConf []byte) (servers []netip.Addr) {
	for line := range strings.Lines(string(resolvConf)) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" {
			if server, err := netip.ParseAddr(words[1]); err == nil {
				servers = append(servers, server.Unmap())
			}
		}
	}
	if len(servers) == 0 {
		return []netip.Addr{netip.AddrFrom4([4]byte{127, 0, 0, 1}), netip.IPv6Loopback()}
	}
	return servers
}
