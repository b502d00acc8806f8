package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func promtool(t *testing.T, input string, args ...string) {
	t.Helper()
	need(t, "promtool")
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = strings.NewReader(input)
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestEachAlertFires(t *testing.T) {
	tests := read(t, "../deploy/alerts_test.yml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(read(t, "../deploy/alerts.yml"), -1) {
		if !regexp.MustCompile(`alertname: ` + string(alert[1]) + `\s+exp_alerts:\s+- `).Match(tests) {
			t.Errorf("%s fires in no test", alert[1])
		}
	}
	promtool(t, "", "test", "rules", "../deploy/alerts_test.yml")
}

func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(read(t, "../deploy/dashboard.json"), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "5m"))
		}
	}
	return queries
}

func TestTheDashboardsQueriesParse(t *testing.T) {
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		rules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	check(t, os.WriteFile(file, []byte(rules), 0o600))
	promtool(t, "", "check", "rules", file)
}

// An alert on a metric that has been renamed would pass its own test, and never fire.
func TestAlertsAndDashboardUseMetricsThatExist(t *testing.T) {
	s := startStandalone(t)
	// Histograms change in steps of eight.
	s.reconfigure("allow 127.0.0.1/32")
	for range 8 {
		s.browse(s.client)
		s.registration()
		s.remembers(s.wallet().Identity)
	}
	var published string
	for _, m := range s.members {
		page, err := get("", "http://"+m.Addrs["metrics"]+"/metrics")
		check(t, err)
		promtool(t, page, "check", "metrics")
		published += page
	}
	used := strings.Join(dashboardQueries(t), "\n") + string(read(t, "../deploy/alerts.yml"))
	for _, name := range regexp.MustCompile(`\b(hopscotch|process)_\w+`).FindAllString(used, -1) {
		if !regexp.MustCompile(`\n` + name + `[{ ]`).MatchString(published) {
			t.Errorf("no role publishes %s", name)
		}
	}
	for _, name := range []string{
		"hopscotch_gateway_request_seconds_count", `hopscotch_council_request_seconds_count{kind="home"}`,
		`hopscotch_node_request_seconds_count{kind="lookup"}`, "hopscotch_portal_connect_seconds_count",
		"process_resident_memory_bytes", "process_open_fds", "process_max_fds",
	} {
		if !regexp.MustCompile(`\n` + regexp.QuoteMeta(name) + ` [1-9]`).MatchString(published) {
			t.Errorf("%s is zero", name)
		}
	}
}
