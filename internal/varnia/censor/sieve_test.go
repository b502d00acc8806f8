package censor

import (
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/uplink"
	"example.com/hopscotch/internal/varnia/history"
)

func TestSieveFindsEveryEncoding(t *testing.T) {
	relay := netip.MustParseAddrPort("127.9.8.7:4431")
	bare := netip.AddrPortFrom(relay.Addr(), 0)
	var s sieve
	s.add(relay)
	for text, want := range map[string][]match{
		"dial tcp 127.9.8.7:4431: refused":                {{relay, 9, 0}},
		"from 127.9.8.7:50112":                            {{bare, 5, 0}},
		"it was 127.9.8.7.":                               {{bare, 7, 0}},
		"9127.9.8.7:4431":                                 {{relay, 0, 0}},
		"x\x7f\x09\x08\x07\x11\x4fx":                      {{relay, 1, 6}},
		"x\x7f\x09\x08\x07\x4f\x11x":                      {{relay, 1, 6}},
		string(mappedPrefix) + "\x7f\x09\x08\x07":         {{bare, 12, 0}},
		string(mappedPrefix) + "\x7f\x09\x08\x07\x11\x4f": {{relay, 12, 0}},
		"\x7f\x09\x08\x07\x01\x02":                        {{bare, 0, 4}},
		"127.9.8.70:4431":                                 nil,
		".......":                                         nil,
	} {
		if got := s.find([]byte(text), netip.AddrPort{}); !slices.Equal(got, want) {
			t.Errorf("%q: found %v, want %v", text, got, want)
		}
	}
}

func TestSieveFindsOnlyFourByteMatchesInNoise(t *testing.T) {
	var s sieve
	for i := range 40_000 {
		s.add(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 9, byte(i >> 8), byte(i)}), 443))
	}
	noise := make([]byte, 8<<20)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for _, m := range s.find(noise, netip.AddrPort{}) {
		if m.short != 4 {
			t.Errorf("found %+v", m)
		}
	}
}

// arriving is a connection from a given local address, by which given bytes arrive.
type arriving struct {
	net.Conn
	own netip.AddrPort
	r   io.Reader
}

func (c arriving) Read(p []byte) (int, error) { return c.r.Read(p) }
func (c arriving) LocalAddr() net.Addr        { return net.TCPAddrFromAddrPort(c.own) }

func TestARelaysOwnPortIsNotItsNeighbours(t *testing.T) {
	neighbour := netip.MustParseAddrPort("10.0.0.5:3007")  // 0x0bbf
	exchanged := netip.MustParseAddrPort("10.0.0.5:48907") // 0xbf0b
	other := netip.MustParseAddrPort("10.0.0.5:50000")
	for name, c := range map[string]struct {
		own, told netip.AddrPort
		learns    bool
	}{
		"told its own address":              {exchanged, exchanged, false},
		"told the neighbour's":              {other, neighbour, true},
		"told that in the other byte order": {other, exchanged, true},
	} {
		dir := t.TempDir()
		log, err := history.Create(dir, "eye")
		if err != nil {
			t.Fatal(err)
		}
		log.Log(history.Run{Start: time.Now()})
		eye := NewEye(log, func(netip.AddrPort) {})
		eye.Seek(neighbour)
		decision := wire.Marshal(&uplink.Decision{Reason: "ab", Seen: c.told})
		io.ReadAll(eye.Overhear(history.Member{Role: "relay"})(arriving{own: c.own, r: strings.NewReader(string(decision))}))
		log.Close()

		h, err := history.Read(dir)
		if err != nil {
			t.Fatal(err)
		}
		if learned := len(h.Learned) > 0; learned != c.learns {
			t.Errorf("%s: %+v", name, h.Learned)
		} else if learned && !strings.Contains(h.Learned[0].Context, "616200000000000000000000ffff|0a000005") {
			t.Errorf("%s: the context is %s", name, h.Learned[0].Context)
		}
	}
}
