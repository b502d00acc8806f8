package demo

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.com/hopscotch/internal/host"
)

// The demo's own files. The plan is written last, so a founding that was
// interrupted begins again.
func (d *demo) planFile() string    { return filepath.Join(d.Dir, "demo.json") }
func (d *demo) networkFile() string { return filepath.Join(d.Dir, "network.json") }
func (d *demo) operatorKey() string { return filepath.Join(d.Dir, "operator.key") }

func (d *demo) foundOrResume(ctx context.Context) error {
	saved, err := os.ReadFile(d.planFile())
	if errors.Is(err, fs.ErrNotExist) {
		return d.found(ctx)
	}
	d.plan = new(plan)
	if err == nil {
		err = json.Unmarshal(saved, d.plan)
	}
	if err != nil || !d.plan.Base.Addr().Is4() || !d.plan.Base.Addr().IsLoopback() {
		return fmt.Errorf("cannot read %s: choose another --dir", d.planFile())
	}
	if d.Epoch != 0 && d.Epoch != d.plan.Epoch {
		return fmt.Errorf("the network in %s has an epoch of %v, which cannot change: leave out --epoch, or choose another --dir", d.Dir, d.plan.Epoch)
	}
	if err := d.plan.checkFree(); err != nil {
		return fmt.Errorf("an address of the network in %s is taken; stop what is using it, or choose another --dir: %w", d.Dir, err)
	}
	d.say("resuming the network in %s", d.Dir)
	return nil
}

// found has each listed party make its key and card, and founds the network.
func (d *demo) found(ctx context.Context) (err error) {
	d.say("founding a network in %s", d.Dir)
	if d.plan, err = newPlan(cmp.Or(d.Epoch, DefaultEpoch)); err != nil {
		return err
	}
	found := []string{
		"found", "--epoch", d.plan.Epoch.String(), "--min-nodes", strconv.Itoa(nodeCount), "--node-probation", "0",
		"--puzzle-kib", "64", "--client-effort", "8", "--node-effort", "8",
	}
	if d.plan.sharesOneIP() {
		found = append(found, "--shared-hosts", "--nodes-per-prefix", strconv.Itoa(nodeCount))
	}
	for _, m := range d.plan.members(d.Dir) {
		flags, listed := map[string][]string{
			"council": {"--addr", m.Addrs["listen"], "--consensus-addr", m.Addrs["consensus"]},
			"gateway": {"--url", "https://" + m.Addrs["listen"] + "/", "--pin"},
			"portal":  {"--operator-key", d.operatorKey()},
		}[m.Role]
		if !listed {
			continue
		}
		card := filepath.Join(m.Dir, "card.json")
		if err := d.save(ctx, card, append([]string{"keygen", m.Role, "--dir", m.Dir}, flags...)); err != nil {
			return err
		}
		found = append(found, card)
	}
	if err := d.save(ctx, d.networkFile(), found); err != nil {
		return err
	}
	return host.WriteJSON(d.planFile(), d.plan, 0o644)
}

// cast returns the members with their command lines.
func (d *demo) cast(ctx context.Context) ([]*Member, error) {
	members := d.plan.members(d.Dir)
	var desks []string
	for _, m := range members {
		if m.Role == "portal" {
			desks = append(desks, m.Addrs["desk"])
		}
	}
	link, err := d.output(ctx, "link", "--network", d.networkFile(), "--operator-key", d.operatorKey(), "--desk", strings.Join(desks, ","))
	if err != nil {
		return nil, err
	}
	for i, m := range members {
		m.Args = []string{m.Role, "--network", d.networkFile()}
		switch m.Role {
		case "relay":
			carrier := []string{"tcp", "udp"}[i%2]
			m.Args = []string{"relay", string(bytes.TrimSpace(link)), "--carrier", carrier}
		case "client":
			if !strings.HasSuffix(d.Socks, ":0") {
				m.Addrs["socks"] = d.Socks
			}
			m.Args = []string{"connect", "--network", d.networkFile(), "--socks", m.Addrs["socks"]}
		case "portal":
			m.Args = append(m.Args, "--operator-key", d.operatorKey(), "--allow", "127.0.0.0/8,::1/128",
				"--desk", m.Addrs["desk"], "--ingress", m.Addrs["ingress"], "--egress", ipOf(m.Addrs["egress"]))
		}
		if listen, ok := m.Addrs["listen"]; ok {
			m.Args = append(m.Args, "--listen", listen)
		}
		m.Args = append(m.Args, "--dir", m.Dir, "--bind", ipOf(m.Addrs["metrics"]), "--metrics", m.Addrs["metrics"])
	}
	return members, nil
}

// save runs a command, and writes what it prints to a file.
func (d *demo) save(ctx context.Context, path string, args []string) error {
	out, err := d.output(ctx, args...)
	if err != nil {
		return err
	}
	return host.WriteFile(path, out, 0o644)
}
