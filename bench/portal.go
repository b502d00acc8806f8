package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/uplink"
)

// overloadPortal sends one recorded ClientHello again and again, through 128 relays that
// have no disguise. No session follows, so serving is cheaper than in life, and refusing no cheaper.
func overloadPortal() {
	os.Setenv("GOMAXPROCS", "1")
	defer os.Unsetenv("GOMAXPROCS")
	withEdge(overloadEdge)
}

func overloadEdge(e edgeServers) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	relays := make([]pipeListener, 128)
	for i := range relays {
		t := attach(e, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 41, byte(i), 1}), 9))
		defer t.Close()
		relays[i] = pipeListener{ctx: ctx, conns: make(chan net.Conn)}
		go forwardAll(ctx, relays[i], t)
	}
	ramp("a portal", replayHello(anyOf(relays)), 400, e.portal)
}

func forwardAll(ctx context.Context, ln net.Listener, t *uplink.Uplink) {
	tunnel.ServeRelay(ctx, ln, tunnel.RelayConfig{Forward: func(ctx context.Context, conn net.Conn) {
		if stream, err := t.OpenForward(ctx, uplink.ClientGroups{}); err == nil {
			tunnel.Join(conn, stream)
		}
	}})
}

type opener func(ctx context.Context, first []byte) (net.Conn, error)

func anyOf(relays []pipeListener) opener {
	return func(_ context.Context, first []byte) (net.Conn, error) {
		return relays[rand.IntN(len(relays))].dial(first)
	}
}

// replayHello counts a handshake as served once the server has answered it.
func replayHello(open opener) request {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{MinVersion: tls.VersionTLS13, InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 4096)
	hello = hello[:must(far.Read(hello))]

	return func(ctx context.Context) (served, hinted bool) {
		stream, err := open(ctx, hello)
		if err != nil {
			return false, false
		}
		defer stream.Close()
		deadline, _ := ctx.Deadline()
		stream.SetDeadline(deadline)
		var first [1]byte
		if _, err := stream.Read(first[:]); err != nil {
			return false, false
		}
		return first[0] == hello[0], first[0] == tunnel.NoRoom || first[0] == gatewayhttp.BusyAlert[0]
	}
}

type pipeListener struct {
	net.Listener
	ctx   context.Context
	conns chan net.Conn
}

func (l pipeListener) dial(first []byte) (net.Conn, error) {
	near, far := net.Pipe()
	l.conns <- &arrival{far, bytes.Clone(first)}
	return near, nil
}

func (pipeListener) Close() error { return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// An arrival is a stream whose first bytes came with its first flight.
type arrival struct {
	net.Conn
	first []byte
}

func (a *arrival) Read(p []byte) (int, error) {
	if len(a.first) == 0 {
		return a.Conn.Read(p)
	}
	n := copy(p, a.first)
	a.first = a.first[n:]
	return n, nil
}

// attach makes an uplink for a relay that has no port, with a token that no enroller issued.
func attach(e edgeServers, addr netip.AddrPort) *uplink.Uplink {
	return attachAs(e, relay.NewIdentity(record.NewSeed(), addr, kinds.TCP, ""), func(*uplink.Uplink, *uplink.Status) {})
}

func attachAs(e edgeServers, self relay.Identity, told func(*uplink.Uplink, *uplink.Status)) *uplink.Uplink {
	ctx := context.Background()
	token := enrolment.NewOperator(recordtest.Seed("operator")).Tokens.Seal(self.Signer.Key(), self.Contact)
	conn := must(uplink.Dial(ctx, nil, e.ingress, self.Signer, time.Now()))
	var welcome uplink.Decision
	check(uplink.Exchange(ctx, conn, &uplink.Attach{Token: token}, &welcome))
	check(uplink.Send(conn, new(self.Signer.Sign(message.Consent(e.invitation.Network, welcome.Portal)))))
	t := must(uplink.RelayEnd(conn, uplink.Shape(self.Signer)))
	go func() {
		for stream, err := t.Accept(); err == nil; stream, err = t.Accept() {
			var status uplink.Status
			purpose, _ := uplink.ReadPurpose(stream)
			if purpose != uplink.SendStatus || uplink.Receive(stream, &status, 1<<20) == nil {
				stream.Close()
				told(t, &status)
			}
		}
	}()
	return t
}
