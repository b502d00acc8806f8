package gatewayhttp

import (
	"slices"

	"example.com/hopscotch/internal/proto/record"
)

// A front is somebody else's domain, which may leave its CDN at any time. Servers are outside the border and need none.

// NewForServer is New for a server that calls a listed gateway. It prefers the gateway's own name, which its operator
// controls. It dials only what the council has listed, so a gateway cannot send a server elsewhere by the fronts that it signs.
func NewForServer(g record.Gateway, dial Dialer) *Client {
	c := New(g, dial)
	c.SetFronts(ServerFronts(g))
	return c
}

// ServerFronts returns the URL's own host, then that name at the front's address, and then the entry as clients use it.
// They follow from the roster alone, so they are the same for everyone.
func ServerFronts(g record.Gateway) []record.Gateway {
	if g.Front == "" || g.Pin != (record.Hash{}) && g.Addr != "" { // No other domain has a part in it.
		return []record.Gateway{g}
	}
	own := record.Gateway{URL: g.URL, Pin: g.Pin}
	unfronted := record.Gateway{URL: g.URL, Pin: g.Pin, Addr: g.DialAddr(), IP: g.IP}
	if g.Addr != "" { // The operator chose that address.
		return []record.Gateway{unfronted, own, g}
	}
	return slices.Compact([]record.Gateway{own, unfronted, g})
}
