package metrics

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func get(r *Registry, path string) (int, string) {
	w := httptest.NewRecorder()
	r.Handler().ServeHTTP(w, httptest.NewRequest("GET", path, nil))
	return w.Code, w.Body.String()
}

func TestCountsAreRounded(t *testing.T) {
	r := New()
	r.Counter("lookups_total", "Lookups.", "result", "ok").Add(8)
	r.Counter("lookups_total", "Lookups.", "result", "ok").Inc()
	r.Counter("lookups_total", "Lookups.", "result", "busy")
	r.GaugeFunc("clients", "Clients.", func() int64 { return 1 })
	r.ExactFunc("epoch", "Epoch.", func() float64 { return 3 })
	r.Check("disk", func() error { return nil })
	const want = `# HELP hopscotch_clients Clients.
# TYPE hopscotch_clients gauge
hopscotch_clients 8
# HELP hopscotch_epoch Epoch.
# TYPE hopscotch_epoch gauge
hopscotch_epoch 3
# HELP hopscotch_lookups_total Lookups.
# TYPE hopscotch_lookups_total counter
hopscotch_lookups_total{result="busy"} 0
hopscotch_lookups_total{result="ok"} 16
# HELP hopscotch_healthy 1 if the health check passes.
# TYPE hopscotch_healthy gauge
hopscotch_healthy{check="disk"} 1
`
	if _, got := get(r, "/metrics"); got != want {
		t.Errorf("got:\n%s", got)
	}
}

func TestAHistogramShowsNoSingleObservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := New()
		h := r.Histogram("wait_seconds", "Waits.", "kind", "store")
		observe := func(times int, d time.Duration) string {
			for range times {
				h.ObserveSince(time.Now().Add(-d))
			}
			_, page := get(r, "/metrics")
			return page
		}
		if empty := observe(0, 0); observe(Bin-1, time.Second) != empty {
			t.Error("it changed before a whole bin")
		}
		full := observe(1, time.Minute)
		for _, want := range []string{
			"# TYPE hopscotch_wait_seconds histogram",
			`hopscotch_wait_seconds_bucket{kind="store",le="0.5"} 0`,
			`hopscotch_wait_seconds_bucket{kind="store",le="1"} 7`,
			`hopscotch_wait_seconds_bucket{kind="store",le="30"} 7`,
			`hopscotch_wait_seconds_bucket{kind="store",le="+Inf"} 8`,
			`hopscotch_wait_seconds_sum{kind="store"} 67.000`,
			`hopscotch_wait_seconds_count{kind="store"} 8`,
		} {
			if !strings.Contains(full, want+"\n") {
				t.Errorf("no %s in:\n%s", want, full)
			}
		}
		if observe(1, time.Second) != full {
			t.Error("it changed after one more")
		}
	})
}

func TestHealth(t *testing.T) {
	r := New()
	if code, _ := get(r, "/healthz"); code != http.StatusServiceUnavailable {
		t.Errorf("before any check: %d", code)
	}
	r.Check("portal", func() error { return errors.New("cannot reach 192.0.2.1:443") })
	if code, body := get(r, "/healthz"); code != http.StatusServiceUnavailable || body != "portal: cannot reach [scrubbed]\n" {
		t.Errorf("failing: %d %q", code, body)
	}
	r.Check("portal", func() error { return nil })
	if code, _ := get(r, "/healthz"); code != http.StatusOK {
		t.Errorf("passing: %d", code)
	}
}

func TestNilRegistry(t *testing.T) {
	var r *Registry
	r.Counter("a_total", "").Inc()
	r.GaugeFunc("b", "", nil)
	r.Check("c", nil)
}

func TestScrub(t *testing.T) {
	for in, want := range map[string]string{
		"read tcp 192.0.2.1:1->198.51.100.7:443: reset": "read tcp [scrubbed]->[scrubbed]: reset",
		"dial tcp [2001:db8::1]:443: refused":           "dial tcp [scrubbed]: refused",
		"from [fe80::1%eth0]:80":                        "from [scrubbed]",
		"peer 2001:db8:1:2:3:4:5:6: gone":               "peer [scrubbed] gone",
		"at 12:30:45, v1.2.3, [1:2]":                    "at 12:30:45, v1.2.3, [1:2]",
	} {
		if got := Scrub(in); got != want {
			t.Errorf("Scrub(%q) = %q", in, got)
		}
	}
}

func FuzzScrub(f *testing.F) {
	f.Add("dial ", []byte{192, 0, 2, 1}, ": refused")
	f.Add("addr:", netip.MustParseAddr("2001:db8::1").AsSlice(), "")
	f.Fuzz(func(t *testing.T, before string, raw []byte, after string) {
		if ip, ok := netip.AddrFromSlice(raw); ok && strings.Contains(Scrub(before+ip.String()+after), ip.String()) {
			t.Errorf("%v survives", ip)
		}
	})
}

func TestScrubbingReachesEveryValue(t *testing.T) {
	var out bytes.Buffer
	ip := netip.MustParseAddr("192.0.2.1")
	log := slog.New(slog.NewJSONHandler(&out, &slog.HandlerOptions{ReplaceAttr: ScrubAttr})).With("with", ip)
	log.Info("from 192.0.2.1", "err", &net.AddrError{Addr: ip.String()}, slog.Group("g", "list", []netip.Addr{ip}),
		"region", "abcdef", "listen", Public("203.0.113.1:80"))
	if got := out.String(); strings.Contains(got, "192.0") || strings.Contains(got, "abcdef") || !strings.Contains(got, "203.0.113.1:80") {
		t.Error(got)
	}
}
