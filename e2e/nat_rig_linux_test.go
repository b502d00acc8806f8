package e2e

import (
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/hopscotch/internal/punch/punchtest"
)

// A nat is a router's rules, in these chains of nftables. Its sides are "lan" and "wan", and its one machine is INSIDE.
type nat struct{ input, prerouting, postrouting string }

const dropStrangers = "iifname wan drop"

var (
	// keepsPorts is Linux as home routers have it. It lets in only what answers a datagram, by address and port.
	keepsPorts = nat{input: dropStrangers, postrouting: "oifname wan masquerade"}
	// movesPorts gives each socket one outside port, but not its own number.
	movesPorts = nat{input: dropStrangers, postrouting: "oifname wan meta l4proto udp masquerade to :62000-64999; oifname wan masquerade"}
	// randomPorts gives another for each destination.
	randomPorts = nat{input: dropStrangers, postrouting: "oifname wan masquerade fully-random"}
	// fullCone lets anyone's UDP in.
	fullCone = nat{input: dropStrangers, prerouting: "iifname wan meta l4proto udp dnat to INSIDE", postrouting: "oifname wan masquerade"}
	// noFirewall takes a stranger's datagram for its own, and then will not use that port towards the stranger.
	noFirewall = nat{postrouting: "oifname wan masquerade"}
)

var stunServers = []string{"203.0.113.31:3478", "203.0.113.32:3478", "203.0.113.33:3478"}

// openWithSTUN is open, for a network that can use relays behind NAT.
func (c *country) openWithSTUN() string {
	listed := []string{c.keygen("gateway", "--url", "https://"+countryGateway+"/", "--pin")}
	for _, addr := range stunServers {
		socket, err := net.ListenPacket("udp", addr)
		check(c.t, err)
		c.t.Cleanup(func() { socket.Close() })
		go punchtest.ServeSTUN(socket, nil)
		listed = append(listed, "--stun", addr)
	}
	link := c.foundWith(listed...)
	c.launch(0, "gateway", "gateway", "--network", c.file(), "--listen", countryGateway+":443")
	return link
}

// newHouse returns a machine behind routers, the outermost first, which hang from parent. Their address there is network.2.
func (c *country) newHouse(parent namespace, network string, layers ...nat) (machine namespace) {
	down := "to" + strings.ReplaceAll(network, ".", "-")
	for i := range len(layers) + 1 {
		machine = c.newNamespace()
		if delay := c.lineDelay[parent]; delay > 0 {
			near, far := c.lineEnd(parent, down), c.lineEnd(machine, "wan")
			go carryLate(near, far, delay)
			go carryLate(far, near, delay)
		} else {
			c.shell(parent, fmt.Sprintf("ip link add %s type veth peer name wan netns %d", down, machine))
		}
		c.shell(parent, fmt.Sprintf("ip link set %[1]s up; ip address add %[2]s.1/24 dev %[1]s; echo 1 >/proc/sys/net/ipv4/ip_forward", down, network))
		c.shell(machine, fmt.Sprintf("ip link set lo up; ip link set wan up; ip address add %[1]s.2/24 dev wan; ip route add default via %[1]s.1", network))
		parent, down, network = machine, "lan", fmt.Sprint("192.168.", i)
		if i < len(layers) {
			c.shell(machine, "nft '"+strings.ReplaceAll(layers[i].table(), "INSIDE", network+".2")+"'")
		}
	}
	c.useResolver(machine, foreignResolver)
	return machine
}

// lineEnd gives h an interface whose packets the test carries. Not every kernel has netem.
func (c *country) lineEnd(h namespace, name string) *os.File {
	return c.lineEndOfKind(unix.IFF_TUN, h, name)
}

func (c *country) lineEndOfKind(kind uint16, h namespace, name string) *os.File {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	check(c.t, err)
	request, err := unix.NewIfreq(name)
	check(c.t, err)
	request.SetUint16(kind | unix.IFF_NO_PI)
	check(c.t, unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	if h != 0 {
		c.shell(0, fmt.Sprintf("ip link set %s netns %d", name, h))
	}
	end := os.NewFile(uintptr(fd), name)
	c.t.Cleanup(func() { end.Close() })
	return end
}

func carryLate(from, to *os.File, delay time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	underWay := make(chan packet, 4096)
	defer close(underWay)
	go func() {
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			to.Write(p.data)
		}
	}()
	for {
		data := make([]byte, 1500)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		underWay <- packet{data[:n], time.Now().Add(delay)}
	}
}

func (n nat) table() string {
	return fmt.Sprintf(`table ip router {
		chain input { type filter hook input priority 0; %s
		}
		chain prerouting { type nat hook prerouting priority -100; %s
		}
		chain postrouting { type nat hook postrouting priority 100; %s
		}
	}`, n.input, n.prerouting, n.postrouting)
}

// relayAtHome runs a relay as its volunteer would, with the link and nothing else. Its outside address is 12.N.0.2.
func (c *country) relayAtHome(layers ...nat) (name string) {
	c.relays++
	name = fmt.Sprint("relay", c.relays)
	c.launch(c.newHouse(0, fmt.Sprintf("12.%d.0", c.relays), layers...), name, "relay", c.volunteers)
	return name
}

// newcomerAtHome is newcomer, behind routers inside the border.
func (c *country) newcomerAtHome(link string, layers ...nat) *resident {
	own := *c
	own.inside = c.newHouse(c.border, fmt.Sprintf("13.%d.0", len(c.members)), layers...)
	return own.newcomer(link)
}
