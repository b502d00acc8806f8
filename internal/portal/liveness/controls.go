package liveness

import (
	"net/netip"
	"time"
)

// Anyone can run a relay, so a control may answer late to stop decisions, or at
// once to make a portal in trouble think itself well. Going by the majority
// is safe from both. Asking them all would cost too much, so a round draws a
// small sample, and larger ones only while it is left in doubt.
const (
	draws   = 3 // in a round, at most
	drawGap = 500 * time.Millisecond

	smallPanel  = 15
	mediumPanel = 63
	largePanel  = 255

	// minWidePrefixes is the fewest wide prefixes that can speak for a portal's relays.
	minWidePrefixes = 8
)

// A panel is a sample of the relays that seem well. It vouches for the portal
// once enough of them have answered.
type panel[K comparable] struct {
	relays []Relay[K]
	enough int
}

// seemWell returns the relays that can be controls, in random order. Each has the
// same chance of a place, however often or promptly it makes itself heard.
func (d *Detector[K]) seemWell(relays []Relay[K]) (well []Relay[K]) {
	for _, r := range relays {
		if !r.quiet() && !r.Closed && d.suspects[r.Key] == nil {
			well = append(well, r)
		}
	}
	d.random.Shuffle(len(well), func(i, j int) { well[i], well[j] = well[j], well[i] })
	return well
}

// draw returns the panels that a round adds when it has drawn so many times before.
// Any one of a round's panels can vouch, so a later draw only makes that easier.
func draw[K comparable](well []Relay[K], before int) []panel[K] {
	switch {
	case len(well) == 0:
		return nil
	case before == 0 && len(well) > 2*smallPanel:
		// A minority is too often more than half of so small a sample.
		return []panel[K]{twoThirdsOf(well[:smallPanel])}
	case before < draws-1:
		return []panel[K]{mostOf(first(well, mediumPanel))}
	}
	panels := []panel[K]{mostOf(first(well, largePanel))}
	// Most of the relays may be in a few wide prefixes, and all be one person's.
	if spread := oneForEachWidePrefix(well); len(spread) >= minWidePrefixes {
		panels = append(panels, twoThirdsOf(first(spread, mediumPanel)))
	}
	return panels
}

func oneForEachWidePrefix[K comparable](relays []Relay[K]) (spread []Relay[K]) {
	seen := make(map[netip.Prefix]bool)
	for _, r := range relays {
		if !seen[r.WidePrefix] {
			spread, seen[r.WidePrefix] = append(spread, r), true
		}
	}
	return spread
}

func first[T any](list []T, n int) []T { return list[:min(len(list), n)] }

func mostOf[K comparable](relays []Relay[K]) panel[K] {
	return panel[K]{relays, len(relays)/2 + 1}
}

func twoThirdsOf[K comparable](relays []Relay[K]) panel[K] {
	return panel[K]{relays, (2*len(relays) + 2) / 3}
}

func (p panel[K]) vouches(answered map[K]bool) bool {
	answers := 0
	for _, r := range p.relays {
		if answered[r.Key] {
			answers++
		}
	}
	return answers >= p.enough
}
