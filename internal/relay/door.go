package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/uplink"
)

// closedAfter is how long a new relay stays at one of two ports while no portal can reach it there.
// It leaves a router time to forward the port.
const closedAfter = 12 * time.Second

var (
	errPortTaken  = errors.New("the port is another's")
	errPortClosed = errors.New("the port cannot be reached")
)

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

func (r *relay) hasOtherPort() bool { return len(r.ports) > 1 }

// runAtSomePort tries the ports by turns until the relay has enrolled at one, since its volunteer may open either.
func (r *relay) runAtSomePort(ctx context.Context) error {
	for announced := map[uint16]bool{}; ; {
		port := r.ports[0]
		if !announced[port] {
			r.Log.Info("starting", "carrier", r.Carrier.String(), "port", port)
		}
		r.local, announced[port] = netip.AddrPortFrom(r.local.Addr(), port), true
		switch err := r.runAtPort(ctx); {
		case errors.Is(err, errPortTaken):
			r.ports = r.ports[1:]
		case errors.Is(err, errPortClosed):
			slices.Reverse(r.ports)
		default:
			return err
		}
	}
}

// advice is closedPortAdvice, in the same words whichever port is being tried.
func (in *instance) advice() string {
	if !in.hasOtherPort() {
		return closedPortAdvice(in.Contact)
	}
	best := in.Contact
	best.Addr = netip.AddrPortFrom(best.Addr.Addr(), reach.WebPort)
	return fmt.Sprintf("%s; port %d will do instead, but helps fewer people", closedPortAdvice(best), slices.Max(in.ports))
}

// application keeps each port's, so that going back to one costs no new puzzle.
func (in *instance) application() *uplink.Application {
	port := in.local.Port()
	if a := in.applications[port]; a == nil || *a.Contact != in.Contact {
		in.applications[port] = in.Application(in.Link.Operator, nil)
	}
	return in.applications[port]
}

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
