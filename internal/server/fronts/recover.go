package fronts

import (
	"slices"

	"example.com/hopscotch/internal/proto/record"
)

// A gateway that is rebuilt from a backup has forgotten its later swaps. The council has the fronts that they led to.

// vouchesFor reports whether the gateway's proposal may go to the council, which would then forget those.
func (r *Reserve) vouchesFor(p record.Fronts) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.knows != nil && r.knows == r.cfg.Network.Countersigned() && slices.Equal(r.inUse, p.Now)
}

// recover makes again the swaps that led to the agreed fronts, if they have a domain of the reserve that it does not know
// to have given out. Domains are given out in order, so those before that one are spent too.
func (r *Reserve) recover(given, agreed, domains []record.Gateway) error {
	place := func(f record.Gateway) int {
		return slices.IndexFunc(domains, func(d record.Gateway) bool { return keyOf(d) == keyOf(f) })
	}
	has := func(fronts []record.Gateway, f record.Gateway) bool {
		return slices.ContainsFunc(fronts, func(o record.Gateway) bool { return keyOf(o) == keyOf(f) })
	}
	next, last := swaps{r.cfg.Host.Now(), slices.Clone(r.swaps.Made)}, -1
	for _, domain := range agreed {
		if domain.Front != "" || place(domain) < 0 || next.gave(domain) || has(given, domain) {
			continue
		}
		// It took over from a front that the council lacks, or else stands beside a borrowed name.
		_, open := next.apply(given)
		i := slices.IndexFunc(open, func(f record.Gateway) bool { return !has(agreed, f) && !isBorrowed(f) })
		if i < 0 {
			i = slices.IndexFunc(open, isBorrowed)
		}
		if i >= 0 {
			domain.Zone = record.Zone{}
			next.add(open[i], domain)
		}
		last = max(last, place(domain))
	}
	if last < 0 {
		return nil
	}
	for _, domain := range domains[:last+1] {
		if !next.gave(domain) {
			next.Made = append(next.Made, swap{By: domain})
		}
	}
	r.cfg.Log.Warn("its record of replaced fronts was out of date, and has been mended from the council's")
	return r.save(next)
}
