package portmap

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"github.com/huin/goupnp"
)

// Any machine in the home can answer a search, and name any URL.
func TestOnlyTheRouterIsCalled(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("another machine was called") }))
	defer other.Close()
	location, _ := url.Parse(other.URL)
	if _, err := goupnp.DeviceByURLCtx(t.Context(), location); err == nil {
		t.Error("another machine was taken for the router")
	}
}
