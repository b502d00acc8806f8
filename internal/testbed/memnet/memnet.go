// Package memnet is an internet in memory, so that tests can run shipped code on a fake clock. Only tests import it.
//
// It has the habits of TCP that the roles' rules rest on: a dial takes a round trip, a closed port refuses, what is
// lost is sent again after waits that double, and a machine that has forgotten a connection resets it. It has no
// congestion control or keep-alives, and writes never block: a writer that waited with a mutex held would stop the clock.
package memnet

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"
)

// A Network joins machines. It is safe for concurrent use.
type Network struct {
	oneWay time.Duration

	mu       sync.Mutex // guards the machines and their sockets too
	machines map[netip.Addr]*Machine
	names    map[string]netip.Addr
	rules    []*Rule
	random   *rand.Rand
}

// New returns a network in which packets take oneWay to arrive. That should not be zero,
// or code that asks again as soon as it is answered stops a fake clock.
func New(oneWay time.Duration) *Network {
	return &Network{oneWay: oneWay, machines: map[netip.Addr]*Machine{}, names: map[string]netip.Addr{}, random: rand.New(rand.NewPCG(1, 1))}
}

// A Fault is what befalls the packets on a path. The zero Fault leaves them alone.
type Fault struct {
	Drop  bool          // they vanish
	Reset bool          // they are answered with resets, which refuse a dial and end a connection
	Loss  float64       // this share of them vanishes
	Delay time.Duration // they take this much longer
	Rate  int           // each TCP connection carries this many bytes a second, and queues the rest
	Queue *Queue        // if not nil, all of them share that rate
}

// A Queue holds, for each direction, when a line will have carried all that was sent.
type Queue [2]time.Time

// A Rule gives the fault of each path. It is called with the network locked, so it must not use the network.
type Rule func(from, to netip.AddrPort) Fault

// Impair applies a rule, on top of any others, until heal is called.
func (n *Network) Impair(rule Rule) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(n.rules, &rule)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(n.rules, func(r *Rule) bool { return r == &rule })
	}
}

// Around is the rule that f befalls whatever passes, either way, between some addresses and all others.
func Around(f Fault, ips ...netip.Addr) Rule {
	return func(from, to netip.AddrPort) Fault {
		if slices.Contains(ips, from.Addr()) != slices.Contains(ips, to.Addr()) {
			return f
		}
		return Fault{}
	}
}

// Isolate cuts some addresses off from all others, silently.
func (n *Network) Isolate(ips ...netip.Addr) (heal func()) {
	return n.Impair(Around(Fault{Drop: true}, ips...))
}

// Name makes a host name lead to an address.
func (n *Network) Name(name string, ip netip.Addr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.names[name] = ip
}

// fate returns what befalls one packet that is sent now. Its Delay is the whole journey, and any loss has become Drop.
func (n *Network) fate(from, to netip.AddrPort) Fault {
	m := n.machines[to.Addr()]
	sum := Fault{Delay: n.oneWay, Drop: m == nil || m.off}
	for _, rule := range n.rules {
		f := (*rule)(from, to)
		sum.Drop = sum.Drop || f.Drop || f.Loss > 0 && n.random.Float64() < f.Loss
		sum.Reset = sum.Reset || f.Reset
		sum.Delay += f.Delay
		if f.Rate > 0 && (sum.Rate == 0 || f.Rate < sum.Rate) {
			sum.Rate, sum.Queue = f.Rate, f.Queue
		}
	}
	return sum
}

// after calls f later, with the network locked.
func (n *Network) after(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		f()
	})
}

// resolve parses host:port. An empty host is the unspecified address.
func (n *Network) resolve(addr string) (netip.AddrPort, error) {
	name, digits, err := net.SplitHostPort(addr)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ip, err := netip.ParseAddr(name)
	if name == "" {
		ip = netip.IPv4Unspecified()
	} else if err != nil {
		if ip = n.names[name]; !ip.IsValid() {
			return netip.AddrPort{}, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
		}
	}
	return netip.AddrPortFrom(ip.Unmap(), uint16(port)), nil
}
