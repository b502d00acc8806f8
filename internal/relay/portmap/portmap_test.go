package portmap

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
)

// Any machine in the home can answer a search, and name any URL.
func TestOnlyTheRouterIsCalled(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another machine was called") }))
	defer other.Close()
	if _, err := describe(t.Context(), lan{router: netip.MustParseAddr("127.0.0.2")}, other.URL); err == nil {
		t.Error("another machine was taken for the router")
	}
}

func TestASecondNATIsNotPublic(t *testing.T) {
	for addr, public := range map[string]bool{"198.51.100.1": true, "100.64.3.4": false, "10.0.0.1": false, "0.0.0.0": false} {
		if isPublic(netip.MustParseAddr(addr)) != public {
			t.Error(addr)
		}
	}
}
