package record

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	checksumSize = 4
)

// ErrDamagedLink is the error for a link that was not copied as it was written.
var ErrDamagedLink = errors.New("the link is damaged or cut short: copy all of it again")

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

// ParseLink reverses Link.String.
func ParseLink(text string) (Link, error) {
	rest, ok := strings.CutPrefix(strings.TrimSpace(text), linkScheme)
	if !ok {
		return Link{}, fmt.Errorf("not a user's link to a network: that begins with %s", linkScheme)
	}
	var l Link
	if DecodeLink(rest, &l) != nil || len(l.Gateways) == 0 || validateGateways(l.Gateways) != nil {
		return Link{}, ErrDamagedLink
	}
	return l, nil
}

// EncodeLink returns what follows the scheme in a link of any kind. It ends in a
// checksum, which catches mistakes in copying but not forgery.
func EncodeLink(v wire.Coder) string {
	b := wire.Marshal(v)
	sum := Sum("link", b)
	return base64.RawURLEncoding.EncodeToString(append(b, sum[:checksumSize]...))
}

// DecodeLink reverses EncodeLink.
func DecodeLink(text string, v wire.Coder) error {
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - checksumSize
	if err != nil || end < 0 {
		return ErrDamagedLink
	}
	if sum := Sum("link", b[:end]); !bytes.HasPrefix(sum[:], b[end:]) || wire.UnmarshalPrefix(b[:end], v) != nil {
		return ErrDamagedLink
	}
	return nil
}
