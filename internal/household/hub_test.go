package household

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun/netstack"

	"example.com/hopscotch/internal/tunnel"
)

const patience = 2 * time.Minute

// A home is a House on loopback. Its tunnel echoes whatever it is sent.
type home struct {
	*House
	t        *testing.T
	dialled  sync.Map
	open     atomic.Int64
	lifeline atomic.Int64
}

func newHome(t *testing.T) *home {
	h := &home{House: Open(filepath.Join(t.TempDir(), "data", "devices")), t: t}
	h.joins(0)
	var served sync.WaitGroup
	t.Cleanup(func() {
		if served.Wait(); h.open.Load() != 0 {
			t.Errorf("%d streams outlived the House", h.open.Load())
		}
	})
	served.Go(func() {
		h.Serve(t.Context(), Config{Tunnel: h.dial, LifelineLeft: h.lifeline.Load, Listen: func(addr string) (net.PacketConn, error) { return net.ListenPacket("udp", addr) }})
	})
	eventually(t, "it serves", func() bool {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.config != nil
	})
	return h
}

// joins puts the machine on loopback, as a network of that number, with the same interface and address as any other.
func (h *home) joins(network int) {
	h.networks.mu.Lock()
	defer h.networks.mu.Unlock()
	links, _ := net.Interfaces()
	lo := on("lo 127.0.0.1/8")[0]
	lo.Index = links[slices.IndexFunc(links, func(i net.Interface) bool { return i.Flags&net.FlagLoopback != 0 })].Index
	lo.Interface += strings.Repeat(" ", network)
	h.networks.look = func() []Network { return []Network{lo} }
}

type echo struct {
	net.Conn
	in     *bufio.Reader
	r      *io.PipeReader
	w      *io.PipeWriter
	closed func()
	ended  *atomic.Bool
}

func (e *echo) AwaitRead()                       { e.in.Peek(1) }
func (e *echo) Usage() (int64, bool)             { return 0, !e.ended.Load() }
func (e *echo) Taken() int64                     { return 0 }
func (e *echo) Read(p []byte) (int, error)       { return e.in.Read(p) }
func (e *echo) Write(p []byte) (int, error)      { return e.w.Write(p) }
func (e *echo) CloseWrite() error                { return e.w.Close() }
func (e *echo) Abort()                           { e.ended.Store(true); e.w.CloseWithError(syscall.ECONNRESET) }
func (e *echo) SetWriteDeadline(time.Time) error { return nil }
func (e *echo) Close() error                     { e.ended.Store(true); e.closed(); return e.r.Close() }

func (h *home) dial(_ context.Context, _, target string) (net.Conn, error) {
	h.dialled.Store(strings.TrimSuffix(target, tunnel.ConfirmSuffix), true)
	h.open.Add(1)
	r, w := io.Pipe()
	var from io.Reader = r
	if strings.HasSuffix(target, tunnel.ConfirmSuffix) {
		from = io.MultiReader(strings.NewReader("\x00"), r)
	}
	return &echo{nil, bufio.NewReaderSize(from, 64<<10), r, w, sync.OnceFunc(func() { h.open.Add(-1) }), new(atomic.Bool)}, nil
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until ", what)
		}
	}
}

// A phone is wireguard-go with a stack of its own.
type phone struct {
	*netstack.Net
	t   *testing.T
	hub *wireguard.Peer
}

func (h *home) addPhone(name string) phone {
	card := must(h.Add(name, "lo"))
	for _, taken := h.List(); taken != nil; _, taken = h.List() { // Another test has the port.
		h.Remove(name)
		card = must(h.Add(name, "lo"))
	}
	found := regexp.MustCompile(`(?s)PrivateKey = (\S+).*PublicKey = (\S+)`).FindStringSubmatch(card.Config)
	var private, public key
	private.UnmarshalText([]byte(found[1]))
	public.UnmarshalText([]byte(found[2]))
	own := private.public().addresses()
	tun, stack, err := netstack.CreateNetTUN(own[:], nil, mtu)
	if err != nil {
		h.t.Fatal(err)
	}
	app := wireguard.NewDevice(tun, conn.NewStdNetBind(), wireguard.NewLogger(wireguard.LogLevelSilent, ""))
	h.t.Cleanup(func() { app.Down() }) // Close races with the stack's own timers.
	err = app.IpcSet(fmt.Sprintf("private_key=%x\npublic_key=%x\nallowed_ip=0.0.0.0/0\nallowed_ip=::/0\nendpoint=%v\n", private[:], public[:], card.Endpoint))
	if err != nil || app.Up() != nil {
		h.t.Fatal(err)
	}
	return phone{stack, h.t, app.LookupPeer(wireguard.NoisePublicKey(public))}
}

