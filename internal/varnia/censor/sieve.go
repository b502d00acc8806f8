package censor

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
)

// A sieve finds given IPv4 addresses in bytes, written as text or in binary.
type sieve struct {
	mu      sync.RWMutex
	ports   map[[4]byte][]uint16
	leading [1 << 16]bool // the first two bytes of some address
}

func (s *sieve) add(addr netip.AddrPort) {
	if !addr.Addr().Unmap().Is4() {
		return
	}
	ip := addr.Addr().As4()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ports == nil {
		s.ports = map[[4]byte][]uint16{}
	}
	s.ports[ip] = append(s.ports[ip], addr.Port())
	s.leading[binary.BigEndian.Uint16(ip[:])] = true
}

func (s *sieve) find(b []byte) []netip.AddrPort {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return append(s.findBinary(b), s.findText(b)...)
}

// mappedPrefix comes before an IPv4 address that is written in sixteen bytes.
var mappedPrefix = []byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}

// findBinary needs an address's port beside it, or its sixteen-byte form: four
// bytes alone turn up by chance in ciphertext.
func (s *sieve) findBinary(b []byte) []netip.AddrPort {
	var found []netip.AddrPort
	for i := 0; i+4 <= len(b); i++ {
		if !s.leading[binary.BigEndian.Uint16(b[i:])] {
			continue
		}
		ip := [4]byte(b[i:])
		ports, sought := s.ports[ip]
		if !sought {
			continue
		}
		port := portAt(b[i+4:], ports)
		if port != 0 || bytes.HasSuffix(b[:i], mappedPrefix) {
			found = append(found, netip.AddrPortFrom(netip.AddrFrom4(ip), port))
		}
	}
	return found
}

// portAt returns the one of ports that b begins with, in either byte order, or zero.
func portAt(b []byte, ports []uint16) uint16 {
	if len(b) < 2 {
		return 0
	}
	for _, port := range []uint16{binary.BigEndian.Uint16(b), binary.LittleEndian.Uint16(b)} {
		if slices.Contains(ports, port) {
			return port
		}
	}
	return 0
}

func (s *sieve) findText(b []byte) []netip.AddrPort {
	var found []netip.AddrPort
	for i := 0; i < len(b); i++ {
		start := i
		for i < len(b) && (isDigit(b[i]) || b[i] == '.') {
			i++
		}
		if i-start < len("1.1.1.1") {
			continue
		}
		ip, ports, ok := s.soughtAtEnd(bytes.TrimRight(b[start:i], "."))
		if !ok {
			continue
		}
		port := textPort(b[i:])
		if !slices.Contains(ports, port) {
			port = 0
		}
		found = append(found, netip.AddrPortFrom(ip, port))
	}
	return found
}

// soughtAtEnd finds a sought address that is all of text, or all but its first
// byte: a length before a string may happen to be a digit.
func (s *sieve) soughtAtEnd(text []byte) (netip.Addr, []uint16, bool) {
	for _, candidate := range [][]byte{text, text[min(1, len(text)):]} {
		if ip, err := netip.ParseAddr(string(candidate)); err == nil {
			ports, ok := s.ports[ip.As4()]
			return ip, ports, ok
		}
	}
	return netip.Addr{}, nil, false
}

// textPort reads ":443" from the start of b, or returns zero.
func textPort(b []byte) (port uint16) {
	digits, ok := bytes.CutPrefix(b, []byte(":"))
	for i := 0; ok && i < min(len(digits), 5) && isDigit(digits[i]); i++ {
		port = 10*port + uint16(digits[i]-'0')
	}
	return port
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }
