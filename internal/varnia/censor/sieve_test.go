package censor

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestSieveFindsEveryEncoding(t *testing.T) {
	relay := netip.MustParseAddrPort("127.9.8.7:4431")
	bare := netip.AddrPortFrom(relay.Addr(), 0)
	var s sieve
	s.add(relay)
	for text, want := range map[string][]netip.AddrPort{
		"dial tcp 127.9.8.7:4431: refused":        {relay},
		"from 127.9.8.7:50112":                    {bare},
		"it was 127.9.8.7.":                       {bare},
		"9127.9.8.7:4431":                         {relay},
		"x\x7f\x09\x08\x07\x11\x4fx":              {relay},
		"x\x7f\x09\x08\x07\x4f\x11x":              {relay},
		string(mappedPrefix) + "\x7f\x09\x08\x07": {bare},
		"127.9.8.70:4431":                         nil,
		"\x7f\x09\x08\x07\x01\x02":                nil,
		".......":                                 nil,
	} {
		if got := s.find([]byte(text)); !slices.Equal(got, want) {
			t.Errorf("%q: found %v, want %v", text, got, want)
		}
	}
}

func TestSieveFindsNothingInNoise(t *testing.T) {
	var s sieve
	for i := range 40_000 {
		s.add(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(i >> 8), byte(i)}), 443))
	}
	noise := make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	if found := s.find(noise); len(found) > 0 {
		t.Errorf("found %v", found)
	}
}
