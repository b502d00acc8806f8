// Package capture makes Linux send all of a machine's traffic to a TUN interface.
//
// Only this crosses any other interface, in either direction:
//   - the connections of protected sockets, which are the client's own;
//   - what the line itself needs: DHCP, ARP and IPv6's neighbour discovery;
//   - traffic with listed networks, except for DNS queries to them.
//
// None of it may have an address of the TUN's. A firewall drops the rest, and routing rules lead it to the TUN or
// nowhere. A seal on each way out drops what has passed both, or is sent while another program has removed them.
// All three outlive the process until [Release] is called, and [OutlastRestart] has them put back at boot.
//
// It trusts the privileged programs of the machine and of guests on its line, which can alter the firewall or write past it.
package capture

import "example.com/hopscotch/internal/host"

// Interface is the TUN interface's name.
const Interface = host.CaptureInterface

// Remains says what the kernel has now of a capture whose process ended without calling Release.
type Remains int

const (
	Nothing  Remains = iota // there is no such capture
	Traces                  // others have removed so much that the machine is open
	Routes                  // only the routing rules are whole, which a program passes by naming an interface
	Seals                   // the firewall has gone, but nothing gets out by the interfaces that there are now
	Firewall                // nothing gets out
)
