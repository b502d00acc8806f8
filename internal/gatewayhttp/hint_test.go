package gatewayhttp

import (
	"errors"
	"net/http"
	"testing"
	"time"
)

func TestABusyGatewaysHintIsObeyedWithinBounds(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"7": 7 * time.Second, "": busyWait, "0": busyWait, "-1": busyWait, "soon": busyWait, "99999999999999999999": maxBusyWait,
	} {
		_, err := interpret(&http.Response{StatusCode: http.StatusServiceUnavailable, Header: http.Header{"Retry-After": {header}}}, nil)
		if busy, ok := errors.AsType[*BusyError](err); !ok || busy.RetryAfter != want {
			t.Errorf("Retry-After %q: %v, want %v", header, err, want)
		}
	}
}
