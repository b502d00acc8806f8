package testbed_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/testbed"
	"example.com/hopscotch/internal/testbed/tier"
)

// The shipped rule is given what a member published before and after everyone lost their relay.
func TestTheAlertTellsABlockingWaveFromDeadRelays(t *testing.T) {
	tier.Slow(t)
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	for name, blocked := range map[string]bool{"blocked": true, "dead": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var before, after map[string]float64
			testbed.Run(t, testbed.Plan{People: 72, Relays: 48, Carrier: kinds.TCP}, func(w *testbed.World) {
				var used testbed.Servers
				for _, p := range w.People {
					used = append(used.But(p.Relay()), p.Relay())
				}
				if before = w.Members[0].Figures(); blocked {
					w.Block(w.Relays...)
				} else {
					used.Kill()
				}
				time.Sleep(15 * time.Second)
				after = w.Members[0].Figures()
				portal := w.FirstPortal(used[0]).Figures()
				if portal[`hopscotch_portal_connections_total{carrier="tcp"}`] == 0 || portal[`hopscotch_portal_connections_total{carrier="tls"}`] != 0 ||
					after[`hopscotch_council_carrier_relays{carrier="tcp",state="serving"}`] == 0 && blocked {
					t.Errorf("the figures by carrier are wrong: %v and %v", portal, after)
				}
			})
			rules, _ := filepath.Abs("../../deploy/alerts.yml")
			test := fmt.Sprintf("rule_files: [%q]\ntests:\n- interval: 1m\n  input_series:\n", rules)
			for series, value := range after {
				if strings.HasPrefix(series, "hopscotch_council_") {
					test += fmt.Sprintf("  - {series: %q, values: %.0fx15 %.0fx5}\n", series, before[series], value)
				}
			}
			test += "  promql_expr_test:\n  - {eval_time: 17m, expr: 'count(ALERTS{alertname=\"BlockingWave\"})'"
			if blocked {
				test += ", exp_samples: [{value: 1}]"
			}
			file := filepath.Join(t.TempDir(), "test.yml")
			os.WriteFile(file, []byte(test+"}\n"), 0o600)
			if out, err := exec.Command("promtool", "test", "rules", file).CombinedOutput(); err != nil {
				t.Errorf("%v: %s", err, out)
			}
		})
	}
}
