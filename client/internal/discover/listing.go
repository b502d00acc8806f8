package discover

import (
	"slices"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/record"
)

// A listing is a gateway, and the fronts by which to reach it directly.
type listing struct {
	record.Gateway
	fronts []record.Gateway
}

// listedIn returns the gateways of the newest roster, with all of their fronts.
func listedIn(n *record.Network) []listing {
	return listedWith(n, func(record.Gateway) bool { return true })
}

// listedWith gives each its agreed fronts, and then those of any proposal that are wanted.
// Until the council's word has been seen, as before it is upgraded, a gateway's own is all there is.
func listedWith(n *record.Network, wanted func(proposed record.Gateway) bool) []listing {
	return group(n.Roster().Gateways, func(g record.Gateway) []record.Gateway {
		if n.Countersigned() == nil {
			return n.FrontsOf(g)
		}
		fronts := slices.Clone(n.AgreedFrontsOf(g))
		for _, front := range n.FrontsOf(g) {
			if wanted(front) && !slices.Contains(fronts, front) {
				fronts = append(fronts, front)
			}
		}
		return fronts
	})
}

// follow returns a function that lists a network's gateways, and gives the very same list until that changes. Its calls must not overlap.
//
// A proposal may have been made for this client alone. So its fronts are listed only if the user's link has them, or once every gateway
// is lost. One gateway would not do, since it can fail at will. They then stay until the council's word changes.
func follow(n *record.Network, e *gatewayhttp.Experience, linked []record.Gateway) func() []listing {
	var (
		roster    *record.Roster
		fronts    uint64
		shutOutBy *record.Countersigned
		list      []listing
	)
	return func() []listing {
		r, f, agreed := n.Roster(), n.FrontsVersion(), n.Countersigned()
		stale := r != roster || f != fronts
		if !stale && shutOutBy != agreed && e != nil && allLost(e, list) {
			shutOutBy, stale = agreed, true
		}
		if stale {
			roster, fronts = r, f
			list = listedWith(n, func(front record.Gateway) bool { return shutOutBy == agreed || slices.Contains(linked, front) })
		}
		return list
	}
}

func allLost(e *gatewayhttp.Experience, listed []listing) bool {
	return !slices.ContainsFunc(listed, func(l listing) bool { return e.LostAt(l.URL).IsZero() })
}

// byURL returns the gateways that some fronts lead to.
func byURL(fronts []record.Gateway) []listing {
	return group(fronts, func(g record.Gateway) []record.Gateway { return []record.Gateway{g.AsFront()} })
}

// group takes entries that share a URL for those of one gateway.
func group(entries []record.Gateway, frontsOf func(record.Gateway) []record.Gateway) (list []listing) {
	for _, g := range entries {
		i := slices.IndexFunc(list, func(l listing) bool { return l.URL == g.URL })
		if i < 0 {
			i, list = len(list), append(list, listing{Gateway: g})
		}
		list[i].fronts = append(list[i].fronts, frontsOf(g)...)
	}
	return list
}

// fixed is follow for a list that never changes.
func fixed(fronts []record.Gateway) func() []listing {
	list := byURL(fronts)
	return func() []listing { return list }
}
