package testbed

import (
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/testbed/memnet"
)

// A Party is a *Server, some Servers or a *Person.
type Party interface{ has(netip.AddrPort) bool }

func (s *Server) has(a netip.AddrPort) bool { return s.machine.IP == a.Addr() }
func (p *Person) has(a netip.AddrPort) bool { return p.machine.IP == a.Addr() }
func (all Servers) has(a netip.AddrPort) bool {
	return slices.ContainsFunc(all, func(s *Server) bool { return s.has(a) })
}

type parties []Party

func (all parties) has(a netip.AddrPort) bool {
	return slices.ContainsFunc(all, func(p Party) bool { return p.has(a) })
}

// country is all people, newcomers too. Only their addresses end in 2.
type country struct{}

func (country) has(a netip.AddrPort) bool { return a.Addr().As16()[15] == 2 }
func (country) String() string            { return "the country" }

type others struct{ Party }

func (o others) has(a netip.AddrPort) bool { return !o.Party.has(a) }
func (others) String() string              { return "all others" }

// Block has the border drop whatever passes between people and some servers. Other servers still reach them.
func (w *World) Block(servers ...*Server) (heal func()) {
	return w.Between(country{}, Servers(servers), memnet.Fault{Drop: true})
}

// BlockWithResets is Block by a border that resets connections.
func (w *World) BlockWithResets(servers ...*Server) (heal func()) {
	return w.Between(country{}, Servers(servers), memnet.Fault{Reset: true})
}

// CutOff leaves some parties able to reach only one another.
func (w *World) CutOff(who ...Party) (heal func()) { return w.Impair(memnet.Fault{Drop: true}, who...) }

// Delay adds d, each way, between some parties and all others.
func (w *World) Delay(d time.Duration, who ...Party) (heal func()) {
	return w.Impair(memnet.Fault{Delay: d}, who...)
}

// Impair applies a fault between some parties and all others.
func (w *World) Impair(f memnet.Fault, who ...Party) (heal func()) {
	return w.Between(parties(who), others{parties(who)}, f)
}

// Between applies a fault, both ways, between two parties alone.
func (w *World) Between(a, b Party, f memnet.Fault) (heal func()) {
	w.logf("between %v and %v: %+v", a, b, f)
	undo := w.Net.Impair(func(from, to netip.AddrPort) memnet.Fault {
		if a.has(from) && b.has(to) || b.has(from) && a.has(to) {
			return f
		}
		return memnet.Fault{}
	})
	return func() {
		w.logf("between %v and %v: healed", a, b)
		undo()
	}
}
