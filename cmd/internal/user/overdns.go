package user

import (
	"net"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
)

// dnsConsent is the flag --over-dns. It passes a border that blocks every front, but
// is off because the line's resolver then learns who uses Hopscotch. See journal 992.
type dnsConsent bool

func (c *dnsConsent) declare(fs *cli.Flags) {
	fs.BoolVar((*bool)(c), "over-dns", false, "if all else fails, ask for a relay through DNS; your provider can then tell that you use Hopscotch")
}

// resolver returns nil without consent.
func (c dnsConsent) resolver(h *host.Host) (*net.Resolver, error) {
	if !c {
		return nil, nil
	} else if h.Proxy != nil || h.Bind.IsValid() {
		return nil, cli.Usagef("--over-dns would bypass --proxy and --bind: give only one of them")
	}
	return h.Resolver(), nil
}
