package proxy

import (
	"context"
	"net"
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
