// Package inventory reads the one file that people write to found a network: its servers, who
// runs each, and the public keys that those have made. Whoever has the file can derive the network
// from it, so no other is passed round. It holds no secret, and has no place for one.
//
// It trusts nobody who edits the file. Parties compare the name of the network that they derive.
package inventory

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"example.com/hopscotch/internal/host/metrics"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// An Inventory lists a network's servers.
type Inventory struct {
	Link    *record.Link // nil until the network runs
	Servers []*Server    // in order of role and name
	// Monitors may read the servers' metrics.
	Monitors []netip.Addr

	params  record.Params
	stun    []founding.Descriptor
	without []string // the safeguards that its founders have waived
}

// A Server is one role on one machine.
type Server struct {
	Name, Role, Party string
	// Address is a portal's enroller, a gateway's name server, or where portals reach a lifeline. A member uses the next port too.
	Address netip.AddrPort

	// These are for a gateway or a lifeline. One that has no front is pinned.
	URL    string
	Fronts []string
	Zone   string

	Descriptor *founding.Descriptor // nil until its machine has made one
	line       int
}

var (
	roles       = []string{"council", "gateway", "portal", "lifeline", "node"}
	defaultPort = map[string]uint16{"council": 7100, "gateway": 53, "portal": 443, "lifeline": 7200, "node": 7000}
	serverName  = regexp.MustCompile(`^\w[\w-]{0,62}$`)
	// pasted undoes what mail and chats do to spaces and the ends of lines.
	pasted = strings.NewReplacer("\r\n", "\n", "\r", "\n", "\u00a0", " ")
)

// Parse reads an inventory. Its error has every mistake that it found, with its line.
func Parse(text []byte) (*Inventory, error) {
	top := &table{document: new(document)}
	var err error
	if top.meta, err = toml.Decode(pasted.Replace(string(text)), &top.values); err != nil {
		if syntax, ok := errors.AsType[toml.ParseError](err); ok {
			err = atLine(syntax.Position.Line, `%s (write headings as [council.ann], and text in straight quotes)`, syntax.Message)
		}
		return nil, err
	}
	inv := new(Inventory)
	top.text("link", func(s string) error {
		link, err := record.ParseLink(s)
		inv.Link = &link
		return err
	})
	if inv.Link == nil {
		top.require("founded", "2030-01-31, above the first heading")
	}
	// Only the date is used, so that machines in all time zones derive one network.
	day, dated := read[time.Time](top, "founded", "a date without quotes, such as 2030-01-31")
	if dated && day.Year() < 2000 {
		top.refuse("founded", "founded: write today's date")
	}
	inv.params = record.DefaultParams(time.Date(day.Year(), day.Month(), day.Day(), 0, 0, 0, 0, time.UTC))
	top.texts("without", func(s string) error {
		inv.without = append(inv.without, s)
		return checkSafeguard(s)
	})
	top.texts("stun", func(s string) error {
		inv.stun = append(inv.stun, founding.Descriptor{STUN: s})
		if _, _, err := net.SplitHostPort(s); err != nil {
			return errors.New("write it as host:port, such as stun.example:3478")
		}
		return nil
	})
	top.texts("monitors", func(s string) error {
		ip, err := netip.ParseAddr(s)
		if err != nil || ip.IsUnspecified() || ip.Zone() != "" {
			return errors.New("write the IP address from which Prometheus connects, with no port")
		}
		inv.Monitors = append(inv.Monitors, ip.Unmap())
		return nil
	})
	inv.readSettings(top.table("settings"))
	for _, role := range roles {
		servers := top.table(role)
		for _, name := range servers.keys() {
			if t := servers.table(name); t.values != nil {
				inv.add(t, readServer(t, role, name, inv.Link != nil))
			}
		}
	}
	inv.readKeys(top.table("key"))
	top.close()
	return inv, top.err()
}

func (inv *Inventory) readSettings(t *table) {
	for _, s := range founding.Settings(&inv.params) {
		if n, ok := read[int64](t, s.Name, "a whole number without quotes"); n < 0 || n > math.MaxUint32 {
			t.refuse(s.Name, "%s is out of range", s.Name)
		} else if ok {
			*s.Value = uint32(n)
		}
	}
	if err := inv.params.Validate(); err != nil {
		t.refuse("", "%w", err)
	}
	t.close()
}

