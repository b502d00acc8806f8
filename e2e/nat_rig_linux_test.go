package e2e

import (
	"fmt"
	"net"
	"strings"

	"example.com/hopscotch/internal/punch/punchtest"
)

// A nat is a router's rules, in these chains of nftables. Its sides are "lan" and "wan", and its one machine is INSIDE.
type nat struct{ input, prerouting, postrouting string }

const dropStrangers = "iifname wan drop"

var (
	noNAT = nat{}
	// keepsPorts is Linux as home routers have it. It lets in only what answers a datagram, by address and port.
	keepsPorts = nat{input: dropStrangers, postrouting: "oifname wan masquerade"}
	// movesPorts gives each socket one outside port, but not its own number.
	movesPorts = movesPortsTo("62000-62999")
	// randomPorts gives another for each destination.
	randomPorts = nat{input: dropStrangers, postrouting: "oifname wan masquerade fully-random"}
	// fullCone lets anyone's UDP in.
	fullCone = nat{input: dropStrangers, prerouting: "iifname wan meta l4proto udp dnat to INSIDE", postrouting: "oifname wan masquerade"}
	// noFirewall takes a stranger's datagram for its own, and then will not use that port towards the stranger.
	noFirewall = nat{postrouting: "oifname wan masquerade"}
)

func movesPortsTo(ports string) nat {
	return nat{input: dropStrangers, postrouting: "oifname wan meta l4proto udp masquerade to :" + ports + "; oifname wan masquerade"}
}

// A house is a machine behind one or more routers.
type house struct {
	*country
	machine namespace
	routers []namespace // the outermost first
}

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

// newHouse hangs routers from parent. The outermost has the address network.2.
func (c *country) newHouse(parent namespace, network string, layers ...nat) *house {
	h, down := &house{country: c}, "to"+strings.ReplaceAll(network, ".", "-")
	for i := range len(layers) + 1 {
		h.machine = c.newNamespace()
		c.shell(parent, fmt.Sprintf(`ip link add %[1]s type veth peer name wan netns %[2]d; ip link set %[1]s up
			ip address add %[3]s.1/24 dev %[1]s; echo 1 >/proc/sys/net/ipv4/ip_forward`, down, h.machine, network))
		c.shell(h.machine, fmt.Sprintf("ip link set lo up; ip link set wan up; ip address add %[1]s.2/24 dev wan; ip route add default via %[1]s.1", network))
		if i < len(layers) {
			h.routers = append(h.routers, h.machine)
			h.configure(i, layers[i])
		}
		parent, down, network = h.machine, "lan", fmt.Sprint("192.168.", i)
	}
	c.useResolver(h.machine, foreignResolver)
	return h
}

func (h *house) configure(router int, n nat) {
	rules := fmt.Sprintf(`table ip router {
		chain input { type filter hook input priority 0; %s
		}
		chain prerouting { type nat hook prerouting priority -100; %s
		}
		chain postrouting { type nat hook postrouting priority 100; %s
		}
	}`, n.input, n.prerouting, n.postrouting)
	h.shell(h.routers[router], fmt.Sprintf("nft 'flush ruleset; %s'", strings.ReplaceAll(rules, "INSIDE", fmt.Sprintf("192.168.%d.2", router))))
}

// relayAtHome runs a relay as its volunteer would, with the link and nothing else. Its outside address is 12.N.0.2.
func (c *country) relayAtHome(layers ...nat) (name string, _ *house, _ *process) {
	c.relays++
	name, h := fmt.Sprint("relay", c.relays), c.newHouse(0, fmt.Sprintf("12.%d.0", c.relays), layers...)
	return name, h, c.launch(h.machine, name, "relay", c.volunteers)
}

// newcomerAtHome is newcomer, behind routers inside the border.
func (c *country) newcomerAtHome(link string, layers ...nat) *resident {
	own := *c
	own.inside = c.newHouse(c.border, fmt.Sprintf("13.%d.0", len(c.members)), layers...).machine
	return own.newcomer(link)
}
