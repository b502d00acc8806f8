// Package household carries a family's phones through one client. Each runs WireGuard's own app, and
// reaches this machine over the home network. Its packets end in a [device.Stack] of its own, with no
// root and no interface in the kernel, and its connections go on only through the tunnel.
//
// It trusts neither the devices nor the home network, except to deliver packets. WireGuard is easily
// recognised, so it is spoken only to neighbours on a private network: see bind.go.
package household

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proxy"
)

// MaxDevices leaves each over a dozen connections when all are busy.
const MaxDevices = 16

var (
	errTaken   = errors.New("a device has that name already: choose another, or give that device a new code")
	errUnknown = errors.New("no device has that name")
	errFull    = errors.New("there is no room for another device: remove one first")
)

// A House has the devices. It is safe for concurrent use, and must be the only one that uses its file.
type House struct {
	file     string
	networks survey
	places   *places

	mu      sync.Mutex
	saved   register
	unsaved bool    // the file lags behind that, and is written again while Serve runs
	damage  error   // why the file could not be read. It is then never written
	config  *Config // nil unless Serve is running
	hub     *hub    // nil unless there is also a device
	trouble error   // why the hub does not listen everywhere that it should
}

// Config says how devices are carried.
type Config struct {
	// Tunnel is a client's DialContext.
	Tunnel proxy.DialFunc
	// LifelineLeft returns how many bytes the lifeline will still carry, or 0 unless the tunnel runs through one.
	LifelineLeft func() int64
	// Listen opens a [net.UDPConn] that is outside any tunnel.
	Listen func(addr string) (net.PacketConn, error)
}

// Open reads the file, which need not exist. If it is damaged no device is carried, and every call says so.
func Open(file string) *House {
	h := &House{file: file, networks: survey{look: homeNetworks}, places: newPlaces()}
	h.saved, h.damage = load(file)
	h.unsaved = h.saved.checkStamps(file)
	h.catchUp()
	return h
}

// Share returns the tunnel as this machine's own programs should use it, so that they and the devices leave each other connections.
func (h *House) Share(tunnel proxy.DialFunc) proxy.DialFunc {
	return func(ctx context.Context, network, target string) (net.Conn, error) {
		return h.places.dial(ctx, tunnel, machine, network, target)
	}
}

// networkCheck is how often the machine's addresses are looked at.
const networkCheck = time.Second

// Serve carries the devices until ctx ends, and then resets their connections. With no device it opens no socket.
func (h *House) Serve(ctx context.Context, cfg Config) {
	serve := func(cfg *Config) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.config = cfg
		h.noteAllowance()
		h.reconcile()
		h.catchUp()
	}
	defer serve(nil)
	for serve(&cfg); host.Sleep(ctx, networkCheck); {
		serve(&cfg)
	}
}

// noteAllowance is called with the lock held.
func (h *House) noteAllowance() {
	if h.config == nil {
		return
	}
	before := h.saved.Lifeline
	h.saved.Lifeline = before.with(h.config.LifelineLeft())
	h.unsaved = h.unsaved || h.saved.Lifeline != before && len(h.saved.Devices) > 0
}

// catchUp tries again to save what a full disk has refused. It is called with the lock held.
func (h *House) catchUp() {
	if h.unsaved {
		h.commit(h.saved)
	}
}

// commit saves a register, and with it every removal so far. It is called with the lock held.
func (h *House) commit(next register) error {
	next = next.without(func(e entry) bool { return e.standing == barred })
	if err := next.save(h.file); err != nil {
		return err
	}
	h.saved, h.unsaved = next, false
	return nil
}

// reconcile makes what is running agree with what is saved. It is called with the lock held.
func (h *House) reconcile() {
	carried := h.saved.without(func(e entry) bool { return e.standing != admitted }).Devices
	h.places.share(h.config != nil && len(carried) > 0)
	if h.config == nil || len(carried) == 0 {
		if h.hub != nil {
			h.hub.close()
		}
		h.hub, h.trouble = nil, nil
		return
	}
	if h.hub == nil {
		h.hub = newHub(h.saved.Key, h.saved.Port, *h.config, &h.networks, h.places)
	}
	h.hub.ration.whole.Store(h.saved.Lifeline.Bytes)
	wanted := slices.DeleteFunc(slices.Clone(h.networks.fresh()), func(n Network) bool {
		return !slices.ContainsFunc(carried, func(e entry) bool { return e.At == n.Own() })
	})
	h.trouble = errors.Join(h.hub.carry(carried), h.hub.listen(wanted))
}

// A Card is what a device needs. The House does not keep it, so it cannot be shown again.
type Card struct {
	Name, ID string // as in its [Device]
	Endpoint netip.AddrPort
	Config   string // for WireGuard. It has the device's private key
}

