package check

import (
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// filtering kinds of fault come between a client and relays, and leave it the
// gateways. They are kept apart from other faults, and excuse only what follows here.
var filtering = []scenario.Kind{scenario.BlockCarrier, scenario.Freeze}

// lookOf returns what a border takes a carrier for. It blocks by that, and never learns the name.
func lookOf(carrier string) string {
	switch carrier {
	case "punch":
		return "udp"
	case "web":
		return "tls"
	}
	return carrier
}

// drops reports whether a fault blocks a relay's look.
func (w *world) drops(f *history.Fault, relay member) bool {
	return f.Kind == scenario.BlockCarrier && w.joined[relay] != nil && lookOf(w.joined[relay].Carrier) == lookOf(f.Carrier)
}

// filtered reports whether, at some time from a to b, a fault of this kind came
// between a client and a relay.
func (w *world) filtered(client, relay member, a, b time.Time, kind scenario.Kind) bool {
	return slices.ContainsFunc(w.filters[client], func(f *history.Fault) bool {
		return f.Kind == kind && (kind == scenario.Freeze || w.drops(f, relay)) && overlaps(f, a, b)
	})
}

// open reports whether a client's line let it use a relay from a to b.
func (w *world) open(client, relay member, a, b time.Time) bool {
	return !w.filtered(client, relay, a, b, scenario.BlockCarrier) && !w.filtered(client, relay, a, b, scenario.Freeze)
}

// worksFor reports whether a home had a sound relay at t that the client's line let it use.
func (j *judge) worksFor(client member, hm *home, t time.Time) bool {
	return hm != nil && slices.ContainsFunc(hm.tenants, func(tn *tenant) bool {
		return !tn.since.After(t) && j.sound(tn.who, t) && j.open(client, tn.who, t, t)
	})
}

// hasWayOut reports whether, from a to b, a client's line let it use some relay
// that was well. The loss of one look leaves those of the others.
func (j *judge) hasWayOut(client member, a, b time.Time) bool {
	return len(j.filters[client]) == 0 || slices.ContainsFunc(j.byRole[scenario.Relay], func(relay member) bool {
		return j.well(relay, a, b) && j.open(client, relay, a, b)
	})
}

// measureCostliest finds the most vouchers that one honest person spent, and the
// most relays that one came to know, counting that which they began with.
func (j *judge) measureCostliest() {
	vouchers, relays := map[member]map[history.Key]bool{}, map[member]map[netip.AddrPort]bool{}
	efforts := map[history.Key]uint32{}
	for _, e := range j.Redeemed {
		if e.Voucher != "" && !e.Unknown {
			addTo(vouchers, e.Client, e.Identity)
			if v, err := parseVoucher(j.Bytes(e.Voucher)); err == nil && e.Client.Role == scenario.Client {
				efforts[e.Identity] = v.effort
			}
		}
	}
	for _, a := range j.Asks {
		hm := j.homes[a.Home]
		if first := relays[a.Client] == nil; first && hm != nil && hm.clients > 0 && len(hm.tenants) > 0 {
			addTo(relays, a.Client, j.address(hm.tenants[0].who))
		}
	}
	for _, e := range j.Lookups {
		for _, f := range e.Found {
			addTo(relays, e.Client, f.Addr)
		}
	}
	dear := 0
	for _, effort := range efforts {
		if effort > j.net.clientEffort {
			dear++
		}
	}
	j.report.Figures["dear_vouchers_spent"] = number(dear)
	j.report.Figures["most_vouchers_spent"] = number(largestOfClients(vouchers))
	j.report.Figures["most_relays_learned"] = number(largestOfClients(relays))
}

func addTo[K, V comparable](sets map[K]map[V]bool, key K, v V) {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	sets[key][v] = true
}

func largestOfClients[V comparable](sets map[member]map[V]bool) (most int) {
	for m, set := range sets {
		if m.Role == scenario.Client {
			most = max(most, len(set))
		}
	}
	return most
}
