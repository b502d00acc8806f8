package relay

import (
	"testing"

	"example.com/hopscotch/internal/uplink"
)

func TestLabelsLinkOnlyACrowdAndOnlyWhileItLasts(t *testing.T) {
	var l labeller
	seen := map[uplink.GroupID]bool{}
	for _, c := range []struct{ carriers, newLabels int }{{unlinked, unlinked}, {100, unlinked + 1}, {100, unlinked + 1}, {1, 1}} {
		before := len(seen)
		var releases []func()
		for range c.carriers {
			labels, release := l.label(ownerOf("192.0.2.7:1000"))
			seen[labels[len(labels)-1]], releases = true, append(releases, release)
		}
		if got := len(seen) - before; got != c.newLabels {
			t.Errorf("%d carriers had %d new labels, want %d", c.carriers, got, c.newLabels)
		}
		for _, release := range releases {
			release()
		}
	}
	if len(l.groups) > 0 {
		t.Error("an address outlived its carriers")
	}
}
