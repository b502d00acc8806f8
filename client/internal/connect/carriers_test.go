package connect_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/client/internal/connect"
	"example.com/hopscotch/internal/ask/client/machine"
	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/reach"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/timing"
	"example.com/hopscotch/internal/testbed/fakeclock"
	"example.com/hopscotch/internal/testbed/tier"
)

// A frozenConn delivers so many bytes, and swallows the rest.
type frozenConn struct {
	net.Conn
	left int
}

func (c *frozenConn) Read(p []byte) (int, error) {
	if c.left == 0 {
		io.Copy(io.Discard, c.Conn)
		return 0, io.EOF
	}
	n, err := c.Conn.Read(p[:min(len(p), c.left)])
	c.left -= n
	return n, err
}

// openFiltered starts a client whose connections to relays pass through filter. The
// channel is closed once the client has reported the fault.
func (w *world) openFiltered(d *disk, fault machine.LineFault, filter func(net.Conn) net.Conn) (*connect.Client, <-chan struct{}) {
	reported, report := context.WithCancel(context.Background())
	s, err := connect.New(connect.Config{
		Link: new(w.council.Link()), Store: d,
		OnStatus: func(s connect.Status) {
			if s.Line == fault {
				report()
			}
			if s.Phase == machine.Moving {
				w.movedBecause.Store(s.Reason)
			}
		},
		Host: &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := w.host.Dial(ctx, addr)
			toGateway := slices.ContainsFunc(w.council.Roster().Gateways, func(g record.Gateway) bool { return strings.HasSuffix(g.URL, addr) })
			if err != nil || toGateway {
				return conn, err
			}
			return filter(conn), nil
		}},
	})
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { s.Close(); report() })
	return s, reported.Done()
}

func TestAFrozenLineIsResumedAndCostsNoVoucher(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		s, reported := w.openFiltered(new(disk), machine.LineFrozen, func(c net.Conn) net.Conn { return &frozenConn{c, 16_000} })
		conn := w.dial(s)
		page := bytes.Repeat([]byte("page"), 15_000)
		go conn.Write(page)
		got := make([]byte, len(page))
		if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, page) {
			t.Fatal("the page did not get through:", err)
		}
		select {
		case <-reported:
		case <-time.After(20 * time.Second): // It first makes sure.
			t.Error("the person was not told")
		}
		w.wantHomes(1)
	})
}

func TestMovesSlowDownWhenFreshRelaysFailAlike(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	fakeclock.Run(t, func(t *testing.T) {
		w, d := newWorld(t), new(disk)
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var r message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&r) == nil && r.Voucher != nil {
					if len(r.Avoid) == 0 || r.Avoid[0] != uint8(kinds.UDP) {
						t.Error("a client with no UDP did not say so")
					}
				}
				return reply
			}
		})
		mute := func(c net.Conn) net.Conn { return &frozenConn{c, 0} }
		for range 2 { // a restart earns no more moves
			s, reported := w.openFiltered(d, machine.LineFiltered, mute)
			ctx := w.context()
			go s.Connect(ctx)
			select {
			case <-reported:
			case <-ctx.Done():
				t.Fatalf("the person was not told, with status %+v", s.Status())
			}
			s.Close()
			w.wantHomes(4)
		}
	})
}

// The network's relays all have only IPv6, and the client cannot tell whether its Dial reaches that.
func TestDoubtAboutIPv6TrapsNobody(t *testing.T) {
	t.Parallel()
	knownbug.Open(t, 2821, "it ended with")
	fakeclock.Run(t, func(t *testing.T) {
		w := newWorld(t)
		w.with(func() {
			w.member = func(_ uint16, req *message.RawRequest, reply message.Reply) message.Reply {
				var r message.HomeRequest
				if req.Kind == message.KindHome && req.Decode(&r) == nil && slices.Contains(r.Avoid, reach.UnprovedIPv6) {
					none := message.NoHomeYet(10 * time.Second)
					reply.Status, reply.RetryAfter, reply.Body = none.Status, none.RetryAfter, none.Body
				}
				return reply
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), timing.DoubtBound+3*time.Minute)
		defer cancel()
		began := time.Now()
		if err := w.open(new(disk), 0).Connect(ctx); err != nil || time.Since(began) < timing.DoubtBound {
			t.Errorf("after %v it ended with %v", time.Since(began), err)
		}
	})
}
