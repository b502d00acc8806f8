package household

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/crypto/curve25519"

	"example.com/hopscotch/internal/device"
	"example.com/hopscotch/internal/host"
)

// A register is all that is on the disk. It has no device's private key or address, and none of its times or counts.
type register struct {
	Key      key       `json:"private_key"`
	Port     uint16    `json:"port"`
	Devices  []entry   `json:"devices"`
	Lifeline allowance `json:"lifeline,omitzero"`
	Stamped  bool      `json:"stamped"` // false in a list from a release that made no stamps
}

type entry struct {
	Name string     `json:"name"`
	Key  key        `json:"public_key"`
	At   netip.Addr `json:"at"` // this machine's address, as the device has it

	standing standing
}

// A key is one of Curve25519, private or public, which is written as WireGuard writes it.
type key [32]byte

func (k key) String() string               { return base64.StdEncoding.EncodeToString(k[:]) }
func (k key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

func (k *key) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(k) {
		return errors.New("that is no key")
	}
	*k = key(decoded)
	return nil
}

func newKey() (k key) {
	rand.Read(k[:])
	return k
}

func (k key) public() key {
	public, _ := curve25519.X25519(k[:], curve25519.Basepoint) // It cannot fail for the base point.
	return key(public)
}

func (k key) id() string { return fmt.Sprintf("%x", k[:8]) }

// addresses returns those of a device within WireGuard. Its apps can read them, so they name no product.
// The first is in a range that no home network uses, and that differs from the name server's.
func (k key) addresses() [2]netip.Addr {
	drawn := sha256.Sum256(k[:])
	drawn[0] = 0xfd
	return [2]netip.Addr{netip.AddrFrom4([4]byte{198, 19, drawn[16], 1 + drawn[17]%254}), netip.AddrFrom16([16]byte(drawn[:]))}
}

func load(file string) (r register, err error) {
	text, err := os.ReadFile(file)
	if errors.Is(err, os.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, failure("cannot read the list of devices", err)
	}
	if json.Unmarshal(text, &r) != nil || !r.isSound() {
		return register{}, failure("the list of devices is damaged, so stop Hopscotch, delete this file, and add them again", file)
	}
	return r, nil
}

func (r register) isSound() bool {
	return r.Key != key{} && r.Port != 0 && len(r.Devices) <= MaxDevices &&
		!slices.ContainsFunc(r.Devices, func(e entry) bool { return e.Key == key{} || !e.At.IsPrivate() })
}

// save is durable when it returns nil. Otherwise the file has the old register or the new. With no device there is no file.
func (r register) save(file string) error {
	host.RemoveLeftovers(file)
	if len(r.Devices) == 0 {
		if err := errors.Join(host.IgnoreMissing(os.Remove(file)), host.SyncDir(filepath.Dir(file))); err != nil {
			return err
		}
		r.dropOtherStamps(file)
		return nil
	}
	if err := r.makeStamps(file); err != nil {
		return err
	}
	r.Stamped = true
	if err := host.WriteJSON(file, r, 0o600); err != nil {
		return err
	}
	r.dropOtherStamps(file)
	return nil
}

func (r register) find(name string) int {
	return slices.IndexFunc(r.Devices, func(e entry) bool { return fold(e.Name) == fold(name) })
}

// The port is drawn from a range that systems leave to servers, and is never WireGuard's usual one.
const firstPort, ports = 20000, 12000

// with returns a copy that has a new device at index i, in place of any that was there.
func (r register) with(i int, name string, at netip.Addr) (register, Card) {
	if len(r.Devices) == 0 {
		r.Key, r.Port = newKey(), firstPort+mathrand.N[uint16](ports)
	}
	private := newKey()
	for slices.ContainsFunc(r.Devices, func(e entry) bool { return e.Key.addresses()[0] == private.public().addresses()[0] }) {
		private = newKey()
	}
	r.Devices = slices.Replace(slices.Clone(r.Devices), i, min(i+1, len(r.Devices)), entry{Name: name, Key: private.public(), At: at})
	endpoint, own := netip.AddrPortFrom(at, r.Port), private.public().addresses()
	return r, Card{name, private.public().id(), endpoint, fmt.Sprintf(cardFormat, private, own[0], own[1], device.NameServer, mtu, r.Key.public(), endpoint)}
}

// cardFormat sends everything here. It asks for no keep-alives, which an idle phone would go on sending away from home.
const cardFormat = `[Interface]
PrivateKey = %v
Address = %v/32, %v/128
DNS = %s
MTU = %d

[Peer]
PublicKey = %v
AllowedIPs = 0.0.0.0/0, ::/0
Endpoint = %v`

func (r register) without(unwanted func(entry) bool) register {
	r.Devices = slices.DeleteFunc(slices.Clone(r.Devices), unwanted)
	return r
}
