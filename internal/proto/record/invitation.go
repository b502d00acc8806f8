package record

import (
	"strings"

	"example.com/hopscotch/internal/proto/wire"
)

// An Invitation is a link that carries an unspent voucher. Whoever redeems it first
// does so for a key of their own, so the others who have seen it learn nothing.
type Invitation struct {
	Link
	Seed    Seed // of the voucher's key
	Voucher Voucher
}

const invitationScheme = "hopscotch-invite://"

// NewestLink is Link with the gateways that were listed last, which are the least likely to be blocked.
func (n *Network) NewestLink() Link {
	gateways := n.Roster().Gateways
	return Link{n.id, gateways[max(0, len(gateways)-linkGateways):]}
}

func (i *Invitation) Code(c *wire.Codec) {
	i.Link.Code(c)
	i.Seed.Code(c)
	i.Voucher.Code(c)
}

func (i Invitation) String() string { return invitationScheme + EncodeLink(&i) }

// A UserLink is any link that a client takes.
type UserLink struct {
	Link
	Invitation *Invitation // if it is one
}

// ParseUserLink reads a link of any kind that a client takes.
func ParseUserLink(text string) (u UserLink, err error) {
	text = strings.TrimSpace(text)
	if rest, ok := strings.CutPrefix(text, invitationScheme); ok {
		u.Invitation = new(Invitation)
		err = DecodeLink(rest, u.Invitation)
		u.Link = u.Invitation.Link
	} else if u.Link, err = ParseLink(text); err != nil {
		return UserLink{}, err
	}
	if err != nil || len(u.Gateways) == 0 || validateGateways(u.Gateways) != nil {
		return UserLink{}, ErrDamagedLink
	}
	return u, nil
}
