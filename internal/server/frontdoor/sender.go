package frontdoor

import (
	"context"
	"net/netip"
	"strings"

	"example.com/hopscotch/internal/limit/quota"
)

// A sender is where a request has come from.
type sender struct {
	// peer has connected to the operator's own servers. It is a client, or one of a CDN's nodes. The port is that of the last connection.
	peer netip.AddrPort
	// client is whom the peer says that it serves, if anyone. That may be a lie, so it only divides the peer's own share.
	client netip.Addr
}

type senderKey struct{}

// senderOf reads X-Forwarded-For, to which each proxy adds the address that connected to it. It believes only the operator's
// own: one that speaks plain HTTP from this machine or a private network, and any before that which are on the same machine.
func senderOf(peer netip.AddrPort, forwardedFor []string, plain bool) sender {
	s, hops := sender{peer: peer}, strings.Join(forwardedFor, ",")
	own := plain && (s.peer.Addr().IsLoopback() || s.peer.Addr().IsPrivate())
	for {
		comma := strings.LastIndexByte(hops, ',')
		s.client, hops = parseHop(hops[comma+1:]), hops[:max(comma, 0)]
		if !own || !s.client.IsValid() {
			return s
		}
		s.peer, own = netip.AddrPortFrom(s.client, s.peer.Port()), s.client.IsLoopback()
	}
}

// parseHop returns the address in an entry of X-Forwarded-For, which may have a port too, or zero.
func parseHop(hop string) netip.Addr {
	hop = strings.TrimSpace(hop)
	ip, err := netip.ParseAddr(hop)
	if err != nil {
		withPort, _ := netip.ParseAddrPort(hop)
		ip = withPort.Addr()
	}
	return ip.Unmap().WithZone("")
}

func (s sender) owner() quota.Owner {
	owner := quota.ByAddress(s.peer.Addr())
	if !s.client.IsValid() {
		return append(owner, "itself")
	}
	return append(owner, quota.ByAddress(s.client)...)
}

// ViaCDN reports whether a Job's request has come from a peer that says that it serves someone else.
func ViaCDN(ctx context.Context) bool {
	s, _ := ctx.Value(senderKey{}).(sender)
	return s.client.IsValid()
}

// CallerOf returns the address that a Job's request came from, before the operator's own front if there is one.
func CallerOf(ctx context.Context) netip.AddrPort {
	s, _ := ctx.Value(senderKey{}).(sender)
	return s.peer
}
