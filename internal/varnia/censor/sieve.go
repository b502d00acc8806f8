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

// A match is a place where bytes spell a sought address.
type match struct {
	addr netip.AddrPort // with port zero if no sought port goes with it
	at   int
	// short is the length of a match that ciphertext can hold by chance: four
	// bytes of address, or six with a port. It is zero for text and for the
	// sixteen-byte form, which are too long for that.
	short int
}

// find searches b, which came by a connection whose near end is own, if any.
// Peers tell a member its own address, and on a shared machine that can read as a
// neighbour's, with the bytes of its port exchanged.
func (s *sieve) find(b []byte, own netip.AddrPort) []match {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return append(s.findBinary(b, own), s.findText(b)...)
}

// mappedPrefix comes before an IPv4 address that is written in sixteen bytes.
var mappedPrefix = []byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}

func (s *sieve) findBinary(b []byte, own netip.AddrPort) (found []match) {
	for i := 0; i+4 <= len(b); i++ {
		if !s.leading[binary.BigEndian.Uint16(b[i:])] {
			continue
		}
		ip := [4]byte(b[i:])
		ports, sought := s.ports[ip]
		if !sought {
			continue
		}
		if netip.AddrFrom4(ip) == own.Addr().Unmap() && portAt(b[i+4:], []uint16{own.Port()}) != 0 {
			continue
		}
		m := match{addr: netip.AddrPortFrom(netip.AddrFrom4(ip), portAt(b[i+4:], ports)), at: i}
		switch {
		case bytes.HasSuffix(b[:i], mappedPrefix):
		case m.addr.Port() != 0:
			m.short = 6
		default:
			m.short = 4
		}
		found = append(found, m)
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

func (s *sieve) findText(b []byte) (found []match) {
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
		found = append(found, match{addr: netip.AddrPortFrom(ip, port), at: start})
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
