package relay

import (
	"testing"

	"example.com/hopscotch/internal/uplink"
)

func TestGroupIDsLinkOnlyACrowdAndOnlyWhileItLasts(t *testing.T) {
	var l grouper
	seen := map[uplink.GroupID]bool{}
	for _, c := range []struct{ connections, newIDs int }{{maxUnlinked, maxUnlinked}, {100, maxUnlinked + 1}, {100, maxUnlinked + 1}, {1, 1}} {
		before := len(seen)
		client := ownerOf("192.0.2.7:1000")
		for range c.connections {
			ids := l.add(client)
			seen[ids[len(ids)-1]] = true
		}
		if got := len(seen) - before; got != c.newIDs {
			t.Errorf("%d connections had %d new IDs, want %d", c.connections, got, c.newIDs)
		}
		for range c.connections {
			l.remove(client)
		}
	}
	if len(l.groups) > 0 {
		t.Error("an address outlived its connections")
	}
}
