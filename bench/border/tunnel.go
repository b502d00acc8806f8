//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"time"

	"github.com/libp2p/go-yamux/v5"
	"golang.org/x/net/proxy"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/carrier"
)

// An openFunc opens a stream to a target through a new connection to a relay.
type openFunc func(target string) net.Conn

// A portal is the shipped tunnel server, and a relay's trunk to it.
type portal struct {
	operator ed25519.PublicKey
	trunk    *yamux.Session
}

func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", addr)
}

func newPortal(l *line, ingress design) *portal {
	public, private, _ := ed25519.GenerateKey(nil)
	server := must(tunnel.NewServer(tunnel.ServerConfig{Key: private, Dial: dialTCP}))
	dial := ingress.start(l, func(conn net.Conn) {
		serve(must(yamux.Server(conn, nil, nil)), func(conn net.Conn) { server.Serve(conn, tunnel.Origin{}) })
	})
	return &portal{public, must(yamux.Client(dial(nil), nil, nil))}
}

func (p *portal) forward(conn net.Conn) {
	tunnel.Join(conn, must(p.trunk.Open(context.Background())))
}

// relay starts a relay with the given carrier, across l.
func (p *portal) relay(l *line, d design) openFunc {
	ctx, dialer := context.Background(), carrier.Dialer{Now: time.Now, Attempt: 1}
	route := tunnel.Route{Operator: p.operator, Via: started{dial: d.start(l, p.forward)}}
	rand.Read(route.Secret[:]) // for the tunnel's rhythm
	return func(target string) net.Conn {
		session := must(tunnel.NewSession(must(tunnel.Dial(ctx, dialer, route, nil))))
		return closedWith{must(session.Open(ctx, target)), session}
	}
}

// A started design is a carrier that has its own route.
type started struct {
	carrier.Carrier
	dial dialFunc
}

func (s started) Dial(_ context.Context, _ carrier.Sockets, flight carrier.Flight) (net.Conn, error) {
	return s.dial(flight.First), nil
}

// shadowsocks starts a server across l, and returns the address of its client's SOCKS port.
func shadowsocks(l *line) string {
	at, dial := l.endpoint()
	socks := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), newPort())
	port, cipher := fmt.Sprint(at.Port()), []string{"-k", rand.Text(), "-m", "chacha20-ietf-poly1305", "--no-delay"}
	check(exec.Command("ss-server", append(cipher, "-s", at.Addr().String(), "-p", port)...).Start())
	check(exec.Command("ss-local", append(cipher, "-s", dial.Addr().String(), "-p", port, "-l", fmt.Sprint(socks.Port()))...).Start())
	time.Sleep(time.Second)
	return socks.String()
}

func firstByte() {
	const runs = 101
	behind := path{roundTrip: 40 * time.Millisecond}
	answer := func(conn net.Conn) {
		defer conn.Close()
		conn.Read(make([]byte, 512))
		conn.Write(make([]byte, 512))
	}
	target := serveLocally(answer)
	for _, loss := range []float64{0, 0.01, 0.05} {
		border := path{roundTrip: borderRoundTrip, bitRate: 50e6, queue: borderRoundTrip, loss: loss}
		fmt.Printf("\nms to the first byte at 150 ms and %.0f%% loss, the portal 40 ms behind; %d runs\n", 100*loss, runs)
		fmt.Printf("%-40s %6s %6s %6s %6s %14s\n", "", "least", "median", "p90", "worst", "bytes up, down")
		measure := func(name, target string, start func(*line) openFunc) {
			if !chosen(name) {
				return
			}
			l := newLine(border)
			open := start(l)
			captured := capture(l)
			waits := repeat(runs, 8, func() float64 {
				time.Sleep(mathrand.N(100 * time.Millisecond))
				began := time.Now()
				conn := sendFirst(open(target), make([]byte, 100))
				must(io.ReadFull(conn, make([]byte, 1)))
				took := time.Since(began)
				conn.Close()
				return took.Seconds() * 1000
			})
			up, down := totals(captured())
			fmt.Printf("%-40s %6.0f %6.0f %6.0f %6.0f %7d,%6d\n", name, waits[0], waits[runs/2], waits[runs*9/10], waits[runs-1], up/runs, down/runs)
		}
		for _, d := range ours {
			ingress := tcpCarrier
			if d.name == udpCarrier.name {
				ingress = udpCarrier
			}
			p := newPortal(newLine(behind), ingress)
			measure(d.name, target, func(l *line) openFunc {
				// Each run may have another relay, since their shapes differ.
				relays := make([]openFunc, 5)
				for i := range relays {
					relays[i] = p.relay(l, d)
				}
				return func(target string) net.Conn { return relays[mathrand.N(len(relays))](target) }
			})
		}
		viaShadowsocks := func(l *line) openFunc {
			socks := must(proxy.SOCKS5("tcp", shadowsocks(l), nil, nil))
			return func(target string) net.Conn { return must(socks.Dial("tcp", target)) }
		}
		at, dial := newLine(behind).endpoint()
		go serve(must(net.Listen("tcp", at.String())), answer)
		measure("shadowsocks, the target 40 ms behind", dial.String(), viaShadowsocks)
		at, _ = newLine(path{}).endpoint()
		go serve(must(net.Listen("tcp", at.String())), answer)
		measure("shadowsocks, the target beside it", at.String(), viaShadowsocks)
	}
}
