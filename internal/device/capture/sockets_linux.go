package capture

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// endStranded gives an error to each program whose connection can get no further packet, and would wait for ever: one from an
// address that the machine no longer has, or one on TCP whose peer is cut off. On a kernel that cannot, they get it when they next send.
func endStranded(cutOff func(peer netip.Addr) bool) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return
	}
	here := func(ip net.IP) bool {
		return ip.IsLoopback() || ip.IsUnspecified() || slices.ContainsFunc(addresses, func(a netlink.Addr) bool { return a.IP.Equal(ip) })
	}
	for _, family := range []uint8{unix.AF_INET, unix.AF_INET6} {
		streams, _ := netlink.SocketDiagTCP(family)
		datagrams, _ := netlink.SocketDiagUDP(family)
		own := openFiles()
		for protocol, sockets := range map[uint8][]*netlink.Socket{unix.IPPROTO_TCP: streams, unix.IPPROTO_UDP: datagrams} {
			for _, s := range sockets {
				if here(s.ID.Destination) || own[fmt.Sprintf("socket:[%d]", s.INode)] {
					continue
				}
				if peer, _ := netip.AddrFromSlice(s.ID.Destination); !here(s.ID.Source) || protocol == unix.IPPROTO_TCP && cutOff(peer.Unmap()) {
					destroy(protocol, s)
				}
			}
		}
	}
}

func openFiles() map[string]bool {
	names := map[string]bool{}
	links, _ := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		name, _ := os.Readlink(link)
		names[name] = true
	}
	return names
}

// destroy sends an inet_diag_req_v2. The library's own call knows only TCP over IPv4.
func destroy(protocol uint8, s *netlink.Socket) {
	body := []byte{s.Family, protocol, 7: 0}
	body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(body, s.ID.SourcePort), s.ID.DestinationPort)
	for _, ip := range []net.IP{s.ID.Source, s.ID.Destination} {
		if s.Family == unix.AF_INET {
			ip = ip.To4()
		}
		body = slices.Concat(body, ip, make([]byte, net.IPv6len-len(ip)))
	}
	request := nl.NewNetlinkRequest(nl.SOCK_DESTROY, unix.NLM_F_ACK)
	request.AddRawData(slices.Concat(body, native(s.ID.Interface), native(s.ID.Cookie[0]), native(s.ID.Cookie[1])))
	request.Execute(unix.NETLINK_INET_DIAG, 0) // It may have closed meanwhile.
}
