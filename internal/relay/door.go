package relay

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/reach"
)

// closedAfter is how long a new relay stays at port 443 while no portal can reach it there.
// It leaves a router time to forward the port.
const closedAfter = 12 * time.Second

var errPortClosed = errors.New("the port is taken, or cannot be reached")

// A door is how clients come in. A relay's identity follows from it, so it keeps the one that it enrolled with.
type door struct {
	Carrier kinds.Kind `json:"carrier"`
	Port    uint16     `json:"port"`
}

// doors returns the relay's carrier, and the ports to try in turn. The volunteer has given one, or 0.
func (cfg *Config) doors(given uint16, enrolled door) (kinds.Kind, []uint16) {
	kind := kinds.Draw(cfg.Seed)
	switch {
	case enrolled.Carrier == kinds.TCP || enrolled.Carrier == kinds.TLS:
		kind = enrolled.Carrier
	case given != 0 || cfg.Advertise.IsValid() || cfg.Private != nil:
		kind = kinds.TLS
	}
	kind = cmp.Or(cfg.Carrier, kind)
	own := door{kind, cmp.Or(given, kinds.Port(cfg.Seed))}
	if kind != kinds.TLS || given != 0 || cfg.Advertise.IsValid() || enrolled == own {
		return kind, []uint16{own.Port}
	}
	return kind, []uint16{reach.WebPort, own.Port}
}

func (r *relay) hasOtherPort() bool { return r.local.Port() != r.ports[len(r.ports)-1] }

// isTaken reports whether something already answers at the relay's public address. A router that
// leads that port to another of the volunteer's machines must not be asked to lead it here.
func (r *relay) isTaken(ctx context.Context, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := r.Host.Dial(ctx, addr.String())
	if err == nil {
		conn.Close()
	}
	return err == nil
}
