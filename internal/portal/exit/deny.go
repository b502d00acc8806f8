package exit

import (
	"errors"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"example.com/hopscotch/internal/host"
)

// Denied lists what an operator keeps clients from. Its cost does not grow with its length.
// The zero value, and nil, deny nothing. One that is in use must not be added to.
type Denied struct {
	prefixes map[netip.Prefix]bool
	names    map[string]bool
	ports    [1 << 16]bool
}

// deniable matches a name whose last label is no number, so that a mistyped address is not taken for one.
var deniable = regexp.MustCompile(`^([\w-]+\.)*[a-z][\w-]*$`)

// AddSite denies an address, a prefix, or a name with all that are under it.
func (d *Denied) AddSite(text string) error {
	if d.names == nil {
		d.prefixes, d.names = map[netip.Prefix]bool{}, map[string]bool{}
	}
	prefix, _ := netip.ParsePrefix(text)
	if ip, err := netip.ParseAddr(text); err == nil {
		prefix = netip.PrefixFrom(ip, ip.BitLen())
	}
	if prefix = prefix.Masked(); prefix.Addr().Is4In6() {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
	}
	if _, translated := host.Untranslate(prefix.Addr(), wellKnownTranslator); translated {
		return errors.New("write the IPv4 address, which covers its NAT64 form too")
	} else if prefix.IsValid() {
		d.prefixes[prefix] = true
		return nil
	}
	s, _ := parseSite(strings.TrimPrefix(strings.TrimPrefix(text, "*."), ".") + ":1")
	if !deniable.MatchString(s.name) {
		return errors.New("write addresses, prefixes or bare names, with commas between them") // The log would scrub an example.
	}
	d.names[s.name] = true
	return nil
}

// AddPorts denies a port, or a range such as 6881-6889.
func (d *Denied) AddPorts(text string) error {
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, err := strconv.ParseUint(strings.TrimSpace(from), 10, 16)
	last, lastErr := strconv.ParseUint(strings.TrimSpace(to), 10, 16)
	if err != nil || lastErr != nil || first > last {
		return errors.New("write a port up to 65535, or a range such as 6881-6889")
	}
	for port := first; port <= last; port++ {
		d.ports[port] = true
	}
	return nil
}

func (d *Denied) port(port uint16) bool { return d != nil && d.ports[port] }

// name takes one in its plain form.
func (d *Denied) name(name string) bool {
	for more := d != nil; more; _, name, more = strings.Cut(name, ".") {
		if d.names[name] {
			return true
		}
	}
	return false
}

// address takes one in its plain form.
func (d *Denied) address(ip netip.Addr) bool {
	for bits := ip.BitLen(); d != nil && len(d.prefixes) > 0 && bits >= 0; bits-- {
		if d.prefixes[netip.PrefixFrom(ip, bits).Masked()] {
			return true
		}
	}
	return false
}

func (e *Exit) denied() *Denied {
	if e.policy.Denied == nil {
		return nil
	}
	return e.policy.Denied()
}
