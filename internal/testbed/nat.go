package testbed

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/punch/punchtest"
)

// foundSTUN lists and starts STUN servers, if the relays are behind NAT or the plan asks for them.
func (w *World) foundSTUN() {
	if w.plan.Carrier != kinds.Punched && !w.plan.STUN {
		return
	}
	w.STUN = w.NewServers("stun", 4, func(_ context.Context, p Process) error {
		socket, err := p.Host.Sockets().ListenUDP(p.Server.Addr.String())
		if err == nil {
			punchtest.ServeSTUN(socket, nil)
		}
		return err
	})
	w.roster.STUN = w.STUN.addrs()
	w.STUN.Start()
}

type listenFunc = func(addr string) (net.PacketConn, error)

// A router is a socket behind NAT, whose outside port is not its own, and can change.
type router struct {
	net.PacketConn // the first outside socket
	listen         listenFunc
	outside        atomic.Pointer[net.PacketConn]
	jammed         atomic.Bool
}

// behindRouter puts a relay's socket behind one, if the plan says so.
func (s *Server) behindRouter(h *host.Host) *host.Host {
	if s.Carrier() != kinds.Punched {
		return h
	}
	inside := *h
	inside.ListenUDPFunc = func(string) (net.PacketConn, error) {
		socket, err := h.ListenUDPFunc(":0")
		r := &router{PacketConn: punchtest.Behind(socket), listen: h.ListenUDPFunc}
		r.outside.Store(&r.PacketConn)
		s.router.Store(r)
		return r, err
	}
	return &inside
}

// RestartRouter has a relay's NAT forget all its holes, and give it another outside port.
func (s *Server) RestartRouter() {
	s.world.logf("the router of %s restarts", s)
	r := s.router.Load()
	fresh := punchtest.Behind(must(r.listen(":0")))
	(*r.outside.Swap(&fresh)).Close()
}

// JamRouter has a relay's NAT pass no more UDP.
func (s *Server) JamRouter() { s.router.Load().jammed.Store(true) }

func (r *router) socket() net.PacketConn { return *r.outside.Load() }

func (r *router) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		socket := r.socket()
		if n, from, err := socket.ReadFrom(p); socket == r.socket() && (err != nil || !r.jammed.Load()) {
			return n, from, err
		}
	}
}

func (r *router) WriteTo(p []byte, to net.Addr) (int, error) {
	if r.jammed.Load() {
		return len(p), nil
	}
	return r.socket().WriteTo(p, to)
}

func (r *router) SetReadDeadline(t time.Time) error { return r.socket().SetReadDeadline(t) }
func (r *router) Close() error                      { return r.socket().Close() }

// behindNAT puts a person's unconnected sockets behind NAT, and counts what each relay delivers.
func (p *Person) behindNAT(listen listenFunc) listenFunc {
	return func(addr string) (net.PacketConn, error) {
		socket, err := listen(addr)
		return meteredSocket{punchtest.Behind(socket), p}, err
	}
}

type meteredSocket struct {
	net.PacketConn
	person *Person
}

func (s meteredSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := s.PacketConn.ReadFrom(b)
	for _, relay := range s.person.world.Relays {
		if err == nil && relay.has(punchtest.AddrOf(from)) {
			s.person.note(func() { s.person.carried[relay] += n })
		}
	}
	return n, from, err
}
