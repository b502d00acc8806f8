//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/carriertest"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/carrier/udp"
	"example.com/hopscotch/internal/carrier/web"
	"example.com/hopscotch/internal/carrier/web/webtest"
)

// A design is a way to carry a byte stream across a line. It starts a server
// that gives each stream to handle, and returns how to open one.
type design struct {
	name  string
	start func(l *line, handle func(net.Conn)) dialFunc
}

type dialFunc func(first []byte) net.Conn

var (
	kernelBBR   = design{"plain TCP, BBR", plainTCP("bbr")}
	kernelCubic = design{"plain TCP, CUBIC", plainTCP("cubic")}

	tcpCarrier   = design{"tcp carrier", direct(tcp.Carrier{})}
	udpCarrier   = design{"udp carrier", direct(udp.Carrier{})}
	nginxCarrier = design{"web carrier, nginx", behind(webtest.Nginx)}
	caddyCarrier = design{"web carrier, Caddy", behind(webtest.Caddy)}
	ours         = []design{tcpCarrier, udpCarrier, nginxCarrier, caddyCarrier}
)

var authority = webtest.NewAuthority()

func serve(ln net.Listener, handle func(net.Conn)) {
	for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
		go handle(conn)
	}
}

func serveLocally(handle func(net.Conn)) string {
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	go serve(ln, handle)
	return ln.Addr().String()
}

func sendFirst(conn net.Conn, first []byte) net.Conn {
	must(conn.Write(first))
	return conn
}

func plainTCP(congestion string) func(*line, func(net.Conn)) dialFunc {
	return func(l *line, handle func(net.Conn)) dialFunc {
		listen, dial := l.endpoint()
		cfg := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
			return c.Control(func(fd uintptr) {
				check(unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion))
			})
		}}
		cfg.SetMultipathTCP(false)
		go serve(must(cfg.Listen(context.Background(), "tcp", listen.String())), handle)
		return func(first []byte) net.Conn { return sendFirst(must(net.Dial("tcp", dial.String())), first) }
	}
}

// listen starts a listener with a new key, and returns a route that lacks its address.
func listen(c carrier.Carrier, addr string, handle func(net.Conn)) (net.Listener, carrier.Route) {
	var seed [32]byte
	rand.Read(seed[:])
	key := carrier.NewKey(seed)
	ln := must(c.Listen(carrier.ListenConfig{Sockets: carriertest.SystemSockets(), Addr: addr, Key: key, Now: time.Now}))
	go serve(ln, handle)
	return ln, carrier.Route{Name: webtest.Name, Secret: key.Secret, Public: key.Public}
}

func dialer(c carrier.Carrier, route carrier.Route, addr netip.AddrPort) dialFunc {
	route.Addr, route.Seen = addr, time.Now()
	return func(first []byte) net.Conn {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		return must(carrier.Dialer{Sockets: carriertest.SystemSockets(), Now: time.Now}.Dial(ctx, c, route, first))
	}
}

func direct(c carrier.Carrier) func(*line, func(net.Conn)) dialFunc {
	return func(l *line, handle func(net.Conn)) dialFunc {
		at, dial := l.endpoint()
		_, route := listen(c, at.String(), handle)
		return dialer(c, route, dial)
	}
}

func behind(server webtest.Server) func(*line, func(net.Conn)) dialFunc {
	return func(l *line, handle func(net.Conn)) dialFunc {
		c := web.Carrier{Roots: authority.Roots}
		at, dial := l.endpoint()
		ln, route := listen(c, "127.0.0.1:0", handle)
		must(server.Start(tempDir(), authority, at, map[string]string{web.Path(route.Secret): ln.Addr().String()}))
		return dialer(c, route, dial)
	}
}

// fountain answers a request of one byte with bytes for as long as they are read.
func fountain(conn net.Conn) {
	defer conn.Close()
	buf := make([]byte, 32<<10)
	for _, err := conn.Read(buf[:1]); err == nil; {
		_, err = conn.Write(buf)
	}
}

// download returns the Mbit/s from the first byte on, with slow start counted in.
func download(conn net.Conn, d time.Duration) float64 {
	defer conn.Close()
	must(io.ReadFull(conn, make([]byte, 1)))
	conn.SetReadDeadline(time.Now().Add(d))
	n, _ := io.Copy(io.Discard, struct{ io.Reader }{conn})
	return float64(n) * 8 / 1e6 / d.Seconds()
}
