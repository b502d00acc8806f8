package mobile

import (
	"errors"
	"net/netip"
	"strings"

	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/host"
)

// Give these to the system when it sets up the VPN, with a default route for each family.
const (
	VPNMTU        = device.MTU
	VPNIPv4       = device.IPv4
	VPNIPv6       = device.IPv6
	VPNNameServer = device.NameServer
)

// A VPN is the app's VPN service. Its methods are called from many threads, and must not call the Client's.
type VPN interface {
	// Protect keeps a socket out of the VPN, as Android's VpnService.protect does, and reports whether it could.
	Protect(fd int) bool
	// NameServers returns the addresses of those on the network beneath the VPN, separated by commas or spaces.
	NameServers() string
}

// StartVPN is Start, and also carries every app's TCP, UDP and DNS. It takes the descriptor of the
// VPN's TUN interface. The app closes that after Stop: for as long as it is open, nothing goes past the tunnel.
func StartVPN(cfg *Config, listener Listener, tun int, vpn VPN) (*Client, error) {
	if vpn == nil {
		return nil, errors.New("a VPN must protect the client's own sockets")
	}
	packets, err := device.FromDescriptor(tun)
	if err != nil {
		return nil, err
	}
	c, err := start(cfg, listener, &host.Host{VPN: beneath(vpn)}, packets)
	if err != nil {
		packets.Close()
	}
	return c, err
}

func beneath(vpn VPN) *host.VPN {
	return &host.VPN{
		Protect: func(fd uintptr) error {
			if !vpn.Protect(int(fd)) {
				return errors.New("the VPN service did not protect a socket")
			}
			return nil
		},
		NameServers: func() (servers []netip.Addr) {
			for text := range strings.FieldsSeq(strings.ReplaceAll(vpn.NameServers(), ",", " ")) {
				if ip, err := netip.ParseAddr(text); err == nil {
					servers = append(servers, ip)
				}
			}
			return servers
		},
	}
}
