package record

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// A Link is all that a newcomer needs: the network's ID, and some of its gateways' fronts.
//
// Anyone can write one, so its gateways are only places to ask for the rosters.
// The council's signatures would not fit in a QR code, with the keys to check them by.
type Link struct {
	Network  Hash
	Gateways []Gateway
	// Day had come when the link was made. It is counted from 1970, and may be 0.
	Day uint16
}

const day = 24 * 60 * 60

// Dated returns l with a time that has come. A newcomer, whose own date may be wrong, then refuses a front's
// certificate that had expired by it. A link whose gateways are all pinned has no use for one.
func (l Link) Dated(passed time.Time) Link {
	if slices.ContainsFunc(l.Gateways, func(g Gateway) bool { return g.Pin == Hash{} }) {
		l.Day = uint16(passed.Unix() / day)
	}
	return l
}

// Passed returns the start of l.Day.
func (l Link) Passed() time.Time { return time.Unix(int64(l.Day)*day, 0) }

const (
	linkScheme = "hopscotch://"
	// A link names so many gateways, by so many fronts in all. That keeps it small enough for a QR code.
	linkGateways, linkFronts = 4, 8
)

// Link returns a link to the network.
func (n *Network) Link() Link {
	gateways := n.Roster().Gateways
	return n.linkTo(gateways[:min(len(gateways), linkGateways)], n.AgreedFrontsOf)
}

// linkTo takes a front of each gateway in turn.
func (n *Network) linkTo(gateways []Gateway, frontsOf func(Gateway) []Gateway) Link {
	l := Link{Network: n.id}
	for i := range MaxFronts {
		for _, g := range gateways {
			if fronts := frontsOf(g); i < len(fronts) && len(l.Gateways) < linkFronts {
				l.Gateways = append(l.Gateways, fronts[i])
			}
		}
	}
	return l
}

func (l *Link) Code(c *wire.Codec) { l.codeAround(c) }

// codeAround codes the fields of another kind of link within this one.
func (l *Link) codeAround(c *wire.Codec, fields ...wire.Coder) {
	c.Version()
	l.Network.Code(c)
	wire.List(c, &l.Gateways, linkFronts)
	for _, field := range fields {
		field.Code(c)
	}
	if l.Day != 0 || c.Reading() && c.More() {
		c.U16(&l.Day)
	}
}

func (l Link) String() string { return linkScheme + EncodeLink(&l) }

// ParseLink reverses Link.String. It ignores whatever pasting has added.
func ParseLink(text string) (Link, error) {
	u, err := parseUserLink(text, linkScheme)
	return u.Link, err
}
