package tunnel_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A mesh is portals of different operators that pass streams to each other, each with one relay.
type mesh struct {
	*world
	portals []*tunnelserver.Server
	routes  []tunnel.Route
	passing atomic.Int32                            // streams between portals
	meddle  atomic.Pointer[func(net.Conn) net.Conn] // with what is passed, at the old portal's end
}

func newMesh(t *testing.T, size int) *mesh {
	m := &mesh{world: newWorld(t)}
	for i := range size {
		m.operator = ed25519.NewKeyFromSeed(random(32))
		portal := m.limited(tunnelserver.Config{Portal: record.Key{byte(i)}, MaxSessions: 4, Pass: m.pass})
		m.portals, m.routes = append(m.portals, portal), append(m.routes, m.routeFor(portal, origin("relay", "client")))
	}
	return m
}

func (m *mesh) pass(ctx context.Context, portal record.Key, _ quota.Owner, stream net.Conn) error {
	if m.portals[portal[0]] == nil {
		return tunnel.ErrRefused
	}
	m.passing.Add(1)
	defer m.passing.Add(-1)
	near, far := net.Pipe()
	if meddle := m.meddle.Load(); meddle != nil {
		far = (*meddle)(far)
	}
	go m.portals[portal[0]].Serve(far, tunnelserver.Origin{Relay: quota.Owner{"a portal"}, Portal: true})
	defer context.AfterFunc(ctx, func() { near.Close(); stream.Close() })()
	tunnel.Join(stream, near)
	return nil
}

func (m *mesh) move(c *tunnel.Client, to int) { c.Use(m.dial(m.routes[to]), false) }

// echoes reports whether a stream to the echo server still works.
func echoes(stream *tunnel.Stream, sent []byte) bool {
	go stream.Write(sent)
	got := make([]byte, len(sent))
	_, err := io.ReadFull(stream, got)
	return err == nil && bytes.Equal(got, sent)
}

// start returns a client at the first portal, and a stream that works.
func (m *mesh) start() (*tunnel.Client, *tunnel.Stream) {
	c := m.session(m.routes[0])
	stream := must(c.Open(m.ctx, m.echo))
	if !echoes(stream, random(10)) {
		m.t.Fatal("no echo")
	}
	return c, stream
}

func TestStreamsOutliveMovesAmongPortals(t *testing.T) {
	m := newMesh(t, 3)
	c := m.session(m.routes[0])
	var streams sync.WaitGroup
	for _, to := range []int{1, 2, 0, 0, 2, 1, 0, 1} {
		stream := must(c.Open(m.ctx, m.echo))
		streams.Go(func() {
			defer stream.Close()
			if !echoes(stream, random(3*resumable.Window)) {
				t.Error("a stream broke")
			}
		})
		m.checkEcho(c, 10)
		m.move(c, to)
	}
	streams.Wait()
}

func TestAnEarlierSessionEndsWithItsLastStream(t *testing.T) {
	m := newMesh(t, 2)
	m.portals[1] = m.limited(tunnelserver.Config{Portal: record.Key{1}, MaxSessions: 4, MaxSockets: 1, Pass: m.pass})
	m.routes[1] = m.routeFor(m.portals[1], origin("relay", "client"))
	c, stream := m.start()
	m.move(c, 1)
	if !echoes(stream, random(10)) {
		t.Fatal("the stream broke")
	}
	stream.Close()
	m.eventually("both portals let go of it", func() bool { return m.portals[0].Sessions() == 0 && m.passing.Load() == 0 })
	m.eventually("the new portal's only socket is free", func() bool {
		next, err := c.Open(m.ctx, m.echo)
		return err == nil && echoes(next, random(10))
	})
}

func TestAClientKeepsOnlySoManyEarlierSessions(t *testing.T) {
	m := newMesh(t, tunnel.MaxEarlier+2)
	c, oldest := m.start()
	var rest []*tunnel.Stream
	for to := 1; to < len(m.portals); to++ {
		m.move(c, to)
		rest = append(rest, must(c.Open(m.ctx, m.echo)))
		m.checkEcho(c, 10)
	}
	if echoes(oldest, random(10)) {
		t.Error("the oldest stream goes on")
	}
	for _, stream := range rest {
		if !echoes(stream, random(10)) {
			t.Error("a later stream broke")
		}
	}
}

