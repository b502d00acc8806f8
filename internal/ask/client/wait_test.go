package client_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/ask/client"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/carrier/tcp"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/fact"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timebound"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// roomyPipe is net.Pipe with buffers, as TCP has.
func roomyPipe() (net.Conn, net.Conn) {
	a, aInner := net.Pipe()
	b, bInner := net.Pipe()
	for from, to := range map[net.Conn]net.Conn{aInner: bInner, bInner: aInner} {
		packets := make(chan []byte, 4096)
		go func() {
			defer close(packets)
			buf := make([]byte, 32<<10)
			for n, err := from.Read(buf); err == nil; n, err = from.Read(buf) {
				packets <- bytes.Clone(buf[:n])
			}
		}()
		go func() {
			defer to.Close()
			for p := range packets {
				to.Write(p)
			}
		}()
	}
	return a, b
}

type pipeListener struct {
	conns chan net.Conn
	close func()
}

func (l pipeListener) Addr() net.Addr { return new(net.TCPAddr) }
func (l pipeListener) Close() error   { l.close(); return nil }
func (l pipeListener) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// A paidReader pays for what it reads, as a relay does for what goes on to its portal.
type paidReader struct {
	net.Conn
	pay carrier.Pay
}

func (r paidReader) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	r.pay(context.Background(), n)
	return n, err
}

// A cappedRelay is at its cap on rate, and has one client that downloads or uploads without end.
type cappedRelay struct {
	share      int // bytes a second, after each connection's first few kilobytes
	upload     bool
	crowded    bool          // other handshakes fill the queue, so only the client's first is answered
	blockAfter time.Duration // if not zero
}

// run joins a real tunnel, carrier and portal to the machine. It returns when the client first
// offered its voucher, or zero if it had not after two minutes, and how much got through.
func (r cappedRelay) run(t *testing.T) (paidAfter time.Duration, carried int64) {
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer time.Sleep(time.Hour) // until all have ended
	defer stop()
	began := time.Now()
	var moved atomic.Int64
	transfer := func(conn net.Conn, sends bool) {
		defer context.AfterFunc(ctx, func() { tunnel.Abort(conn) })()
		if sends {
			conn.Write(make([]byte, 150*r.share))
		}
		n, _ := io.Copy(io.Discard, conn)
		moved.Add(n)
	}
	operator := record.NewSeed().Signer()
	portal, _ := tunnelserver.New(tunnelserver.Config{Key: operator.Private(), Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go transfer(far, !r.upload)
		return near, nil
	}})
	defer portal.Close()

	blocked := func() bool { return r.blockAfter > 0 && time.Since(began) > r.blockAfter }
	account := func(net.Addr) carrier.Pay {
		var paid atomic.Int64
		return func(_ context.Context, bytes int) error {
			if paid.Add(int64(bytes)) > 10<<10 {
				time.Sleep(time.Duration(bytes) * time.Second / time.Duration(r.share))
			}
			if blocked() {
				<-ctx.Done()
			}
			return ctx.Err()
		}
	}
	key, conns := carrier.NewKey(record.NewSeed()), make(chan net.Conn, 64)
	listen := func(string) (net.Listener, error) {
		return pipeListener{conns, sync.OnceFunc(func() { close(conns) })}, nil
	}
	ln, err := tcp.Carrier{}.Listen(carrier.ListenConfig{Sockets: carrier.Sockets{ListenTCP: listen}, Key: key, Now: time.Now, IgnoreTimestamps: true, Meter: account})
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go tunnel.ServeRelay(t.Context(), ln, tunnel.RelayConfig{Forward: func(_ context.Context, conn net.Conn) {
		near, far := roomyPipe()
		go portal.Serve(far, tunnelserver.Origin{})
		tunnel.Join(paidReader{conn, account(nil)}, near)
	}})

	contact := record.Contact{Carrier: uint8(kinds.TCP), Addr: netip.MustParseAddrPort("192.0.2.1:443"), Public: record.Key(key.Public), Secret: record.Seed(key.Secret)}
	dialer := carrier.Dialer{Now: time.Now, Sockets: carrier.Sockets{DialTCP: func(context.Context, string) (net.Conn, error) {
		near, far := roomyPipe()
		conns <- far
		return near, nil
	}}}
	m, client := client.New(true, saved.Paths{Relays: []saved.Relay{{Key: contact.Public, Contact: contact}}}, rand.Int64N), tunnel.NewClient()
	defer client.Close()
	var events, next []machine.Event
	dialled := map[machine.ID]*tunnel.Conn{}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		s := client.Status()
		events, next = append(next, machine.Tunnel{State: s.State, Answered: s.Answered, Delivered: s.Delivered, Owed: s.Owed}), nil
		for ; len(events) > 0; events = events[1:] {
			now := machine.Now{Time: time.Now(), Date: time.Now(), Clock: timebound.Exactly(time.Now()), Line: line.Reading{RTT: 50 * time.Millisecond, Heard: time.Now()}, Voucher: true}
			actions, _ := m.Step(now, events[0])
			for _, action := range actions {
				switch a := action.(type) {
				case machine.Dial:
					events = append(events, machine.Sent{ID: a.ID})
					if blocked() || r.crowded && len(dialled) > 0 {
						continue
					}
					if dialled[a.ID], err = tunnel.Dial(ctx, dialer, tunnel.RouteTo(contact, operator.Key()), nil); err == nil {
						defer dialled[a.ID].Close()
						events = append(events, machine.Reached{ID: a.ID, Stage: tunnel.ReachedPortal})
					}
				case machine.Use:
					dialled[a.ID].LateLimit = line.Patience(now.Line.RTT)
					if client.Use(dialled[a.ID], a.ExpectFreeze); client.Streams() == 0 {
						stream, err := client.Open(ctx, "site:80")
						if err != nil {
							t.Fatal(err)
						}
						go transfer(stream, r.upload)
					}
				case machine.OpenGateway:
					events = append(events, machine.Done{ID: a.ID})
				case machine.Ping:
					next = append(next, machine.Done{ID: a.ID})
				case machine.Ask: // The portal vouches for the relay.
					serving := fact.Claim{Relay: contact.Public, State: fact.Serving, Said: time.Now(), Since: began, Carrying: began, Heard: time.Now()}
					next = append(next, machine.Told{ID: a.ID, Summary: message.Summary{Relay: contact.Public}, Fact: verified(serving)})
				case machine.Move:
					return time.Since(began), 0
				}
			}
		}
	}
	synctest.Wait()
	return 0, moved.Load()
}

