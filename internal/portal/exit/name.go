package exit

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"strings"

	"golang.org/x/net/idna"
)

// A site is a target in its one spelling. It has an address, or else a name: in ASCII and lower case, without a final dot.
type site struct {
	ip   netip.Addr
	name string
	port uint16
}

// browserNames maps names as the URL Standard does, which allows underscores, and hyphens anywhere.
var browserNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false), idna.Transitional(false))

// parseSite reads a host:port, with the host in any form that a browser takes.
func parseSite(target string) (s site, ok bool) {
	colon := strings.LastIndexByte(target, ':')
	port, err := strconv.ParseUint(target[colon+1:], 10, 16)
	if colon < 0 || err != nil || port == 0 {
		return s, false
	}
	s.port = uint16(port)
	name := strings.TrimRight(strings.TrimLeft(target[:colon], "["), "]") // A program may have added brackets of its own.
	if s.ip, err = netip.ParseAddr(name); err == nil {
		return s, true
	}
	if strings.ContainsFunc(name, func(r rune) bool { return r > '~' }) {
		if name, err = browserNames.ToASCII(name); err != nil {
			return s, false
		}
	}
	name = plainName(name)
	if s.ip, ok = parseNumbers(name); ok {
		return s, true
	}
	s.name = name
	return s, !strings.Contains("."+name+".", "..") && !strings.ContainsFunc(name, func(r rune) bool { return r <= ' ' || strings.ContainsRune(`#%/:<>?@[\]^|`, r) })
}

func plainName(name string) string { return strings.TrimSuffix(strings.ToLower(name), ".") }

// parseNumbers reads an IPv4 address of one to four parts, each decimal, octal or hexadecimal. The last fills what is left.
func parseNumbers(name string) (netip.Addr, bool) {
	parts := strings.Split(name, ".")
	if len(parts) > 4 {
		return netip.Addr{}, false
	}
	var ip uint64
	for i, part := range parts {
		base, bits := 10, 8
		if digits, ok := strings.CutPrefix(part, "0x"); ok {
			base, part = 16, "0"+digits
		} else if strings.HasPrefix(part, "0") {
			base = 8
		}
		if i == len(parts)-1 {
			bits = 32 - 8*i
		}
		n, err := strconv.ParseUint(part, base, bits)
		if err != nil {
			return netip.Addr{}, false
		}
		ip = ip<<bits | n
	}
	return netip.AddrFromSlice(binary.BigEndian.AppendUint32(nil, uint32(ip)))
}
