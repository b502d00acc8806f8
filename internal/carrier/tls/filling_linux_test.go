package tls

import (
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/tls/site/sitetest"
	"example.com/hopscotch/internal/host/hosttest"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/tier"
)

func TestAScannerWhoFillsTheBoundsFaresAsAtTheRealProgram(t *testing.T) {
	tier.Timed(t)
	r := startRelay(t, hosttest.Loopback()+":18443")
	original := startOriginal(t, r)
	for _, name := range []string{"", "a.test"} {
		compareFillings(t, r, original, name, cheap)
	}
}

func TestAWatcherWhoFillsTheBoundsFaresAsAtTheRealProgram(t *testing.T) {
	tier.Timed(t)
	r := startRelay(t, hosttest.Loopback()+":18443")
	compareFillings(t, r, startOriginal(t, r), r.name, cheap)
}

func TestSoDoesOneWhoMakesBothHoldAHundredMegabytes(t *testing.T) {
	tier.Timed(t)
	knownbug.Open(t, 440, "hung up")
	r := startRelay(t, hosttest.Loopback()+":18443")
	compareFillings(t, r, startOriginal(t, r), r.name, fillings{
		"refusals that cannot be sent": {40, sitetest.Filling{Pages: 250, Request: sitetest.Request("upgrade", "a"), Stalled: true}},
	})
}

type fillings map[string]struct {
	conns int
	sitetest.Filling
}

var cheap = fillings{
	"many pages":         {24, sitetest.Filling{Pages: 250, Request: sitetest.Request()}},
	"announced trailers": {1, sitetest.Trailers},
	"many handshakes":    {600, sitetest.Filling{Pages: 1, Request: sitetest.Request()}},
	"unpacked cookies":   {2, sitetest.Filling{Pages: 100, Request: sitetest.Request(append(slices.Repeat([]string{"cookie", strings.Repeat("a", 500)}, 200), "upgrade", "a")...), Stalled: true}},
}

func compareFillings(t *testing.T, r *relay, original, name string, probes fillings) {
	for probe, p := range probes {
		fill := func(addr string) (outcomes []sitetest.Outline) {
			var open []func() sitetest.Outline
			for range p.conns {
				conn := must(net.Dial("tcp", addr))
				defer conn.Close()
				conn.SetDeadline(time.Now().Add(2 * time.Minute))
				open = append(open, p.Begin(conn, name))
			}
			for _, outcome := range open {
				outcomes = append(outcomes, outcome())
			}
			return outcomes
		}
		theirs := fill(original)
		for i, ours := range fill(r.Addr().String()) {
			if !ours.Like(theirs[i]) {
				t.Errorf("%s, asking for %q: the relay gives %+v, and Caddy %+v", probe, name, ours, theirs[i])
				break
			}
		}
	}
}
