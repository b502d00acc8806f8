package record

import (
	"slices"
	"time"

	"example.com/hopscotch/internal/proto/wire"
)

// A Link is all that a newcomer needs: the network's ID, and some of its gateways.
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
	// linkGateways keeps a link small enough for a QR code.
	linkGateways = 4
)

// Link returns a link to the network.
func (n *Network) Link() Link {
	gateways := n.Roster().Gateways
	return Link{Network: n.id, Gateways: gateways[:min(len(gateways), linkGateways)]}
}

// Listed reports whether the newest roster lists a gateway, and whether any has.
func (n *Network) Listed(g Gateway) (now, ever bool) {
	lists := func(r *Roster) bool { return slices.Contains(r.Gateways, g) }
	return lists(n.Roster()), slices.ContainsFunc(n.rosters(), lists)
}

func (l *Link) Code(c *wire.Codec) { l.codeAround(c) }

// codeAround codes the fields of another kind of link within this one.
func (l *Link) codeAround(c *wire.Codec, fields ...wire.Coder) {
	c.Version()
	l.Network.Code(c)
	wire.List(c, &l.Gateways, linkGateways)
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
