package uplink

import (
	"errors"
	"fmt"
	"net"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Link is all that a volunteer needs. It may be published, though enrollers answer
// only those who have it or the network file.
type Link struct {
	Network   record.Hash
	Operator  record.Key
	Enrollers []string // host:port of some of the operator's portals
}

const linkScheme = record.VolunteerScheme

func (l *Link) Code(c *wire.Codec) {
	c.Version()
	l.Network.Code(c)
	l.Operator.Code(c)
	codeEnrollers(c, &l.Enrollers)
}

func (l Link) String() string { return linkScheme + record.EncodeLink(&l) }

// Validate reports what is wrong with the link's enrollers.
func (l Link) Validate() error {
	if len(l.Enrollers) == 0 {
		return errors.New("a volunteer's link needs the address of at least one enroller")
	}
	return ValidateEnrollers(l.Enrollers)
}

// ValidateEnrollers checks a list of enrollers' addresses.
func ValidateEnrollers(enrollers []string) error {
	if len(enrollers) > MaxEnrollers {
		return fmt.Errorf("name at most %d enrollers", MaxEnrollers)
	}
	for _, enroller := range enrollers {
		if _, _, err := net.SplitHostPort(enroller); err != nil || len(enroller) > record.MaxName {
			return fmt.Errorf("enroller %q needs an address of the form host:port", enroller)
		}
	}
	return nil
}

// ParseLink reverses Link.String.
func ParseLink(text string) (Link, error) {
	_, body, err := record.FindLink(text, linkScheme)
	if errors.Is(err, record.ErrNoLink) {
		return Link{}, fmt.Errorf("not a volunteer's link: ask a portal's operator for one that begins with %s", linkScheme)
	} else if err != nil {
		return Link{}, err
	}
	var l Link
	if wire.UnmarshalPrefix(body, &l) != nil || l.Validate() != nil {
		return Link{}, record.ErrDamagedLink
	}
	return l, nil
}
