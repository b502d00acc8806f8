package testbed

import (
	"maps"
	"net/netip"
	"slices"
	"sync"

	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/proto/record"
)

// A Cost counts what cannot be taken back.
type Cost struct {
	Payments   int // vouchers that have bought people an identity
	Revealed   int // relays that no person knew before
	Successors int // relays that people were given in a home that they had already
}

// Cost returns what has been spent since the test began, by all that people's wallets have ever held.
func (w *World) Cost() Cost {
	c := Cost{-w.before.Payments, -w.before.Revealed, -w.before.Successors}
	relays, successors := map[netip.AddrPort]bool{}, map[seat]bool{}
	for _, p := range w.People {
		p.wallet.mu.Lock()
		c.Payments += p.paid()
		maps.Copy(relays, p.wallet.relays)
		maps.Copy(successors, p.wallet.successors)
		p.wallet.mu.Unlock()
	}
	c.Revealed += len(relays)
	c.Successors += len(successors)
	return c
}

// Seated returns how many relays have ever been put in service. Unlike Cost, it shows a successor that nobody has yet asked for.
func (w *World) Seated() (n int) {
	for _, r := range w.Relays {
		if r.hasServed.Load() {
			n++
		}
	}
	return n
}

// Expect fails the test unless Cost is just this.
func (w *World) Expect(want Cost) {
	w.T.Helper()
	if got := w.Cost(); got != want {
		w.T.Errorf("it cost %+v, want %+v", got, want)
	}
}

// Paid returns how many vouchers the person has spent. A newcomer's first is one of them.
func (p *Person) Paid() int {
	p.wallet.mu.Lock()
	defer p.wallet.mu.Unlock()
	return p.paid()
}

func (p *Person) paid() int {
	if p.founding != nil {
		return len(p.wallet.given) - 1
	}
	return len(p.wallet.given)
}

// Knows returns every relay whose address the person has ever had.
func (p *Person) Knows() Servers {
	p.wallet.mu.Lock()
	defer p.wallet.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(p.world.Relays), func(s *Server) bool { return !p.wallet.relays[s.Addr] })
}

type seat struct {
	home  uint64
	relay netip.AddrPort
}

// A wallet is a client's Store, which remembers all that it has held.
type wallet struct {
	mu         sync.Mutex
	data       []byte
	given      map[record.Seed][]netip.AddrPort // the relays of each identity, in the order that it learnt them
	relays     map[netip.AddrPort]bool
	successors map[seat]bool
}

func newWallet() *wallet {
	return &wallet{given: map[record.Seed][]netip.AddrPort{}, relays: map[netip.AddrPort]bool{}, successors: map[seat]bool{}}
}

func (w *wallet) Load() ([]byte, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.data), nil
}

func (w *wallet) Save(data []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.data = slices.Clone(data)
	saved := must(clienttest.DecodeWallet(data))
	if saved.Identity == nil {
		return nil
	}
	given := w.given[saved.Identity.Seed]
	for _, r := range saved.Relays {
		if addr := r.Contact.Addr; !slices.Contains(given, addr) {
			if len(given) > 0 {
				w.successors[seat{saved.Identity.Home.ID, addr}] = true
			}
			given, w.relays[addr] = append(given, addr), true
		}
	}
	w.given[saved.Identity.Seed] = given
	return nil
}
