package portal_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/uplink/uplinkserver"
)

// A tap records what is written to a connection.
type tap struct {
	net.Conn
	sent *bytes.Buffer
}

func (t tap) Write(p []byte) (int, error) {
	t.sent.Write(p)
	return t.Conn.Write(p)
}

// record dials an endpoint, and returns the bytes that it took.
func (w *world) record(to uplink.Endpoint) []byte {
	var sent bytes.Buffer
	tapped := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, clientIP, addr)
		return tap{conn, &sent}, err
	}}
	conn, err := uplink.Dial(w.Context(), tapped, to, recordtest.Seed("watched").Signer(), time.Now())
	if err != nil {
		w.Fatal(err)
	}
	conn.Close()
	return sent.Bytes()
}

// ignores checks that a listener neither answers some bytes nor hangs up.
func (w *world) ignores(addr, what string, sent []byte) {
	w.Helper()
	conn, err := w.dial(w.Context(), clientIP, addr)
	if err != nil {
		w.Fatal(err)
	}
	defer conn.Close()
	conn.Write(sent)
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		w.Errorf("%s met %s with %d bytes and %v", addr, what, n, err)
	}
}

func TestEnrollerAndIngressIgnoreScannersAndReplays(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, to := range []uplink.Endpoint{w.enroller(0), w.ingress(0)} {
			w.ignores(to.Addr, "silence", nil)
			w.ignores(to.Addr, "a request", []byte("GET / HTTP/1.0\r\n\r\n"))
			w.ignores(to.Addr, "a long stream", make([]byte, 100<<10))
			w.ignores(to.Addr, "a replay", w.record(to))
		}
		w.ignores(w.ingress(0).Addr, "a flight for the enroller", w.record(w.enroller(0)))
		w.ignores(w.ingress(1).Addr, "a flight for its sibling", w.record(w.ingress(0)))
	})
}

func TestIngressIgnoresReplaysAfterARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		p := w.portals[0]
		for _, behind := range []time.Duration{0, 1200 * time.Millisecond} {
			flight := w.record(w.ingress(0))
			p.crash()
			os.RemoveAll(filepath.Join(p.Dir, "data"))
			time.Sleep(time.Second)
			p.Host.NowFunc = func() time.Time { return time.Now().Add(-behind) }
			p.start()
			time.Sleep(100 * time.Millisecond)
			w.ignores(p.Ingress, "a flight of its last run", flight)
		}
	})
}

func TestRelayRefusesAEnrollerWithoutTheOperatorsKey(t *testing.T) {
	inWorld(t, func(w *world) {
		enroller := w.enroller(0)
		w.portals[0].crash()
		impostor := carrier.NewKey([32]byte{1})
		impostor.Secret = carrier.Secret(enroller.Secret) // which follows from the link
		ln, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: w.portals[0].Host.Sockets(), Addr: enroller.Addr, Key: impostor, Now: time.Now})
		if err != nil {
			w.Fatal(err)
		}
		defer ln.Close()
		ctx, cancel := context.WithTimeout(w.Context(), time.Minute)
		defer cancel()
		if _, err := uplink.Dial(ctx, w.host(clientIP), enroller, record.NewSeed().Signer(), time.Now()); err == nil {
			w.Error("the impostor was believed")
		}
	})
}

// A sibling has the operator's key, and is shown relays' tokens and hellos.
func TestHelloIsGoodOnOneConnection(t *testing.T) {
	inWorld(t, func(w *world) {
		r, sibling := w.newRelay(1), w.portals[1]
		sibling.crash()
		ln, err := uplinkserver.ListenEnroller(sibling.Host, sibling.Enroller, w.council.ID(), operator.Signer())
		if err != nil {
			w.Fatal(err)
		}
		defer ln.Close()
		near, err := uplink.Dial(w.Context(), r.Host, w.enroller(1), r.Signer, time.Now())
		if err != nil {
			w.Fatal(err)
		}
		defer near.Close()
		far, _ := ln.Accept()
		defer far.Close()
		hello, err := uplinkserver.ReadHello(far)
		if err != nil || hello.Relay != r.key {
			w.Fatalf("got %+v, %v", hello, err)
		}

		ingress := w.ingress(0)
		route := carrier.Route{Secret: carrier.Secret(ingress.Secret), Public: carrier.PublicKey(ingress.Public), Seen: time.Now()}
		route.Addr = netip.MustParseAddrPort(ingress.Addr)
		conn, err := carrier.Dialer{Sockets: sibling.Host.Sockets(), Now: time.Now}.Dial(w.Context(), tcp.Carrier{}, route, nil)
		if err != nil {
			w.Fatal(err)
		}
		defer conn.Close()
		uplink.Send(conn, &hello)
		attach := &uplink.Attach{Token: enrolment.NewOperator(operator).Tokens.Seal(r.key, r.Contact)}
		if err := uplink.Exchange(w.Context(), conn, attach, new(uplink.Decision)); err == nil {
			w.Error("the ingress answered a borrowed hello")
		}
	})
}

// A watcher notes when a connection is used after a pause, and the size of each write.
type watcher struct {
	net.Conn
	mu     *sync.Mutex
	bursts *[]time.Time
	sizes  map[int]int
}

func (c watcher) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sizes[len(p)]++
	if n := len(*c.bursts); n == 0 || time.Since((*c.bursts)[n-1]) > time.Second {
		*c.bursts = append(*c.bursts, time.Now())
	}
	return c.Conn.Write(p)
}

func TestIdleUplinksHaveNoSizeOrRhythmInCommon(t *testing.T) {
	inWorld(t, func(w *world) {
		const count, watched = 20, 5 * time.Minute
		var mu sync.Mutex
		bursts, sizes := make([][]time.Time, count), make([]map[int]int, count)
		var relays []*testRelay
		for i := range count {
			r := w.newRelay(i)
			sizes[i] = make(map[int]int)
			r.Host.DialFunc = func(ctx context.Context, addr string) (net.Conn, error) {
				conn, err := w.dial(ctx, r.ip, addr)
				return watcher{conn, &mu, &bursts[i], sizes[i]}, err
			}
			relays = append(relays, r)
		}
		w.enrol(relays...)
		time.Sleep(watched)

		mu.Lock()
		defer mu.Unlock()
		commonest, paces := make(map[int]int), make(map[int]int)
		for i := range count {
			size := slices.MaxFunc(slices.Collect(maps.Keys(sizes[i])), func(a, b int) int { return sizes[i][a] - sizes[i][b] })
			commonest[size]++
			paces[len(bursts[i])]++
			if gap := watched / time.Duration(len(bursts[i])); gap < lease/4 {
				w.Errorf("relay %d spoke every %v", i, gap)
			}
		}
		if len(commonest) < count/2 || len(paces) < count/4 {
			w.Errorf("relays by their commonest size: %v; by their number of bursts: %v", commonest, paces)
		}
	})
}
