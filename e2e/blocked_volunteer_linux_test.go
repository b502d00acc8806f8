package e2e

import (
	"fmt"
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

func TestStatusTellsABlockedVolunteerToChangeAddress(t *testing.T) {
	tier.Slow(t)
	c := newCountry(t)
	link := c.open()
	c.addRelays(3)
	r := c.newcomer(link)
	r.browses()
	other := c.newcomer(link) // One person's word is not enough.
	other.browses()
	eventually(t, "the client has saved its relay", func() error { return contains(fmt.Append(nil, len(r.saved().Relays) > 0), "true") })
	blocked := fmt.Sprint("relay", r.saved().Relays[0].Contact.Addr.Addr().As4()[1])
	r.blockRelay()
	r.browses()
	other.browses()
	c.awaitStatus(blocked, "give it a new public address")
}
