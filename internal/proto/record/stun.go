package record

import (
	"fmt"
	"net"
	"slices"
	"strconv"

	"example.com/hopscotch/internal/proto/wire"
)

// MaxSTUN bounds the STUN servers in a roster.
const MaxSTUN = 8

func (r *Roster) codeSTUN(c *wire.Codec) {
	wire.ListOf(c, &r.STUN, MaxSTUN, func(server *string) { c.String(server, MaxName) })
}

func (r *Roster) validateSTUN() error {
	if n := len(r.STUN); n == 1 || n > MaxSTUN || n > 0 && r.Extension == "" {
		return fmt.Errorf("list from 3 to %d STUN servers, or none: a client believes only several that agree", MaxSTUN)
	}
	for i, server := range r.STUN {
		name, port, _ := net.SplitHostPort(server)
		if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 || name == "" || len(server) > MaxName || slices.Contains(r.STUN[:i], server) {
			return fmt.Errorf("list the STUN server %q once, in the form host:port", server)
		}
	}
	return nil
}
