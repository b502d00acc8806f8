package e2e

import (
	"testing"
)

func TestAVolunteerBehindNATServesPeopleBehindNAT(t *testing.T) {
	c := newCountry(t)
	link := c.openWithSTUN()
	relay, _, _ := c.relayAtHome(movesPorts, keepsPorts)
	c.awaitEnrolled(relay)
	for _, layers := range [][]nat{{keepsPorts}, {movesPorts, keepsPorts}} {
		r := c.newcomerAtHome(link, layers...)
		r.browses()
		r.spent(1)
	}
}
