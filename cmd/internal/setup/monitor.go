package setup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/deploy"
)

var monitorCommand = cli.Command{
	Name:    "monitor",
	Arg:     "INVENTORY DIR",
	Summary: "write what Prometheus and Grafana need to watch an inventory's servers",
	Help: `Writes hopscotch.yml, hopscotch-alerts.yml and hopscotch-dashboard.json into DIR. Run it on a
machine that the inventory lists under "monitors", and again when servers change.

  hopscotchd monitor inventory.toml /etc/prometheus`,
	Setup: func(fs *cli.Flags) cli.Action {
		return func(context.Context) error {
			inv, err := readInventory(fs.Arg(0))
			if err != nil {
				return err
			}
			if inv.Monitors == nil {
				return cli.Usagef(`no server lets itself be watched: put monitors = ["IP"] at the top of the inventory, with this machine's address, and have each run "join" again and restart`)
			}
			// A wave is over in seconds. JSON's strings are YAML's too.
			config := "global: {scrape_interval: 5s, evaluation_interval: 5s}\nrule_files: [hopscotch-alerts.yml]\nscrape_configs:\n- job_name: hopscotch\n  static_configs:\n"
			for _, s := range inv.Servers {
				target, _ := json.Marshal(s.Monitored())
				config += fmt.Sprintf("  - {targets: [%s], labels: {instance: %q}}\n", target, s.Name)
			}
			dir := fs.Arg(1)
			for name, text := range map[string][]byte{"hopscotch.yml": []byte(config), "hopscotch-alerts.yml": deploy.Alerts, "hopscotch-dashboard.json": deploy.Dashboard} {
				if err := install(filepath.Join(dir, name), text); err != nil {
					return err
				}
			}
			fmt.Printf("Start Prometheus with --config.file=%s, and import %s into Grafana.\n", filepath.Join(dir, "hopscotch.yml"), filepath.Join(dir, "hopscotch-dashboard.json"))
			return nil
		}
	},
}

// configureMonitor opens the role's metrics to the inventory's monitors. If it lists none, it closes what an earlier "join" opened.
func (m *machine) configureMonitor(conf *cli.Config) {
	listen := netip.AddrPortFrom(m.local, m.Monitored().Port()).String()
	if m.inventory.Monitors != nil {
		conf.Set("monitor", m.monitors())
		conf.Set("monitor-listen", listen)
	} else if conf.Get("monitor-listen") == listen {
		conf.Unset("monitor")
		conf.Unset("monitor-listen")
	}
}

// checkEgress refuses a portal whose users would come from a monitor's address.
func (m *machine) checkEgress(conf *cli.Config) error {
	if slices.ContainsFunc(addressesIn(conf, "egress"), func(ip netip.Addr) bool { return slices.Contains(m.inventory.Monitors, ip) }) {
		return cli.Usagef("the inventory lists the egress among its monitors, so every user could read the servers' metrics: run Prometheus at another address")
	}
	return nil
}

func (m *machine) monitors() string {
	var all []string
	for _, ip := range m.inventory.Monitors {
		all = append(all, ip.String())
	}
	return strings.Join(all, ",")
}
