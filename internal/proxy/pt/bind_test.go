package pt

import (
	"io"
	"testing"
)

func TestTorsBindAddressForIPv6IsHeeded(t *testing.T) {
	env := map[string]string{
		"TOR_PT_MANAGED_TRANSPORT_VER": "1", "TOR_PT_CLIENT_TRANSPORTS": Method, "TOR_PT_STATE_LOCATION": t.TempDir(),
		"TOR_PT_OUTBOUND_BIND_ADDRESS_V6": "[2001:db8::1]",
	}
	if tor, err := Greet(func(name string) string { return env[name] }, io.Discard); err != nil {
		t.Fatal(err)
	} else if tor.Bind6.String() != "2001:db8::1" {
		t.Error("the address is ignored")
	}
}