func readServer(t *table, role, name string, running bool) *Server {
	s := &Server{Name: name, Role: role, line: t.line}
	if !serverName.MatchString(name) {
		t.refuse("", "a server's name may have only letters, digits and hyphens")
	}
	if role != "node" {
		t.require("party", `"ann"`)
	}
	t.text("party", func(text string) error {
		if s.Party = strings.ToLower(text); text == "" {
			return errors.New("name whoever runs it")
		}
		return nil
	})
	t.require("address", `"192.0.2.1"`)
	t.text("address", s.setAddress)
	if role == "gateway" || role == "lifeline" {
		s.readFronts(t, running && role == "gateway")
	}
	for _, secret := range []string{"ingress", "egress"} {
		if t.has(secret) {
			t.refuse(secret, `the other parties must not learn a portal's %s: give it to "hopscotchd join", as --%[1]s`, secret)
			delete(t.values, secret)
		}
	}
	t.close()
	return s
}

func (s *Server) setAddress(text string) error {
	addr, _ := netip.ParseAddrPort(text)
	if ip, err := netip.ParseAddr(text); err == nil {
		addr = netip.AddrPortFrom(ip, defaultPort[s.Role])
	}
	if ip := addr.Addr(); !ip.IsGlobalUnicast() && !ip.IsLoopback() || ip.Zone() != "" || addr.Port() == 0 || addr.Port() == math.MaxUint16 {
		return errors.New("write the machine's public IP address, perhaps with a port: 192.0.2.1, 192.0.2.1:7100 or [2001:db8::1]:7100")
	}
	s.Address = netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
	return nil
}

// readFronts lets a gateway that signs its own fronts begin them with another domain of its own, once the first is blocked.
func (s *Server) readFronts(t *table, signs bool) {
	t.require("url", `"https://gateway.example.org/"`)
	t.text("url", func(text string) error {
		if (record.Gateway{URL: text}).Validate() != nil || len(text) > record.MaxName {
			return errors.New("write it as https://host/")
		}
		s.URL = text
		return checkHost(text)
	})
	most := map[string]int{"gateway": record.MaxFronts, "lifeline": 1}[s.Role]
	t.texts("fronts", func(text string) error {
		front, err := founding.ParseFront(text, record.Gateway{URL: s.URL})
		switch {
		case s.URL == "": // which has been refused
			return nil
		case err != nil:
			return err
		case len(s.Fronts) == 0 && front.URL != s.URL && (!signs || front.URL != text):
			return errors.New("the first front must lead to the url")
		case len(s.Fronts) == most:
			return fmt.Errorf("a %s has %d at most", s.Role, most)
		case slices.Contains(s.Fronts, text):
			return errors.New("it is listed twice")
		}
		s.Fronts = append(s.Fronts, text)
		return checkHost(front.URL)
	})
	if pin, _ := read[bool](t, "pin", "true or false"); pin == t.has("fronts") || !pin && len(s.Fronts) == 0 && len(t.mistakes) == 0 {
		t.refuse("fronts", `give either fronts = ["shop.example"] or, if there is no CDN, pin = true`)
	}
	if s.Role == "gateway" {
		t.text("zone", func(text string) (err error) {
			s.Zone, err = founding.ParseZone(text)
			return err
		})
	}
}

// checkHost keeps a URL from bringing anything but a name into a web server's configuration.
func checkHost(url string) error {
	name := record.Gateway{URL: url}.ServerName()
	if ip, err := netip.ParseAddr(name); err == nil && ip.Zone() == "" {
		return nil
	}
	return founding.CheckName(name)
}

func (inv *Inventory) add(t *table, s *Server) {
	monitored := inv.Monitors != nil && s.Address.IsValid()
	if monitored && slices.Contains(s.Ports(), s.Monitored()) {
		t.refuse("address", "port %d is for its metrics", s.Monitored().Port())
	} else if monitored && !slices.ContainsFunc(inv.Monitors, func(ip netip.Addr) bool { return ip.Is4() == s.Address.Addr().Is4() }) {
		t.refuse("address", "none of the monitors could reach it: list an address of theirs with the same version of IP")
	}
	for _, o := range inv.Servers {
		switch {
		case strings.EqualFold(o.Name, s.Name):
			t.refuse("", "the server at line %d has this name too", o.line)
		case s.Address.IsValid() && slices.ContainsFunc(s.Ports(), func(a netip.AddrPort) bool { return slices.Contains(o.Ports(), a) }):
			t.refuse("address", "the server at line %d has this address and port too", o.line)
		case monitored && (s.Monitored() == o.Monitored() || slices.Contains(s.Ports(), o.Monitored()) || slices.Contains(o.Ports(), s.Monitored())):
			t.refuse("address", "the server at line %d has this address too, and both need one port, for the monitors", o.line)
		case s.servesWebAt(o) || o.servesWebAt(s):
			t.refuse("address", "the server at line %d has this address too, and both need one port for HTTPS", o.line)
		case s.URL != "" && s.URL == o.URL:
			t.refuse("url", "the server at line %d has this url too", o.line)
		case s.Zone != "" && s.Zone == o.Zone:
			t.refuse("zone", "the server at line %d has this zone too", o.line)
		}
	}
	inv.Servers = append(inv.Servers, s)
}

