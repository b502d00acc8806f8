package record

import (
	"errors"

	"example.com/hopscotch/internal/proto/wire"
)

const (
	invitationScheme = "hopscotch-invite://"
	privateScheme    = "hopscotch-private://"
	// VolunteerScheme begins the link that a relay is given.
	VolunteerScheme = "hopscotch-relay://"
)

// An Invitation is a link that carries an unspent voucher. Whoever redeems it first
// does so for a key of their own, so the others who have seen it learn nothing.
type Invitation struct {
	Link
	Seed    Seed // of the voucher's key
	Voucher Voucher
}

func (i *Invitation) Code(c *wire.Codec) { i.codeAround(c, &i.Seed, &i.Voucher) }

func (i Invitation) String() string { return invitationScheme + EncodeLink(&i) }

// A PrivateLink lets its holders find a private relay, as a home's identities find theirs.
type PrivateLink struct {
	Link
	Secret Seed // of the relay's own home
	Key    HomeKey
	Relay  *PrivateRelay // may be nil
}

// A PrivateRelay is where that relay was when the link was made. While it stays there, no gateway is needed.
type PrivateRelay struct {
	Key, Operator Key
	Contact       Contact
}

func (r *PrivateRelay) Code(c *wire.Codec) {
	r.Key.Code(c)
	r.Operator.Code(c)
	CodeAddr(c, &r.Contact.Addr)
	r.Contact.Salt.Code(c)
	r.Contact.Secret.Code(c)
	r.Contact.Public.Code(c)
	c.U8(&r.Contact.Carrier)
	c.String(&r.Contact.Name, MaxDomain)
}

func (p *PrivateLink) Code(c *wire.Codec) {
	p.codeAround(c, &p.Secret, &p.Key)
	if p.Relay != nil && p.Day == 0 { // Whatever follows the day needs one.
		c.U16(&p.Day)
	}
	if p.Relay != nil || c.Reading() && c.More() {
		wire.Option(c, &p.Relay)
	}
}

func (p PrivateLink) String() string { return privateScheme + EncodeLink(&p) }

// NewestLink is Link with the gateways that were listed last, which are the least likely to be blocked.
func (n *Network) NewestLink() Link { return n.linkTo(n.newestGateways(), n.AgreedFrontsOf) }

// OperatorsLink is NewestLink with any proposals, so it can be made while the council is down. It marks nobody only if all are given it.
func (n *Network) OperatorsLink() Link { return n.linkTo(n.newestGateways(), n.FrontsOf) }

func (n *Network) newestGateways() []Gateway {
	gateways := n.Roster().Gateways
	return gateways[max(0, len(gateways)-linkGateways):]
}

// A UserLink is any link that a client takes. At most one of its pointers is set.
type UserLink struct {
	Link
	Invitation *Invitation
	Private    *PrivateLink
}

// ParseUserLink reads a link of any kind that a client takes.
func ParseUserLink(text string) (UserLink, error) {
	return parseUserLink(text, linkScheme, invitationScheme, privateScheme)
}

func parseUserLink(text string, schemes ...string) (u UserLink, err error) {
	switch scheme, body, problem := FindLink(text, schemes...); {
	case errors.Is(problem, ErrNoLink) && hasVolunteersLink(text):
		return u, errors.New("that link is for volunteers abroad who run a relay: to get online, ask for one that begins with hopscotch://")
	case errors.Is(problem, ErrNoLink):
		return u, errors.New("not a user's link to a network: ask for one that begins with hopscotch://")
	case problem != nil:
		return u, problem
	case scheme == invitationScheme:
		u.Invitation = new(Invitation)
		err = wire.UnmarshalPrefix(body, u.Invitation)
		u.Link = u.Invitation.Link
	case scheme == privateScheme:
		u.Private = new(PrivateLink)
		err = wire.UnmarshalPrefix(body, u.Private)
		u.Link = u.Private.Link
	default:
		err = wire.UnmarshalPrefix(body, &u.Link)
	}
	if err != nil || len(u.Gateways) == 0 || validateGateways(u.Gateways) != nil {
		return UserLink{}, ErrDamagedLink
	}
	return u, nil
}

func hasVolunteersLink(text string) bool {
	_, _, err := FindLink(text, VolunteerScheme)
	return !errors.Is(err, ErrNoLink)
}
