package demo

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"time"
)

// The demo's population. The nodes make two rows of replicas, and the relays
// leave enough in reserve for several kills and re-hops.
const (
	councilSize  = 4
	nodeCount    = 14
	gatewayCount = 2
	portalCount  = 2
	relayCount   = 20
)

// A plan is what must stay the same when a network is resumed.
type plan struct {
	Epoch time.Duration `json:"epoch_ns"`
	// Base is the first address. The others count up in its third byte, so that
	// each has a prefix of its own, unless the system has only 127.0.0.1.
	Base netip.AddrPort `json:"base"`
}

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// newPlan draws addresses that are free, so that demos can run side by side.
func newPlan(epoch time.Duration) (*plan, error) {
	for range 20 {
		ip := netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), 0, byte(2 + rand.N(253))})
		if err := checkFree(netip.AddrPortFrom(ip, 0).String()); err != nil {
			ip = localhost
		}
		// Ports below 32768 are never taken by outgoing connections.
		p := &plan{epoch, netip.AddrPortFrom(ip, uint16(10000+rand.N(22000)))}
		if p.checkFree() == nil {
			return p, nil
		}
	}
	return nil, errors.New("cannot find free ports on the loopback interface")
}

func (p *plan) sharesOneIP() bool { return p.Base.Addr() == localhost }

func (p *plan) checkFree() error {
	for _, m := range p.members("") {
		for _, addr := range m.Addrs {
			if err := checkFree(addr); err != nil {
				return err
			}
		}
	}
	return nil
}

// members lays the network out under dir, with the client last.
func (p *plan) members(dir string) (members []*Member) {
	ip, port := p.Base.Addr().As4(), p.Base.Port()
	nextIP := func() {
		if !p.sharesOneIP() {
			ip[2]++
		}
	}
	add := func(role string, count int, names ...string) {
		for i := range count {
			m := &Member{Role: role, Dir: filepath.Join(dir, fmt.Sprintf("%s-%02d", role, i+1)), Addrs: map[string]string{}}
			nextIP()
			for _, name := range append([]string{"metrics"}, names...) {
				if name == "ingress" || name == "egress" {
					nextIP()
				}
				port++
				m.Addrs[name] = netip.AddrPortFrom(netip.AddrFrom4(ip), port).String()
			}
			members = append(members, m)
		}
	}
	add("council", councilSize, "listen", "consensus")
	add("gateway", gatewayCount, "listen")
	add("node", nodeCount, "listen")
	add("portal", portalCount, "desk", "ingress", "egress")
	add("relay", relayCount, "listen")
	add("client", 1, "socks")
	members[len(members)-1].Dir = filepath.Join(dir, "client")
	return members
}

func checkFree(addr string) error {
	ln, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	return ln.Close()
}

func ipOf(addr string) string {
	ip, _, _ := net.SplitHostPort(addr)
	return ip
}
