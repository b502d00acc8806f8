package household

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	wireguard "golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun"

	"example.com/hopscotch/internal/tunnel/mux"
)

const (
	// mtu is WireGuard's usual one, which fits a network of 1,500 bytes.
	mtu = 1420
	// batch is how many packets pass together. It holds the stack's largest segment.
	batch = 32
	// parting is how long a device that is cut off is still answered with resets. One that has missed a packet asks for a second.
	parting = 250 * time.Millisecond
)

// A hub is one WireGuard interface, with a member for each device. Only its House calls it, but for the methods of [tun.Device].
type hub struct {
	Config
	wireguard *wireguard.Device
	bind      *bind
	tray      *tray
	places    *places
	ration    *ration
	events    chan tun.Event
	stop      context.CancelFunc
	watching  sync.WaitGroup

	mu        sync.RWMutex // is held for reading while a packet is delivered
	members   map[key]*member
	byAddress map[netip.Addr]*member
}

func newHub(private key, port uint16, cfg Config, networks *survey, places *places) *hub {
	h := &hub{
		Config: cfg, bind: newBind(private.public(), port, cfg.Listen, networks), places: places, ration: new(ration), events: make(chan tun.Event),
		members: map[key]*member{}, byAddress: map[netip.Addr]*member{},
	}
	h.tray = newTray(h.bind.sending)
	h.wireguard = wireguard.NewDevice(h, h.bind, wireguard.NewLogger(wireguard.LogLevelSilent, "")) // Its lines name keys and addresses.
	h.wireguard.SetPrivateKey(wireguard.NoisePrivateKey(private))                                   // Neither can fail yet.
	h.wireguard.Up()
	ctx, stop := context.WithCancel(context.Background())
	h.stop = stop
	h.watching.Go(func() { h.ration.watch(ctx, cfg.LifelineLeft) })
	return h
}

// carry starts and stops members, so that there is one for each of these.
func (h *hub) carry(devices []entry) (err error) {
	leaving, wait := maps.Clone(h.members), time.Duration(0)
	for _, e := range devices {
		delete(leaving, e.Key)
	}
	for _, m := range leaving {
		if m.connections.Load() > 0 {
			wait = parting
		}
		m.stack.Reset()
	}
	time.Sleep(wait)
	for public, m := range leaving {
		h.route(public, nil)
		m.close()
		h.tray.drain() // Its resets tell its apps at once.
		h.wireguard.RemovePeer(wireguard.NoisePublicKey(public))
	}
	for _, e := range devices {
		if h.members[e.Key] == nil {
			err = errors.Join(err, h.admit(e.Key))
		}
	}
	h.ration.devices.Store(int64(len(devices)))
	return err
}

func (h *hub) admit(public key) error {
	group := mux.Group(1)
	for slices.ContainsFunc(slices.Collect(maps.Values(h.members)), func(m *member) bool { return m.group == group }) {
		group++
	}
	m, err := newMember(h, group)
	if err != nil {
		return err
	}
	h.route(public, m)
	own := public.addresses() // WireGuard drops what it sends from any other.
	return h.wireguard.IpcSet(fmt.Sprintf("public_key=%x\nallowed_ip=%v/32\nallowed_ip=%v/128\n", public[:], own[0], own[1]))
}

// route gives a device's packets to m, or with nil to nobody. Any that were being delivered have been by then.
func (h *hub) route(public key, m *member) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, address := range public.addresses() {
		h.byAddress[address] = m
	}
	h.members[public] = m
	maps.DeleteFunc(h.byAddress, func(_ netip.Addr, m *member) bool { return m == nil })
	maps.DeleteFunc(h.members, func(_ key, m *member) bool { return m == nil })
}

// handshakes returns when each device last completed one, by its key in hexadecimal. A device that is idle sends nothing else.
func (h *hub) handshakes() map[string]time.Time {
	text, _ := h.wireguard.IpcGet()
	last, device := map[string]time.Time{}, ""
	for line := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(line, "=")
		if name == "public_key" {
			device = value
		}
		if seconds, _ := strconv.ParseInt(value, 10, 64); name == "last_handshake_time_sec" && seconds > 0 {
			last[device] = time.Unix(seconds, 0)
		}
	}
	return last
}

// listen has a socket on each of these networks, and on no other.
func (h *hub) listen(networks []Network) error {
	changed, err := h.bind.prepare(networks)
	if changed {
		err = errors.Join(err, h.wireguard.BindUpdate())
	}
	return err
}

func (h *hub) close() {
	h.carry(nil)
	h.listen(nil)
	h.wireguard.Close()
	h.stop()
	h.watching.Wait()
}

// Write delivers packets from one device, which WireGuard has checked.
func (h *hub) Write(packets [][]byte, offset int) (int, error) {
	defer h.bind.receiving.reclaim(packets)
	h.mu.RLock()
	defer h.mu.RUnlock()
	m := h.byAddress[sourceOf(packets[0][offset:])]
	if m == nil {
		return 0, nil
	}
	m.lastSeen.Store(time.Now().UnixNano())
	m.unanswered.Store(0)
	bare := make([][]byte, 0, batch)
	for _, packet := range packets {
		bare = append(bare, packet[offset:])
	}
	m.stack.Deliver(bare...)
	return len(packets), nil
}

func sourceOf(packet []byte) netip.Addr {
	if packet[0]>>4 == 4 {
		return netip.AddrFrom4([4]byte(packet[12:]))
	}
	return netip.AddrFrom16([16]byte(packet[8:]))
}

func (h *hub) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	h.bind.receiving.reclaim(bufs)
	return h.tray.collect(bufs, sizes, offset)
}

func (h *hub) Close() error {
	h.tray.close()
	close(h.events)
	return nil
}

func (h *hub) Events() <-chan tun.Event { return h.events }
func (h *hub) BatchSize() int           { return batch }
func (h *hub) MTU() (int, error)        { return mtu, nil }
func (h *hub) Name() (string, error)    { return "household", nil }
func (h *hub) File() *os.File           { return nil }
