package household

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/mux"
)

// A member is a device that is being carried. It shares no stack, table or queue with another.
type member struct {
	hub   *hub
	group mux.Group // of its streams, which is its alone
	stack *device.Stack
	ctx   context.Context
	stop  context.CancelFunc

	lastSeen       atomic.Int64 // in Unix nanoseconds
	unanswered     atomic.Int64 // packets that it has been sent since
	received, sent atomic.Int64
	connections    atomic.Int64
	onLifeline     weekly
}

func newMember(h *hub, group mux.Group) (m *member, err error) {
	m = &member{hub: h, group: group}
	// The machine's own list of sites that go direct does not hold for its devices.
	m.stack, err = device.Start(m, mtu, device.Config{Tunnel: m.dial, Direct: new(proxy.Direct), NameServers: func() []netip.Addr { return nil }})
	if err != nil {
		return nil, err
	}
	m.ctx, m.stop = context.WithCancel(context.Background())
	return m, nil
}

// name is its owner's, among the hub's streams.
func (m *member) name() string { return strconv.Itoa(int(m.group)) }

func (m *member) close() {
	m.stop()
	m.stack.Close()
}

// Next implements [device.Outlet].
func (m *member) Next() []byte { return m.hub.tray.next() }

// Send implements [device.Outlet]. WireGuard keeps 128 batches for a device that has gone, so those of one that may have are small.
func (m *member) Send(size int) { m.hub.tray.put(size, m.unanswered.Add(1) > 2*mostQueued) }

var errNotPublic = errors.New("a device can reach only the internet")

// dial is the only way out of a member's stack. The portal is not even told of a private address.
// The home's public ones are treated as any other, since a refusal would confirm a web page's guess at them.
func (m *member) dial(ctx context.Context, network, target string) (net.Conn, error) {
	to, _ := netip.ParseAddrPort(strings.TrimSuffix(target, tunnel.ConfirmSuffix))
	if target != tunnel.NameServer && !host.IsPublic(to.Addr().Unmap()) {
		return nil, errNotPublic
	}
	if !m.awaitRation(ctx) {
		return nil, ctx.Err()
	}
	return m.open(ctx, network, target)
}

func (m *member) describe(d *Device) {
	if seen := m.lastSeen.Load(); seen != 0 && time.Unix(0, seen).After(d.LastSeen) {
		d.LastSeen = time.Unix(0, seen)
	}
	d.Received, d.Sent, d.Connections = m.received.Load(), m.sent.Load(), int(m.connections.Load())
	d.Paused = m.hub.ration.pauses(&m.onLifeline)
}

// awaitRation reports whether the member may go on.
func (m *member) awaitRation(ctx context.Context) bool {
	for m.hub.ration.pauses(&m.onLifeline) {
		if !host.Sleep(ctx, lifelineCheck) {
			return false
		}
	}
	return true
}