// spy sees all that the new portal sees of what it passes on.
type spy struct {
	net.Conn
	secrets [][]byte
	saw     *atomic.Bool
}

func (s spy) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	for _, secret := range s.secrets {
		if bytes.Contains(p[:n], secret) {
			s.saw.Store(true)
		}
	}
	return n, err
}

func TestTheNewPortalLearnsNothingOfTheOldSession(t *testing.T) {
	m := newMesh(t, 2)
	c, stream := m.start()
	text, name, saw := random(32), *c.Present().ID(), new(atomic.Bool)
	m.meddle.Store(new(func(c net.Conn) net.Conn { return spy{c, [][]byte{text, name[:]}, saw} }))
	m.move(c, 1)
	if !echoes(stream, text) || saw.Load() || *c.Present().ID() == name {
		t.Error("the stream broke, or the new portal saw its text or its session's name")
	}
}

func TestTheNewPortalCannotAlterTheOldSession(t *testing.T) {
	m := newMesh(t, 2)
	c, stream := m.start()
	m.meddle.Store(new(func(c net.Conn) net.Conn {
		return &meddler{c, 1 << 20, func(c net.Conn, p []byte) { p[len(p)/2] ^= 1; c.Write(p) }}
	}))
	m.move(c, 1)
	if !echoes(stream, random(3<<20)) {
		t.Error("the stream broke, or was altered")
	}
}

func TestAHandoverWaitsForABusyPortal(t *testing.T) {
	m := newMesh(t, 2)
	c, stream := m.start()
	var tries atomic.Int32
	m.meddle.Store(new(func(c net.Conn) net.Conn {
		if tries.Add(1) > 2 {
			return c
		}
		return &meddler{Conn: c, spoil: func(c net.Conn, _ []byte) { c.Write([]byte{tunnel.NoRoom}); c.Close() }}
	}))
	m.move(c, 1)
	if !echoes(stream, random(10)) {
		t.Error("the stream broke")
	}
}

func TestStreamsBreakIfTheOldPortalIsGone(t *testing.T) {
	for name, fault := range map[string]func(*mesh){
		"closed":   func(m *mesh) { m.portals[0].Close(); m.portals[0] = nil },
		"impostor": func(m *mesh) { m.portals[0] = m.portals[1] },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMesh(t, 2)
			c, stream := m.start()
			c.Present().Stream().Disconnect()
			fault(m)
			m.move(c, 1)
			if _, err := io.ReadAll(stream); err == nil || m.ctx.Err() != nil {
				t.Errorf("the stream ended with %v, and the test with %v", err, m.ctx.Err())
			}
			m.checkEcho(c, 10)
		})
	}
}

func TestAHandoverGivesASybilNothing(t *testing.T) {
	m := newMesh(t, 3)
	c, stream := m.start()
	old := c.Present()
	m.move(c, 1)
	if !echoes(stream, random(10)) {
		t.Fatal("the stream broke")
	}
	if more := m.fill(m.routes[0]); len(more) != 3 {
		t.Errorf("its old relay had room for %d more sessions of 4", len(more))
	}
	if _, err := io.ReadAll(must(old.Open(m.ctx, tunnel.PortalTarget+string(make([]byte, 32))))); !errors.Is(err, tunnel.ErrNotAllowed) {
		t.Errorf("a handover within a handover got %v", err)
	}
	throughAPortal := m.routeFor(m.portals[2], tunnelserver.Origin{Portal: true})
	if _, err := m.heedless(throughAPortal, resumable.Hello{Version: resumable.Version}); err == nil || m.portals[2].Sessions() > 0 {
		t.Error("a session was opened through another portal")
	}
}

// A hostile client keeps a handover open, and then has the session that carries it handed over in turn.
func TestAHandoverEndsWhenItsSessionIsHandedOver(t *testing.T) {
	m := newMesh(t, 3)
	c, _ := m.start()
	nested := must(c.Open(m.ctx, tunnel.PortalTarget+string([]byte{2, 31: 0})))
	m.eventually("the stream is passed on", func() bool { return m.passing.Load() == 1 })
	m.move(c, 1)
	nested.SetReadDeadline(time.Now().Add(30 * time.Second)) // before the far portal would give up
	if _, err := nested.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a handover within a handover got %v", err)
	}
}
