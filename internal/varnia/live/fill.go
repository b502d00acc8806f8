package live

import (
	"net"
	"net/netip"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/varnia/scenario"
)

// proxiesPerFilledPortal is how many more of the proxy's processes it takes to
// make sure that a portal runs out of open files before they do.
const proxiesPerFilledPortal = 2

// sink is the censor's own server, which takes any number of connections and
// says nothing. Only the proxy knows it, so that each costs a run one socket.
func (c *country) sink() netip.AddrPort { return netip.AddrPortFrom(c.Web.Addr(), 9) }

func dialSink() net.Conn {
	near, _ := net.Pipe()
	return inProcess{near}
}

// fillers lists the relays that the censor enrols for fill_portal.
func (c *country) fillers() (relays []clienttest.Relay) {
	for _, m := range c.Members(scenario.Relay) {
		if m.Filler {
			relays = append(relays, clienttest.Relay{Contact: c.Identity(m).Contact, Operator: c.Operator().Signer().Key()})
		}
	}
	return relays
}