func (p phone) connect(target string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	conn, err := p.DialContextTCPAddrPort(ctx, netip.MustParseAddrPort(target))
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(patience))
	return conn, nil
}

func echoes(conn net.Conn, size int) error {
	sent, got := make([]byte, size), make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(sent)
	go conn.Write(sent)
	if _, err := io.ReadFull(conn, got); err != nil || !bytes.Equal(got, sent) {
		return fmt.Errorf("%d bytes did not come back as they were: %v", size, err)
	}
	return nil
}

const site, site6 = "203.0.113.1:443", "[2001:db8::1]:443"

func TestADeviceIsCarriedAndCounted(t *testing.T) {
	h := newHome(t)
	p, total := h.addPhone("phone"), int64(0)
	for _, target := range []string{site, site6} {
		conn := must(p.connect(target))
		for _, size := range []int{1, mtu - 73, mtu - 72, mtu - 52, mtu - 51, 32 << 10, 1_000_003} {
			if err := echoes(conn, size); err != nil {
				t.Fatal(err)
			}
			total += int64(size)
		}
	}
	eventually(t, "the counts are right", func() bool {
		d := must(h.List())[0]
		return d.Sent == total && d.Received == total+2 && d.Connections == 2 && time.Since(d.LastSeen) < patience // Each stream began with the portal's confirmation.
	})
}

func TestTheTunnelIsToldOfNoAddressAtHome(t *testing.T) {
	h := newHome(t)
	p := h.addPhone("phone")
	for _, target := range []string{"192.168.1.1:80", "10.0.0.1:1080", "100.64.0.1:80", "198.19.0.1:80", "198.18.0.2:853", "[fd00::1]:80", "[64:ff9b::192.168.1.1]:80"} {
		must(p.Dial("udp", target)).Write([]byte("hello"))
		if _, err := p.connect(target); err == nil {
			t.Errorf("it connected to %s", target)
		}
	}
	must(p.connect(site))
	for target := range h.dialled.Range {
		if target != site {
			t.Errorf("the tunnel was asked for %s", target)
		}
	}
}

// Each packet that is counted and never comes out delays the devices, so 26,000 a second would stop them.
func TestAStrangersPacketsDoNotHoldTheGate(t *testing.T) {
	const junk = mostQueued / 2
	h := newHome(t)
	conn := must(h.addPhone("phone").connect(site))
	stranger := must(net.Dial("udp", must(h.List())[0].Endpoint.String()))
	defer stranger.Close()
	for kind, size := range []int{1, wireguard.MessageInitiationSize, wireguard.MessageResponseSize, wireguard.MessageCookieReplySize, wireguard.MinMessageSize, mtu} {
		for range junk {
			stranger.Write(append([]byte{byte(kind)}, make([]byte, size-1)...))
		}
		for range 2 { // These come behind the junk, the second in a later batch.
			if err := echoes(conn, 100); err != nil {
				t.Fatal(err)
			}
		}
		if inside := h.hub.bind.receiving.inside.Load(); inside > junk/2 {
			t.Fatalf("after packets of type %d, the gate waits for %d", kind, inside)
		}
	}
}

// The gate waits at every mostQueued packets that it takes to be inside. WireGuard does not tell when it drops a keep-alive.
func TestADevicesEmptyPacketsDoNotHoldTheGate(t *testing.T) {
	const junk, rounds = mostQueued / 2, 100
	h := newHome(t)
	p := h.addPhone("phone")
	conn := must(p.connect(site))
	for range rounds {
		for range junk {
			p.hub.SendKeepalive()
		}
		if err := echoes(conn, 100); err != nil {
			t.Fatal(err)
		}
	}
	if stalls, most := h.hub.bind.receiving.stalls.Load(), int64(junk*rounds/mostQueued); stalls > most/2 {
		t.Errorf("the gate has stalled %d times, of %d if it counted them all", stalls, most)
	}
}

