package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// monitor follows the guide, with Prometheus on the border's machine, which the inventory lists.
// The function that it returns checks that the dashboard has shown somebody's wait.
func (c *country) monitor(inventory string, servers int) (watched func()) {
	need(c.t, "prometheus")
	dir := filepath.Join(c.dir, "monitor")
	c.tool("monitor", inventory, dir)
	c.daemon(c.border, "prometheus", "prometheus", "--config.file="+filepath.Join(dir, "hopscotch.yml"), "--storage.tsdb.path="+filepath.Join(dir, "data"), "--web.listen-address=127.0.0.1:9090")
	shows := func(query string) {
		c.t.Helper()
		eventually(c.t, query, func() error {
			said := c.shell(c.border, fmt.Sprintf("curl -s --noproxy '*' --data-urlencode query@%s http://127.0.0.1:9090/api/v1/query || true", c.write("query", query)))
			var answer struct{ Data struct{ Result []any } }
			if json.Unmarshal(said, &answer) != nil || len(answer.Data.Result) == 0 {
				return fmt.Errorf("the answer is %s", said)
			}
			return nil
		})
	}
	shows(fmt.Sprintf(`sum(up{job="hopscotch"}) == %d`, servers))
	if said := c.shell(c.inside, "curl -s -m 10 --noproxy '*' http://"+countryServers+":9720/metrics || echo exit $?"); !slices.Contains([]string{"exit 52\n", "exit 56\n"}, string(said)) {
		c.t.Errorf("a stranger should be cut off unanswered, and got: %.200s", said)
	}
	return func() {
		shows(`max_over_time(hopscotch_council_people_waiting{over="0s"}[10m]) > 0`)
		for _, query := range dashboardQueries(c.t) {
			if strings.Contains(query, "people") || strings.Contains(query, "role") || strings.Contains(query, "reserve") {
				shows(query)
			}
		}
	}
}
