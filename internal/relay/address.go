package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
	"example.com/hopscotch/internal/tunnel/carrier/kinds"
)

// Complete fills in the carrier and the port, where the volunteer has chosen neither.
func (cfg *Config) Complete() error {
	_, port := kinds.Choose(cfg.Seed)
	cfg.Carrier = cmp.Or(cfg.Carrier, kinds.TCP)
	ip, given, err := net.SplitHostPort(cmp.Or(cfg.Listen, ":"))
	if err != nil {
		return fmt.Errorf("write the address to listen on as IP:PORT or :PORT: %w", err)
	}
	if given == "" || given == "0" {
		cfg.Listen = net.JoinHostPort(ip, strconv.Itoa(int(port)))
	}
	return nil
}

// findAddress returns where clients can reach the relay, and whether it had to
// ask a desk for that.
func (r *relay) findAddress(ctx context.Context) (addr netip.AddrPort, found bool, err error) {
	if r.Advertise.IsValid() {
		return r.Advertise, false, nil
	}
	listening, err := net.ResolveTCPAddr("tcp", r.Listen)
	if err != nil {
		return addr, false, errors.New("cannot tell which port the relay listens on: give its address with --advertise")
	}
	local := listening.AddrPort()
	if ip := local.Addr().Unmap(); ip.IsValid() && !ip.IsUnspecified() && !ip.IsPrivate() {
		return local, false, nil
	}
	if seen := r.memory.read().Seen; seen.IsValid() { // a portal will say if that has changed
		return netip.AddrPortFrom(seen, local.Port()), true, nil
	}
	for retry := new(backoff); ctx.Err() == nil; host.Sleep(ctx, retry.next(maxRetry)) {
		for _, desk := range r.desks() {
			var d *trunk.Decision
			// It has no key until it knows its address, so any will do.
			if d, err = r.apply(ctx, desk, record.NewSeed().Signer(), &trunk.Application{}); err == nil {
				return netip.AddrPortFrom(d.Seen.Addr(), local.Port()), true, nil
			}
		}
		r.noPortal(ctx, err)
	}
	return addr, false, ctx.Err()
}
