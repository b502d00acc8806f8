package host

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// headStart is how long IPv6 is tried alone, as in package net.
const headStart = 300 * time.Millisecond

// localAddr returns nil unless ip is valid.
func localAddr(network string, ip netip.Addr) net.Addr {
	if !ip.IsValid() {
		return nil
	} else if network == "udp" {
		return net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
}

// dialBound is d.DialContext, but heeds Bind6. A Dialer has only one address, so for a name two of them race.
func (h *Host) dialBound(ctx context.Context, d *net.Dialer, network, addr string) (net.Conn, error) {
	to, notNumeric := netip.ParseAddrPort(addr)
	if !h.Bind6.IsValid() || to.Addr().Unmap().Is4() {
		return d.DialContext(ctx, network, addr)
	}
	six := *d
	if six.LocalAddr = localAddr(network, h.Bind6); notNumeric == nil {
		return six.DialContext(ctx, network, addr)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone, over := context.WithTimeout(ctx, headStart)
	defer over()
	conns, failures := make(chan net.Conn), make(chan error, 2)
	try := func(d *net.Dialer, family string) {
		conn, err := d.DialContext(ctx, network+family, addr)
		if err != nil {
			failures <- err
			over()
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			conn.Close()
			failures <- ctx.Err()
		}
	}
	go try(&six, "6")
	go func() {
		<-alone.Done()
		try(d, "4")
	}()
	var err error
	for range 2 {
		select {
		case conn := <-conns:
			cancel()
			return conn, nil
		case failure := <-failures:
			err = errors.Join(err, failure)
		}
	}
	return nil, err
}
