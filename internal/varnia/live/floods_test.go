package live

import (
	"net/netip"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestFloodsAreSharedAmongTheSmallMachines(t *testing.T) {
	const messages = 100_001
	s, err := scenario.Parse([]byte(`mode = "live"
seed = 1
duration = "30s"
population = {nodes = 14, relays = 12, clients = 60}
demand = {rate = 1}
event = [{at = "5s", do = "junk_flood", role = "gateway", count = 100_001, lasts = "20s"}]`))
	if err != nil {
		t.Fatal(err)
	}
	layout := plan.Layout{Large: 2, Port: 3000}
	for i := range byte(5) {
		layout.Hosts = append(layout.Hosts, netip.AddrFrom4([4]byte{192, 0, 2, 1 + i}))
	}
	if err := layout.Complete(s); err != nil {
		t.Fatal(err)
	}
	w, err := founding.Found(s, layout, false)
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Begin(time.Now(), time.Minute); err != nil {
		t.Fatal(err)
	}
	total, taken := 0, map[int]bool{}
	for machine := range layout.Machines() {
		c, sent := &country{setup: setup{Machine: machine}, World: w}, 0
		for i := range c.parts(floodPart) {
			portion := c.floodPortion(plan.Portion{Index: i, Of: c.parts(floodPart)})
			if taken[portion.Index] {
				t.Errorf("two senders have portion %d", portion.Index)
			}
			taken[portion.Index] = true
			sent += portion.Count(c.floods()[0].messages)
		}
		if small := machine >= layout.Large; small && sent < messages/3-10 || !small && sent > 0 {
			t.Errorf("machine %d sends %d of %d messages", machine, sent, messages)
		}
		total += sent
	}
	if total != messages {
		t.Errorf("%d messages are sent, of %d", total, messages)
	}
}