func TestUsersOfARelayAtItsCapDoNotPay(t *testing.T) {
	const least = 8 << 10 // that the council leaves each user
	for name, r := range map[string]cappedRelay{
		"control, a large share":               {share: 100 << 10},
		"a download":                           {share: least},
		"a download, in a crowd":               {share: least, crowded: true},
		"a download at half of that":           {share: least / 2},
		"at half, in a crowd":                  {share: least / 2, crowded: true},
		"the least that a relay's test allows": {share: least / 2 * 95 / 100, crowded: true},
		"that, alone":                          {share: least / 2 * 95 / 100},
		"an upload":                            {share: least, upload: true},
		"an upload, in a crowd":                {share: least, upload: true, crowded: true},
		"an upload at half of that":            {share: least / 2, upload: true, crowded: true},
		"a download that is blocked":           {share: least, blockAfter: 20 * time.Second},
		"an upload that is blocked":            {share: least, upload: true, blockAfter: 20 * time.Second},
		"a trickle, which is no use":           {share: 300, crowded: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				switch paidAfter, carried := r.run(t); {
				case r.blockAfter > 0 || r.share < 1<<10:
					if paidAfter <= r.blockAfter || paidAfter > r.blockAfter+20*time.Second+timing.Settle {
						t.Errorf("it should leave soon after %v, and paid after %v (0 is never)", r.blockAfter, paidAfter)
					}
				case paidAfter > 0:
					t.Errorf("it paid to leave a sound relay after %v", paidAfter)
				case carried < 100*int64(r.share):
					t.Errorf("only %d bytes got through in two minutes", carried)
				}
			})
		})
	}
}

// At this share one run in several has a frame that overruns the limit, but by too little for the client to pay.
func TestOneLateFrameOfATrickleDoesNotBeginTheWaitAfresh(t *testing.T) {
	for range 40 {
		synctest.Test(t, func(t *testing.T) {
			if paidAfter, _ := (cappedRelay{share: 400, crowded: true}).run(t); paidAfter == 0 || paidAfter > 20*time.Second+timing.Settle {
				t.Errorf("it paid after %v (0 is never)", paidAfter)
			}
		})
	}
}

// A sound relay has no room for 50 s.
func TestAWaitForRoomCostsNoVoucher(t *testing.T) {
	for name, fault := range map[string]string{"no member answers": "relay full\ncouncil mute\n", "the relay is at its own cap": "relay capped\n"} {
		t.Run(name, func(t *testing.T) {
			play(t, fault+"open\nrun 50s\nset A works\nrun 30s\nwant online\nwant paid 0\n")
		})
	}
}

// Only a block counts against the home.
func TestAMoveSaysWhy(t *testing.T) {
	for state, want := range map[string]message.Reason{capped: message.ForRoom, swallows: message.ForBlock, sealed: message.ForUnusable} {
		w, asked := newWorld(1), 0
		w.command(t, "relay", []string{state})
		w.onAction = func(a machine.Action) {
			if move, ok := a.(machine.Move); ok {
				if asked++; move.Reason != want || move.Relay != w.relays[0].Key {
					t.Errorf("%s: got %+v", state, move)
				}
			}
		}
		w.launch()
		if w.run(timing.DoubtBound + time.Minute); asked != 1 {
			t.Errorf("%s: %d moves", state, asked)
		}
	}
}