func TestADeviceWithManyConnectionsMakesRoomForAnother(t *testing.T) {
	h := newHome(t)
	greedy, modest := h.addPhone("greedy"), h.addPhone("modest")
	first := must(greedy.connect(site))
	for range maxStreams - 1 {
		must(greedy.connect(site))
	}
	if _, err := greedy.connect(site); err == nil {
		t.Error("it took more than there are")
	}
	var its []net.Conn
	for range maxStreams/2 - 1 {
		its = append(its, must(modest.connect(site)))
	}
	var tries sync.WaitGroup
	for range 10 {
		tries.Go(func() { greedy.connect(site) })
	}
	tries.Wait()
	for _, conn := range append(its, first) {
		if err := echoes(conn, 100); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the devices have no more than their streams", func() bool { return h.open.Load() <= maxStreams })
}

func TestTheMachineAndItsDevicesShareOnePool(t *testing.T) {
	h := newHome(t)
	var own []net.Conn
	dial := func() error {
		conn, err := h.Share(h.dial)(t.Context(), "tcp", site)
		if err == nil {
			own = append(own, conn)
			t.Cleanup(func() { conn.Close() })
		}
		return err
	}
	for range 256 { // With no device, only the portal limits it.
		must(0, dial())
	}
	for _, conn := range own[70:] {
		conn.Close()
	}
	greedy, modest := h.addPhone("greedy"), h.addPhone("modest")
	for range maxStreams - 70 {
		must(greedy.connect(site))
	}
	if _, err := greedy.connect(site); err == nil {
		t.Error("the machine's connections were not counted")
	}
	if err := echoes(must(modest.connect(site)), 100); err != nil {
		t.Error(err)
	}
	own = own[:70]
	for len(own) < 256 && dial() == nil {
	}
	if len(own) != (maxStreams-1)/2 {
		t.Errorf("the machine got %d", len(own))
	}
	for range 40 {
		must(modest.connect(site))
	}
	open := slices.DeleteFunc(own, func(conn net.Conn) bool { return conn.(*echo).ended.Load() })
	if len(open) > maxStreams/2-19 {
		t.Errorf("the machine kept %d", len(open))
	}
}

func TestADeviceThatHasUsedItsShareOfTheLifelineWaitsForARelay(t *testing.T) {
	h := newHome(t)
	h.lifeline.Store(400_000)
	greedy, modest := h.addPhone("greedy"), h.addPhone("modest")
	eventually(t, "the House knows of the lifeline", func() bool { return h.hub.ration.left.Load() > 0 })
	done := make(chan error, 1)
	go func() { done <- echoes(must(greedy.connect(site)), 1_000_000) }()
	eventually(t, "it is paused", func() bool { return must(h.List())[0].Paused })
	if err := echoes(must(modest.connect(site)), 10_000); err != nil {
		t.Error(err)
	}
	time.Sleep(3 * lifelineCheck)
	if d := must(h.List())[0]; d.Received+d.Sent > 200_000+2*tunnel.MaxCopy {
		t.Errorf("it took %+v", d)
	}
	h.lifeline.Store(0)
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestADeviceIsCutOffEvenIfThatCannotBeSaved(t *testing.T) {
	h := newHome(t)
	gone, kept := h.addPhone("gone"), h.addPhone("kept")
	must(gone.connect(site))
	other := must(kept.connect(site))
	folder := filepath.Dir(h.file)
	os.Rename(folder, folder+"-away")
	os.WriteFile(folder, nil, 0o600)
	if err := h.Remove("gone"); err == nil || h.open.Load() != 1 {
		t.Errorf("%d streams are open: %v", h.open.Load(), err)
	}
	must(gone.Dial("udp", site6)).Write([]byte("hello"))
	if err := echoes(other, 100_000); err != nil {
		t.Error(err)
	}
	if _, heard := h.dialled.Load(site6); heard {
		t.Error("it is still carried")
	}
	os.Remove(folder)
	os.Rename(folder+"-away", folder)
	if err := h.Remove("gone"); err != nil || len(must(h.List())) != 1 {
		t.Error("a second try failed: ", err)
	}
}

func TestNothingIsSentToADeviceThatWasLastHeardOnAnotherNetwork(t *testing.T) {
	h := newHome(t)
	p := h.addPhone("phone")
	conn := must(p.connect(site))
	var peer *wireguard.Peer
	for public := range h.hub.members {
		peer = h.hub.wireguard.LookupPeer(wireguard.NoisePublicKey(public))
	}
	p.hub.Stop() // It is left behind.
	send := func() error { return peer.SendBuffers([][]byte{{0}}) }
	if err := send(); err != nil {
		t.Fatal(err)
	}
	before := h.hub.bind.current()[0]
	h.joins(1)
	eventually(t, "it listens on the other network", func() bool {
		now := h.hub.bind.current()
		return len(now) == 1 && now[0] != before
	})
	if send() == nil {
		t.Error("it sends to whoever has the device's address there")
	}
	p.hub.Start()
	if err := echoes(conn, 100); err != nil {
		t.Error("once it is heard: ", err)
	}
}

func TestADeviceThatOnlyShakesHandsIsSeen(t *testing.T) {
	h := newHome(t)
	h.addPhone("phone").hub.SendKeepalive()
	eventually(t, "it is seen", func() bool { return !must(h.List())[0].LastSeen.IsZero() })
}
