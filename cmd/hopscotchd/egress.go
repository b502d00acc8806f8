package main

import (
	"errors"
	"net/netip"
	"strings"

	"example.com/hopscotch/internal/portal"
)

// egresses is the flag --egress. It keeps the last address of each family. Other servers are dialled from that of IPv4.
type egresses struct{ *portal.Config }

func (e egresses) Set(list string) (err error) {
	for s := range strings.SplitSeq(list, ",") {
		err = errors.Join(err, e.add(strings.TrimSpace(s)))
	}
	return err
}

func (e egresses) add(s string) error {
	ip, err := netip.ParseAddr(s)
	switch ip = ip.Unmap(); {
	case ip.Is6() && e.Egress.Is4():
		e.OtherEgress = ip
	case ip.Is4() && e.Egress.Is6():
		e.Egress, e.OtherEgress = ip, e.Egress
	default:
		e.Egress = ip
	}
	return err
}

func (e egresses) String() string {
	if e.Config == nil || !e.Egress.IsValid() {
		return ""
	}
	return e.Egress.String()
}
