package proxy

import (
	"context"
	"errors"
	"net"
	"net/url"
	"testing"

	"example.com/hopscotch/internal/host"
)

func TestOnlyListedDestinationsGoDirect(t *testing.T) {
	var d Direct
	if err := d.Add("Bank.example, *.va # and.not.this\n127.0.0.0/8\t2001:db8::1"); err != nil {
		t.Fatal(err)
	}
	var went string
	direct := func(network string) func(context.Context, string) (net.Conn, error) {
		return func(context.Context, string) (net.Conn, error) {
			went += "direct " + network
			return nil, net.ErrClosed
		}
	}
	dial := d.Route(&host.Host{DialFunc: direct("tcp"), DialUDPFunc: direct("udp")}, func(_ context.Context, network, _ string) (net.Conn, error) {
		went += "tunnel " + network
		return nil, net.ErrClosed
	})
	for host, want := range map[string]string{
		"bank.example": "direct", "WWW.bank.example.": "direct", "gov.va": "direct", "127.1.2.3": "direct", "::ffff:127.0.0.1": "direct", "2001:db8::1": "direct",
		"notbank.example": "tunnel", "bank.example.org": "tunnel", "java": "tunnel", "and.not.this": "tunnel", "2001:db8::2": "tunnel", "": "tunnel",
		"localhost": "tunnel", // It would have to be resolved to be found in 127.0.0.0/8.
	} {
		for _, network := range []string{"tcp", "udp"} {
			went = ""
			if dial(t.Context(), network, net.JoinHostPort(host, "443")); went != want+" "+network {
				t.Errorf("%s over %s went %q", host, network, went)
			}
		}
	}
}

func TestAMistypedEntryIsAnError(t *testing.T) {
	for _, entry := range []string{"*", ".", "10.0.0", "10.0.0.0/33", "https://bank.example", "bank.example:443", "банк.example"} {
		if new(Direct).Add(entry) == nil {
			t.Errorf("%q was accepted", entry)
		}
	}
}

func TestNoListLeadsTheProtectedBrowserToThisMachine(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	_, port, _ := net.SplitHostPort(ln.Addr().String())
	h := new(host.Host)
	tunnel := func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed }
	behindProxy := &host.Host{Proxy: &url.URL{Scheme: "socks5", Host: ln.Addr().String()}}
	var name, both Direct
	name.Add("localhost")
	both.Add("localhost 127.0.0.0/8")
	for i, c := range []struct {
		dial DialFunc
		site string
		want error
	}{
		{name.Route(h, tunnel), "localhost", nil},
		{both.Route(h, tunnel), "127.0.0.1", nil},
		{both.RouteAway(h, tunnel), "localhost", errHome},
		{both.RouteAway(h, tunnel), "127.0.0.1", errHome},
		{both.RouteAway(h, tunnel), "::ffff:127.0.0.1", errHome},
		{both.RouteAway(behindProxy, tunnel), "localhost", net.ErrClosed},
	} {
		for _, network := range []string{"tcp", "udp"} {
			conn, err := c.dial(t.Context(), network, net.JoinHostPort(c.site, port))
			if !errors.Is(err, c.want) {
				t.Errorf("case %d over %s: %v", i, network, err)
			} else if err == nil {
				conn.Close()
			}
		}
	}
}
