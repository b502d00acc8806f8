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

func TestAHintCountsWithAnyRefusalAndAsADate(t *testing.T) {
	for _, status := range []int{http.StatusForbidden, http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		for _, header := range []string{"9", "Fri, 01 Jan 1999 00:00:09 GMT"} {
			_, err := interpret(&http.Response{StatusCode: status, Header: http.Header{"Retry-After": {header}, "Date": {"Fri, 01 Jan 1999 00:00:00 GMT"}}}, nil)
			if busy, ok := errors.AsType[*BusyError](err); !ok || *busy != (BusyError{RetryAfter: 9 * time.Second, Stated: true, Doubtful: status != http.StatusServiceUnavailable}) {
				t.Errorf("%d, Retry-After %q: %v", status, header, err)
			}
		}
	}
}
