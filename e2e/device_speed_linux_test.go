package e2e

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// It prints the figures in docs/performance.md.
func TestTimeTheTUNAgainstSOCKS(t *testing.T) {
	if os.Getenv("TIME_TUN") == "" {
		t.Skip("a measurement: set TIME_TUN")
	}
	c, link := newWatchedCountry(t)
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	r.capture(link)
	r.browses()
	upload := c.write("upload", strings.Repeat("x", 200e6))
	for _, job := range [][]string{
		{"http://four.test/bytes?n=1000&[1-200]"}, {"http://" + site4 + "/bytes?n=1000&[1-200]"}, {"http://four.test/bytes?n=100000&[1-100]"},
		{"http://four.test/bytes?n=200000000"}, {"http://four.test/discard", "--upload-file", upload},
	} {
		for range 3 {
			for _, proxy := range []string{"", "socks5h://" + r.socks} {
				var times []float64
				for line := range strings.Lines(r.curl(append(job, "--proxy", proxy, "--header", "Connection: close", "--output", "/dev/null", "--write-out", `%{time_total}\n`)...)) {
					seconds, err := strconv.ParseFloat(strings.TrimSpace(line), 64)
					check(t, err)
					times = append(times, 1000*seconds)
				}
				slices.Sort(times)
				t.Logf("%-45s %-7.7s median %.2f ms, worst %.2f", job[0], proxy, times[len(times)/2], slices.Max(times))
			}
		}
	}
}
