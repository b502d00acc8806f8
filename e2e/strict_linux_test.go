package e2e

import (
	"encoding/json"
	"fmt"
	"testing"
)

// A connection is marked by the first bytes that leave. No others pass, until they are a TLS record's.
var onlyTLS = []string{
	"meta l4proto udp drop",
	"ct mark 1 accept",
	"iifname inside tcp doff 8 @th,256,16 0x1603 ct mark set 1 accept",
	"iifname inside tcp flags & syn == 0 ip length > 52 drop",
}

func TestAStrictLineCostsOnePuzzleForEachRelay(t *testing.T) {
	for name, rules := range map[string][]string{
		"only ports 80 and 443": {"iifname inside tcp dport != { 80, 443 } drop", "meta l4proto udp drop"},
		"only TLS":              onlyTLS,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCountry(t)
			link := c.open()
			c.addDefaultRelays(3)
			c.addRelays(6, "--carrier", "tcp") // so that luck would not do
			c.censor(rules...)
			c.newcomer(link).getsInAndMoves()
		})
	}
}

// addDefaultRelays adds relays that choose for themselves, until so many have taken port 443.
func (c *country) addDefaultRelays(count int) {
	for count > 0 {
		if c.addRelays(1); c.portOf(fmt.Sprint("relay", c.relays)) == 443 {
			count--
		} else if c.relays > 17 {
			c.t.Fatal("too few relays take port 443")
		}
	}
}

func (c *country) portOf(relay string) int {
	var saved struct{ Door struct{ Port int } }
	check(c.t, json.Unmarshal(read(c.t, c.dir, relay, "data", "relay.json"), &saved))
	return saved.Door.Port
}

func TestARelayLeavesPort443ToWhoeverHasIt(t *testing.T) {
	c := newCountry(t)
	link := c.open()
	c.addRelays(1, "--carrier", "tls")
	c.launch(0, "second", "relay", c.volunteers, "--carrier", "tls", "--bind", "11.9.0.1", "--map-port=false")
	c.awaitStatus("second", "reserve, since")
	if first, second := c.portOf("relay1"), c.portOf("second"); first != 443 || second < 1024 {
		t.Errorf("they took ports %d and %d", first, second)
	}
	c.newcomer(link).browses()
}
