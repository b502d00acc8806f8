package schedule

import (
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"example.com/hopscotch/internal/proto/record"
)

// A Method is how a front's address is found.
type Method uint8

const (
	ByName    Method = iota // as a browser would, or with no need to
	ByAddress               // from the link or the roster
	ByHTTPS                 // from a public resolver
	ByLookup                // among all that the line's resolver gives, of which ByName takes only the first that connects
	ByPortal                // at the far end of the tunnel
)

func (m Method) String() string {
	return [...]string{"by name", "by its saved address", "by a public resolver", "by its other addresses", "through the tunnel"}[m]
}

// A Way is one thing to try, to reach a gateway or a lifeline.
type Way struct {
	Front  record.Gateway
	Method Method
	Addr   netip.Addr // zero if the name is to be dialled, or looked up
}

// IsLookup reports whether the way only finds addresses, each of which is then a way.
func (w Way) IsLookup() bool {
	return (w.Method == ByHTTPS || w.Method == ByLookup) && !w.Addr.IsValid()
}

func (w Way) asksPublicly() bool { return w.Method == ByHTTPS && w.IsLookup() }

// hash is the same for all the addresses that one lookup finds.
func (w Way) hash() record.Hash {
	front := w.Front.Hash()
	return record.Sum("way", front[:], []byte{byte(w.Method)})
}

// ID is a short name for the way, on which a client and its gateway agree.
func (w Way) ID() string { return w.hash().String()[:8] }

// Ways lists those through some fronts, in the order to try them on a line of which nothing is known.
// Lookups are the methods that may be used to find further addresses.
func Ways(fronts []record.Gateway, lookups ...Method) (ways []Way) {
	var distinct []record.Gateway
	for _, front := range fronts {
		front = front.AsFront()
		if slices.Contains(distinct, front) {
			continue
		}
		distinct, ways = append(distinct, front), append(ways, Way{Front: front})
		if front.IP.IsValid() {
			ways = append(ways, Way{front, ByAddress, front.IP})
		}
	}
	for _, method := range lookups {
		for _, front := range distinct {
			if PublicName(front) != "" || method == ByLookup && Name(front) != "" {
				ways = append(ways, Way{Front: front, Method: method})
			}
		}
	}
	return ways
}

// ThroughTunnel is Ways for a portal to dial. What becomes of them says nothing of the client's line.
func ThroughTunnel(fronts []record.Gateway) []Way {
	ways := Ways(fronts)
	for i := range ways {
		ways[i].Method = ByPortal
	}
	return ways
}

// Name returns the name by which a front is dialled, unless that is an address.
func Name(front record.Gateway) string {
	name, _, _ := net.SplitHostPort(front.DialAddr())
	if _, err := netip.ParseAddr(name); err == nil {
		return ""
	}
	return name
}

// reserved matches the names that no public resolver should be asked for (RFC 6761).
var reserved = regexp.MustCompile(`(?i)^[^.]*$|(^|\.)(example(\.com|\.net|\.org)?|test|invalid|localhost|local|internal|onion)$`)

// PublicName is Name, if that is one in the public DNS.
func PublicName(front record.Gateway) string {
	if name := strings.TrimSuffix(Name(front), "."); !reserved.MatchString(name) {
		return name
	}
	return ""
}

// A Fault is the step at which a way fails. A later step is greater.
type Fault uint8

const (
	NoFault Fault = iota
	NoName
	NoConnection
	Impostor
	Silent  // TCP has connected, and TLS gets no answer
	Cut     // the same, and the connection is reset or closed
	Expired // its certificate has, by a date that nothing confirms
	NotPassedOn
	Overloaded

	// An examination may end in these too, when several names share an address.
	CutBeside // Silent or Cut, after another name had been shown there and had not worked
	Spared    // it was not shown, since another name works there
)

// String gives no name or address, so it is safe to share. It names every cause that looks the same from here.
func (f Fault) String() string {
	return [...]string{
		NoFault:      "",
		NoName:       "its name cannot be looked up, so DNS is blocked or this machine is offline",
		NoConnection: "nothing answers at its address, so that is blocked or false, or the server or this machine is offline",
		Impostor:     "something else answers in its place, so DNS is poisoned, or this network intercepts connections or wants a login",
		Silent:       "it takes connections but has not answered yet, so it or this machine may be busy, or its name blocked",
		Cut:          "connections are cut as they begin, so its name is blocked or its server is overloaded",
		Expired:      "this device's date is ahead, or the server's certificate has expired: check the date",
		NotPassedOn:  "the front answers, but the gateway behind it does not",
		Overloaded:   "it says that it is busy",
		CutBeside:    "connections fail as they begin, as did another name's at the same address, so one blocked name may be spoiling both, or the server is overloaded",
		Spared:       "not tried, since it shares an address with a name that works, which a blocked name could spoil",
	}[f]
}
