package trunk

import (
	"errors"
	"fmt"
	"net"
	"strings"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A Link is all that a volunteer needs. It may be published, though desks answer
// only those who have it or the network file.
type Link struct {
	Network  record.Hash
	Operator record.Key
	Desks    []string // host:port of some of the operator's portals
}

const linkScheme = "hopscotch-relay://"

func (l *Link) Code(c *wire.Codec) {
	c.Version()
	l.Network.Code(c)
	l.Operator.Code(c)
	codeDesks(c, &l.Desks)
}

func (l Link) String() string { return linkScheme + record.EncodeLink(&l) }

// Validate reports what is wrong with the link's desks.
func (l Link) Validate() error {
	if len(l.Desks) == 0 {
		return errors.New("a volunteer's link needs the address of at least one desk")
	}
	return ValidateDesks(l.Desks)
}

// ValidateDesks checks a list of desks' addresses.
func ValidateDesks(desks []string) error {
	if len(desks) > MaxDesks {
		return fmt.Errorf("name at most %d desks", MaxDesks)
	}
	for _, desk := range desks {
		if _, _, err := net.SplitHostPort(desk); err != nil || len(desk) > record.MaxName {
			return fmt.Errorf("desk %q needs an address of the form host:port", desk)
		}
	}
	return nil
}

// ParseLink reverses Link.String.
func ParseLink(text string) (Link, error) {
	rest, ok := strings.CutPrefix(strings.TrimSpace(text), linkScheme)
	if !ok {
		return Link{}, fmt.Errorf("not a volunteer's link: ask a portal's operator for one that begins with %s", linkScheme)
	}
	var l Link
	if record.DecodeLink(rest, &l) != nil || l.Validate() != nil {
		return Link{}, record.ErrDamagedLink
	}
	return l, nil
}
