package live

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestRelaysGetValidLinksAmongMorePortalsThanOneCanName(t *testing.T) {
	s, layout := planWith(t, "").Scenario, planWith(t, "").Layout
	layout.Council, layout.Portals = 4, uplink.MaxEnrollers+14
	w, err := founding.Found(s, layout, false)
	if err == nil {
		err = w.Begin(time.Now(), time.Minute)
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range w.Members(scenario.Relay) {
		cfg := (&country{World: w}).relayConfig(&packedRelay{Member: m}, nil)
		if err := cfg.Link.Validate(); err != nil || !slices.Contains(cfg.Link.Enrollers, cfg.Enroller) {
			t.Fatalf("%s, of the portal at %s, has a link to %v: %v", m.Name(), cfg.Enroller, cfg.Link.Enrollers, err)
		}
	}
}
