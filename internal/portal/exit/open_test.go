package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/tunnel"
)

// dialled returns what an exit that touches no network would dial for target.
func dialled(t *testing.T, target string, adjust func(*Exit)) (addr string) {
	e := exitWith(map[string][]netip.Addr{"cdn.example": {netip.MustParseAddr("192.0.2.1")}}, func(_ context.Context, to string) (net.Conn, error) { addr = to; return nil, nil })
	adjust(e)
	e.Open(t.Context(), target)
	return addr
}

func TestWithABridgeNoStreamGoesStraightToAFront(t *testing.T) {
	knownbug.Open(t, 1237, "it dialled 192.0.2.1:443")
	const bridge = "192.0.2.9:9001"
	if got := dialled(t, "cdn.example:443", func(e *Exit) {
		e.policy.Bridge, e.isGateway = bridge, func(target string) bool { return target == "cdn.example:443" }
	}); got != bridge {
		t.Error("it dialled", got)
	}
}

func TestAnUnannouncedTranslatorLeadsToNoPrivateAddress(t *testing.T) {
	for ip, reached := range map[string]bool{
		"2001:db8:64::10.0.0.1": false, "2001:db8:64:0:0:1:127.0.0.1": false, "2001:db8:a00:1::": false, "2001:db8:1:2:c0:a800:100:0": false,
		"2001:db8::1": true, "2001:db8:a::": true, "2001:db8:a00::8888": true, "2001:db8::192.0.2.1": true, "2001:db8::211:22ff:a33:4455": true,
	} {
		if got := dialled(t, "["+ip+"]:80", func(*Exit) {}); (got != "") != reached {
			t.Errorf("for %s it dialled %q", ip, got)
		}
	}
}

// A translator may ignore the bytes that follow the IPv4 address, which here is 192.168.0.1.
const withASuffix = "[2001:db8:1:2:c0:a800:100:7]:80"

func TestAFailedQuestionLeadsToNoPrivateAddress(t *testing.T) {
	if got := dialled(t, withASuffix, func(e *Exit) {
		e.resolve = func(context.Context, string, dnsmessage.Type) ([]netip.Addr, error) { return nil, syscall.ETIMEDOUT }
	}); got != "" {
		t.Error("it dialled", got)
	}
}

func TestASuffixHidesNoPrivateAddress(t *testing.T) {
	for egress, reached := range map[string]bool{"2001:db8:77::2": false, "2001:db0::2": true} {
		if got := dialled(t, withASuffix, func(e *Exit) {
			e.sources = New(Config{Egress: netip.MustParseAddr(egress), Host: new(host.Host)}).sources
		}); (got != "") != reached {
			t.Errorf("from %s it dialled %q", egress, got)
		}
	}
}

func TestNorDoesOneInAnotherProvidersBlock(t *testing.T) {
	knownbug.Open(t, 1409, "it dialled")
	if got := dialled(t, withASuffix, func(*Exit) {}); got != "" {
		t.Error("it dialled", got)
	}
}

func TestTheIngressRefusesAsItsNeighboursDo(t *testing.T) {
	knownbug.Open(t, 1440, "the portal's own address gives")
	synctest.Test(t, func(t *testing.T) {
		e := exitWith(nil, func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		_, neighbour := e.Open(t.Context(), "8.0.0.3:81")
		if _, own := e.Open(t.Context(), "8.0.0.2:81"); !errors.Is(own, neighbour) {
			t.Errorf("the portal's own address gives %q, and the next %q", own, neighbour)
		}
	})
}

func TestADeviceGetsALongAnswer(t *testing.T) {
	query := &dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("site.example."), Type: dnsmessage.TypeTXT, Class: dnsmessage.ClassINET}}}
	e := exitWith(nil, nil)
	e.ask = func(context.Context, dnsmessage.Question, bool) (*dnsmessage.Message, error) {
		return &dnsmessage.Message{Answers: slices.Repeat(recordsFor(query, &dnsmessage.TXTResource{TXT: []string{string(make([]byte, 250))}}), 18)}, nil
	}
	conn := e.openNameServer(t.Context())
	defer conn.Close()
	packed, _ := query.Pack()
	conn.Write(packed)
	var got dnsmessage.Message
	if answer, err := tunnel.ReadAnswer(conn); err != nil || got.Unpack(answer) != nil || got.Truncated || len(got.Answers) != 18 {
		t.Errorf("%d records came: %v", len(got.Answers), err)
	}
}
