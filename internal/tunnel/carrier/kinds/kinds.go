// Package kinds lists the carriers that ship, by the numbers that name them in
// a relay's contact. A new carrier needs a line here, and nothing else.
//
// It trusts nothing: a number that it does not know is an error.
package kinds

import (
	"fmt"
	"maps"
	"slices"

	"example.com/hopscotch/internal/tunnel/carrier"
	"example.com/hopscotch/internal/tunnel/carrier/tcp"
	"example.com/hopscotch/internal/tunnel/carrier/udp"
	"example.com/hopscotch/internal/tunnel/carrier/web"
)

// A Kind names a carrier. Numbers are never used again for another.
type Kind uint8

const (
	TCP Kind = 1
	UDP Kind = 2
	Web Kind = 3
)

var table = map[Kind]struct {
	name    string
	carrier carrier.Carrier
}{
	TCP: {"tcp", tcp.Carrier{}},
	UDP: {"udp", udp.Carrier{}},
	Web: {"web", web.Carrier{}},
}

// All returns every kind, in order.
func All() []Kind { return slices.Sorted(maps.Keys(table)) }

// Parse returns the kind that has this name.
func Parse(name string) (Kind, error) {
	for kind, entry := range table {
		if entry.name == name {
			return kind, nil
		}
	}
	return 0, fmt.Errorf("there is no carrier %q: choose one of %v", name, All())
}

func (k Kind) String() string {
	if entry, ok := table[k]; ok {
		return entry.name
	}
	return fmt.Sprint("carrier ", uint8(k))
}

// Carrier returns the carrier of this kind.
func (k Kind) Carrier() (carrier.Carrier, error) {
	entry, ok := table[k]
	if !ok {
		return nil, fmt.Errorf("%v is newer than this program: please update it", k)
	}
	return entry.carrier, nil
}

// Choose returns a kind and a port for a volunteer who chooses neither. They
// follow from the seed, so they outlast the disk. The port needs no privilege,
// and is below those that systems give to outgoing connections.
func Choose(seed [32]byte) (Kind, uint16) {
	const lowestPort, highestPort = 1024, 32767
	needNoSetup := []Kind{TCP, UDP}
	r := carrier.Secret(seed).Shape().Rand("the kind and the port")
	return needNoSetup[r.IntN(len(needNoSetup))], uint16(lowestPort + r.IntN(highestPort-lowestPort+1))
}