// Add saves a new device, which is carried at once if Serve is running. At names the network that it is on, by this
// machine's address there or by the interface. If that is empty and there is a choice, the error is a [*WhichNetwork].
func (h *House) Add(name, at string) (Card, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	name, err := cleanName(name)
	switch {
	case h.damage != nil:
		return Card{}, h.damage
	case err != nil:
		return Card{}, err
	case h.saved.find(name) >= 0:
		return Card{}, errTaken
	case len(h.saved.Devices) >= MaxDevices:
		return Card{}, errFull
	}
	return h.issue(len(h.saved.Devices), name, at, h.saved.Devices)
}

// Renew is Add for a device that has been added before. Its earlier card stops working.
func (h *House) Renew(name, at string) (Card, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	i, err := h.find(name)
	if err != nil {
		return Card{}, err
	}
	return h.issue(i, h.saved.Devices[i].Name, at, append(slices.Clone(h.saved.Devices), h.saved.Devices[i]))
}

// issue puts a device with a new key at index i. Unless at says otherwise, it is on the network of the last of earlier that is still there.
func (h *House) issue(i int, name, at string, earlier []entry) (Card, error) {
	network, err := choose(h.networks.fresh(), at, earlier)
	if err != nil {
		return Card{}, err
	}
	next, card := h.saved.with(i, name, network.Own())
	if err := h.commit(next); err != nil {
		return Card{}, failure("cannot save the list of devices", err)
	}
	h.reconcile()
	return card, nil
}

// Remove cuts a device off, and forgets it. That needs no room on the disk, and is durable when it returns nil.
// If the disk takes no change at all, the device stays in the list, and is forgotten as soon as it does.
func (h *House) Remove(name string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	i, err := h.find(name)
	if err != nil {
		return err
	}
	gone := h.saved.Devices[i].Key
	h.saved.Devices[i].standing, h.unsaved = barred, true
	h.reconcile() // A slow disk does not delay this.
	marked := markRemoved(h.file, gone) == nil
	if err := h.commit(h.saved); err != nil && !marked {
		return failure(notYetRemoved, err)
	}
	h.saved = h.saved.without(func(e entry) bool { return e.Key == gone })
	return nil
}

const notYetRemoved = "the device can connect again when Hopscotch next starts, since its removal could not be saved"

// Confirm lets in a device from a list that is a copy.
func (h *House) Confirm(name string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	i, err := h.find(name)
	if err != nil || h.saved.Devices[i].standing != doubted {
		return err
	}
	err = h.saved.makeStamps(h.file) // or the others would be taken for removed
	if err == nil {
		err = host.Stamp(stampFile(h.file, h.saved.Devices[i].Key))
	}
	if err != nil {
		return failure("cannot save the list of devices", err)
	}
	h.saved.Devices[i].standing = admitted
	h.reconcile()
	return nil
}

// Serving reports whether Serve is running.
func (h *House) Serving() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.config != nil
}

func (h *House) find(name string) (int, error) {
	if h.damage != nil {
		return 0, h.damage
	}
	i := h.saved.find(name)
	if i < 0 {
		return 0, errUnknown
	}
	return i, nil
}

// A Device is what the person is shown of one. Its counts begin when it is first carried, and are never written to disk.
type Device struct {
	Name     string         `json:"name"`
	ID       string         `json:"-"` // changes with its card
	Endpoint netip.AddrPort `json:"endpoint"`
	// Stranded says that this machine no longer has the address in the device's card.
	Stranded bool `json:"stranded,omitempty"`
	// Unconfirmed says that it is not carried, since it comes from a copy of the list, and may have been removed since.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Removing says that it is cut off, but that the disk does not have that yet.
	Removing bool `json:"removing,omitempty"`

	LastSeen    time.Time `json:"last_seen,omitzero"`
	Received    int64     `json:"received_bytes"`
	Sent        int64     `json:"sent_bytes"`
	Connections int       `json:"connections"`
	// Paused says that it has used its share of the lifeline, and waits for a relay.
	Paused bool `json:"paused,omitempty"`
}

// List returns the devices, in the order in which they were added, and what keeps them from being carried.
func (h *House) List() ([]Device, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	devices := []Device{}
	if len(h.saved.Devices) == 0 {
		return devices, h.damage
	}
	networks := h.networks.fresh()
	var handshakes map[string]time.Time
	if h.hub != nil {
		handshakes = h.hub.handshakes()
	}
	for _, e := range h.saved.Devices {
		d := Device{Name: e.Name, ID: e.Key.id(), Endpoint: netip.AddrPortFrom(e.At, h.saved.Port)}
		d.LastSeen = handshakes[hex.EncodeToString(e.Key[:])]
		d.Unconfirmed, d.Removing = e.standing == doubted, e.standing == barred
		d.Stranded = !slices.ContainsFunc(networks, func(n Network) bool { return n.Own() == e.At })
		if h.hub != nil && h.hub.members[e.Key] != nil {
			h.hub.members[e.Key].describe(&d)
		}
		devices = append(devices, d)
	}
	return devices, h.trouble
}
