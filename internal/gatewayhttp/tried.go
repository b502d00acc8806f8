package gatewayhttp

import (
	"net/url"
	"strings"
)

// A direct connection's first request tells the gateway which way worked, and which of its other ways were tried
// before. So its operator learns what is blocked. Only the gateway is told, since it knows the client's address anyway.

// Worked and Failed are the keys of that request's query. Their values are [Way.ID]s.
const Worked, Failed = "w", "f"

// ID is a short name for the way, on which a client and its gateway agree.
func (w Way) ID() string { return w.hash().String()[:8] }

// noteTried keeps that query until [conn.target] takes it.
func (cn *conn) noteTried(order []Way) {
	query := url.Values{Worked: {cn.way.ID()}}
	for i := 0; order[i] != cn.way; i++ {
		query.Add(Failed, order[i].ID())
	}
	cn.tried.Store(&query)
}

// target returns the URL for the next request.
func (cn *conn) target() string {
	if query := cn.tried.Swap(nil); query != nil && !strings.Contains(cn.way.Front.URL, "?") {
		return cn.way.Front.URL + "?" + query.Encode()
	}
	return cn.way.Front.URL
}