func (inv *Inventory) readKeys(keys *table) {
	for _, name := range keys.keys() {
		s, err := inv.Server(name)
		if err != nil {
			keys.refuse(name, "%w", err)
			continue
		}
		t := keys.table(name)
		t.require("public", `"hopscotch-server://..."`)
		t.text("public", func(text string) error {
			d, err := founding.ParseDescriptor([]byte(text))
			if err == nil && d.Role() != s.Role {
				return fmt.Errorf("that is a key for the role %s, not %s", d.Role(), s.Role)
			}
			s.Descriptor = &d
			return err
		})
		t.close()
	}
}

// KeyLines returns what to add to the end of an inventory, to give s a descriptor.
func (s *Server) KeyLines(d founding.Descriptor) string {
	return fmt.Sprintf("\n[key.%s]\npublic = %q\n", s.Name, d.Text())
}

// Server finds one by its name.
func (inv *Inventory) Server(name string) (*Server, error) {
	var names []string
	for _, s := range inv.Servers {
		if strings.EqualFold(s.Name, name) {
			return s, nil
		}
		names = append(names, s.Name)
	}
	return nil, fmt.Errorf("no server has the name %+q: there are %+q", name, names)
}

// Ports returns the addresses that s takes: its own, and for a member that of its consensus.
func (s *Server) Ports() []netip.AddrPort {
	if s.Role == "council" {
		return []netip.AddrPort{s.Address, netip.AddrPortFrom(s.Address.Addr(), s.Address.Port()+1)}
	}
	return []netip.AddrPort{s.Address}
}

// Monitored returns where the inventory's monitors read the server's metrics. Each role has a port of its own.
func (s *Server) Monitored() netip.AddrPort {
	return netip.AddrPortFrom(s.Address.Addr(), metrics.FirstMonitoredPort+uint16(slices.Index(roles, s.Role)))
}

// web returns where a gateway or lifeline, or its nginx, takes HTTPS.
func (s *Server) web() string {
	port := "443"
	if s.Fronts == nil {
		_, port, _ = net.SplitHostPort(s.Ways()[0].DialAddr())
	}
	return net.JoinHostPort(s.Address.Addr().String(), port)
}

// TakesWebPort reports whether the server listens at port 443 itself, and not through nginx.
func (s *Server) TakesWebPort() bool {
	return s.Address.Port() == 443 || s.URL != "" && s.Fronts == nil && strings.HasSuffix(s.web(), ":443")
}

// servesWebAt reports whether that is an address which o needs. One nginx can serve two.
func (s *Server) servesWebAt(o *Server) bool {
	return s.URL != "" && (s.web() == o.Address.String() || o.URL != "" && o.Fronts == nil && s.web() == o.web())
}

// Ways returns the fronts of a gateway or lifeline, or if it has none its URL alone. The roster lists the first, if that leads to the URL.
func (s *Server) Ways() (ways []record.Gateway) {
	for _, text := range s.Fronts {
		front, _ := founding.ParseFront(text, record.Gateway{URL: s.URL}) // Parse has checked it.
		ways = append(ways, front)
	}
	if ways == nil {
		return []record.Gateway{{URL: s.URL}}
	}
	return ways
}

// Portals returns those of a party. They share its operator's key.
func (inv *Inventory) Portals(party string) []*Server {
	return slices.DeleteFunc(inv.withRole("portal"), func(s *Server) bool { return s.Party != party })
}

func (inv *Inventory) withRole(role string) []*Server {
	return slices.DeleteFunc(slices.Clone(inv.Servers), func(s *Server) bool { return s.Role != role })
}
