package reach

// The council knows a relay by its way in. That is its carrier's number in package kinds, with one exception.
const (
	TCP = 1
	UDP = 2
	Web = 3
	TLS = 4
	// TLSElsewhere is the tls carrier at a port other than WebPort.
	TLSElsewhere = 5
	// Punched is the udp carrier behind a NAT, through which each dial needs a hole.
	Punched = 6
)

// WayNames are for metrics, by number. The first stands for any way that this program does not know.
var WayNames = [...]string{"other", "tcp", "udp", Web: "web", TLS: "tls", TLSElsewhere: "tls elsewhere", Punched: "punched"}

// Named returns the way, or 0 if it has no name.
func Named(way uint8) uint8 {
	if int(way) >= len(WayNames) {
		return 0
	}
	return way
}

// WebPort is the one port that every line passes.
const WebPort = 443

// StrictLine is no way. Among those to avoid, it says that the client's line may pass only TLS, and only to WebPort.
const StrictLine = 254

// NoPunch is no way either. It says that the client cannot reach a Punched relay at all.
const NoPunch = 253

// NoIPv6 says that the client cannot reach IPv6 at all.
const NoIPv6 = 255

// UnprovedIPv6 says that it has not been seen to. It buys no home on IPv6 either, but one that it joins may have a successor there.
const UnprovedIPv6 = 252

// NoUDP says that the line seems to pass no UDP. The voucher then stays unspent, sooner than buy a relay over UDP.
const NoUDP = 251

// NoTLS says the same of TLS to relays.
const NoTLS = 250

// WayOf returns the way in of a relay.
func WayOf(carrier uint8, port uint16) uint8 {
	if carrier == TLS && port != WebPort {
		return TLSElsewhere
	}
	return carrier
}

// lookOf returns what a border sees of a way, named by the plainest that has that look. One that drops a look drops all its ways.
func lookOf(way uint8) uint8 {
	switch way {
	case Punched:
		return UDP
	case Web, TLSElsewhere:
		return TLS
	}
	return way
}

// waysOf returns the ways that have a look. Those that fewer lines pass are first.
func waysOf(look uint8) []uint8 {
	switch look {
	case UDP:
		return []uint8{UDP, Punched}
	case TLS:
		return []uint8{TLSElsewhere, TLS, Web}
	}
	return []uint8{look}
}
