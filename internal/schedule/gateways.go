package schedule

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
)

// A View is the state of the client at one moment.
type View struct {
	Now  time.Time
	Line timing.Reading
	// Tunnel says that it runs through a relay that is not in doubt, and Lifeline that it runs through a lifeline.
	Tunnel, Lifeline bool
}

// A Route is one gateway.
type Route struct {
	URL               string
	Direct, Tunnelled *Target

	missed    bool      // it has not answered the last request that was sent through the tunnel
	unreached bool      // nor the last attempt that was made directly
	bypassed  time.Time // see BypassMissed
	servedAt  time.Time // when an answer of its own was last accepted
}

// A Via is what a path goes through.
type Via uint8

const (
	Direct Via = iota
	Tunnel
	DNS
)

// A Path is how a request is sent to a gateway. All but Tunnel show the client's address to somebody.
type Path struct {
	*Route
	Via Via
}

func (p Path) target() *Target {
	if p.Via == Tunnel {
		return p.Tunnelled
	}
	return p.Direct
}

// Gateways is the order in which a client tries them. The zero value has none.
type Gateways struct {
	// ByDNS, if not nil, takes the place of all direct paths.
	ByDNS *Route

	routes []*Route // the preferred first
	// hidden, if not nil, is the order in which to try them through the tunnel. It is kept
	// apart so that failures there do not change which gateways see the client's address.
	hidden       []*Route
	tunnelFailed time.Time
	refused      int // urgent requests in a row that were told "busy"
	// waited is for how long the latest requests have been held up in all, as of waitedAt.
	waited   time.Duration
	waitedAt time.Time
	// excused is how much of timing.DoorWait the first choice has used up, as of the last crowded request: see [Race.grace].
	excused   time.Duration
	crowdedAt time.Time
	// heldByGuards is how late those requests have been in all, since one last went to a third gateway.
	heldByGuards time.Duration
	unswept      bool // a slow answer ended the last of them before every gateway had had a turn, so the next goes on with that
}

// Add puts a gateway last.
func (g *Gateways) Add(r *Route) { g.routes, g.hidden = append(g.routes, r), nil }

// Remove keeps the order of the rest.
func (g *Gateways) Remove(r *Route) {
	g.routes, g.hidden = slices.DeleteFunc(g.routes, func(o *Route) bool { return o == r }), nil
	if g.ByDNS == r {
		g.ByDNS = nil
	}
}

// Hiding reports whether requests are to go through the tunnel alone.
func (g *Gateways) Hiding(v View) bool { return v.Tunnel && v.Now.Sub(g.tunnelFailed) > hideAgain }

// DistrustTunnel notes that the tunnel does not work, if it seems to be up.
func (g *Gateways) DistrustTunnel(v View) {
	if v.Tunnel {
		g.tunnelFailed = v.Now
	}
}

// Order returns the gateways for hidden requests, or for the others. It must not be modified, or kept.
func (g *Gateways) Order(hidden bool) []*Route {
	if !hidden {
		return g.routes
	}
	if g.hidden == nil {
		g.hidden = slices.Clone(g.routes)
	}
	return g.hidden
}

// Move gives a gateway a place in one of the orders. [record.MaxGateways] is the last.
func (g *Gateways) Move(hidden bool, url string, to int) {
	routes := g.Order(hidden)
	if i := slices.IndexFunc(routes, func(r *Route) bool { return r.URL == url }); i >= 0 {
		copy(routes, slices.Insert(slices.Delete(slices.Clone(routes), i, i+1), min(to, len(routes)-1), routes[i]))
	}
}

// MoveNth is Move for the gateway that has some place in the order that is in use.
func (g *Gateways) MoveNth(v View, n, to int) {
	if routes := g.Order(g.Hiding(v)); n < len(routes) {
		g.Move(g.Hiding(v), routes[n].URL, to)
	}
}

// Paths lists those to the first n gateways: through the tunnel if the request is hidden, and
// otherwise directly, after the guards through any tunnel. One that is bypassed keeps its place,
// and is dialled before the tunnel is tried. The censor may leave no way to it but that.
func (g *Gateways) Paths(v View, n int, hidden bool) (paths []Path) {
	var direct []Path
	for i, r := range g.Order(hidden)[:min(n, len(g.routes))] {
		tunnelled := hidden || v.Tunnel && i < Guards
		switch {
		case tunnelled && v.Now.Sub(r.bypassed) < bypassFor:
			paths = append(paths, Path{r, Direct}, Path{r, Tunnel})
			continue
		case tunnelled:
			paths = append(paths, Path{r, Tunnel})
		}
		direct = append(direct, Path{r, Direct})
	}
	if hidden {
		return paths
	}
	if g.ByDNS != nil {
		direct = []Path{{g.ByDNS, DNS}}
	}
	paths = append(paths, direct...)
	if v.Lifeline { // It is slow, but shows the client's address to none of them, so any may be tried.
		for _, r := range slices.Backward(g.routes[max(0, len(g.routes)-n):]) {
			paths = append(paths, Path{r, Tunnel})
		}
	}
	return paths
}

// BypassMissed follows a failure. The portal may be letting only hostile gateways answer, so a guard that was missed
// is dialled directly for a while. No other is, or a gateway could learn the client's address by ignoring portals.
// A guard that was missed both ways is of no use, and gives its place to the next.
func (g *Gateways) BypassMissed(now time.Time) {
	for _, r := range slices.Clone(g.routes[:min(Guards, len(g.routes))]) {
		switch {
		case r.missed && r.unreached && now.Sub(r.bypassed) < bypassFor && len(g.routes) > Guards:
			r.bypassed = time.Time{}
			g.Move(false, r.URL, record.MaxGateways)
		case r.missed:
			r.bypassed = now
		}
		r.missed, r.unreached = false, false
	}
}
