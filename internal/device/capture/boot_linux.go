package capture

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"example.com/hopscotch/internal/host"
)

// The kernel forgets a capture when the machine restarts. So from Start until Release, systemd has a unit that shuts the
// machine again before its network comes up. That runs a copy of the program, since the first may be on a disk that is not
// yet mounted, or where a user other than root can replace it.
const (
	bootProgram = "/usr/local/sbin/hopscotch-offline"
	bootList    = "/etc/systemd/system/hopscotch-offline.networks"
	bootUnit    = "/etc/systemd/system/hopscotch-offline.service"
	bootLink    = "/etc/systemd/system/sysinit.target.wants/hopscotch-offline.service"

	unitText = `# "sudo hopscotch tun-off" removes this.
[Unit]
Description=Stay offline until "hopscotch connect --tun" or "hopscotch tun-off"
DefaultDependencies=no
RequiresMountsFor=` + bootProgram + `
After=nftables.service
Wants=network-pre.target
Before=network-pre.target

[Service]
StandardOutput=journal+console
ExecStartPre=-` + bootProgram + ` tun-hold
ExecStart=` + bootProgram + ` tun-hold --follow
`
)

// systemdBoots reports whether systemd starts this network. A namespace of its own does not outlive a restart.
func systemdBoots() bool {
	own, _ := os.Readlink("/proc/self/ns/net")
	first, _ := os.Readlink("/proc/1/ns/net")
	_, err := os.Stat("/run/systemd/system")
	return err == nil && own == first
}

// CanOutlastRestart says why [OutlastRestart] would fail, if that is known without trying.
func CanOutlastRestart() error {
	if !systemdBoots() {
		return errors.New("systemd does not start its network")
	}
	return nil
}

// OutlastRestart has the machine start offline, but for the listed networks, until [Release]. That is durable when it returns.
func OutlastRestart(listed []netip.Prefix) error {
	if err := CanOutlastRestart(); err != nil {
		return err
	}
	program, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	var list []byte
	for _, network := range listed {
		list = append(network.AppendTo(list), '\n')
	}
	if err := errors.Join(install(bootProgram, program, 0o755), install(bootList, list, 0o600), install(bootUnit, []byte(unitText), 0o644)); err != nil {
		return err
	}
	os.Mkdir(filepath.Dir(bootLink), 0o755) // If it is still missing, the next step says so.
	if err := os.Symlink(bootUnit, bootLink); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return errors.Join(flush(filepath.Dir(bootLink)), flush(filepath.Dir(bootUnit)))
}

// OutlastKill starts the unit of [OutlastRestart] now, so that an interface which comes after a kill is sealed too.
func OutlastKill() error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return exec.CommandContext(ctx, "systemctl", "start", filepath.Base(bootUnit)).Run()
}

func install(path string, data []byte, mode os.FileMode) error {
	draft := path + "~"
	defer os.Remove(draft)
	if err := errors.Join(os.WriteFile(draft, data, mode), flush(draft)); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, path), flush(filepath.Dir(path)))
}

func flush(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func removeFromBoot() (err error) {
	for _, path := range []string{bootLink, bootUnit, bootList, bootProgram} {
		if _, absent := os.Lstat(path); absent == nil && systemdBoots() {
			err = errors.Join(err, os.Remove(path), flush(filepath.Dir(path)))
		}
	}
	return err
}

// Hold leaves the machine as a process does that is killed after [Start]. If one part fails, it still does the others.
func Hold(listed []netip.Prefix) error {
	if Running() {
		return errRunning
	}
	p := newPlan(listed)
	return explain("keep the machine offline", errors.Join(p.readRoutes(), p.raiseFirewall(), seal(p.lines), addDeadEnd(), p.replaceRules()))
}

// ListedAtBoot returns the networks that [OutlastRestart] was given.
func ListedAtBoot() (listed []netip.Prefix) {
	text, _ := os.ReadFile(bootList) // Without it, less is let out.
	for word := range strings.FieldsSeq(string(text)) {
		if network, err := netip.ParsePrefix(word); err == nil {
			listed = append(listed, network)
		}
	}
	return listed
}

// Follow seals the lines that come after [Hold], until [Release] or the end of ctx. A failure is tried again.
func Follow(ctx context.Context) {
	for !released() {
		if lines, err := findLines(); err == nil && !Running() {
			// Release removes the seals last. So either it will find these, or it has been seen to begin.
			if seal(lines); released() {
				removeSeals()
			}
		}
		if !host.Sleep(ctx, time.Second) {
			return
		}
	}
}

// released reports whether the firewall, the routes and the rules are all known to have gone.
func released() bool {
	routes, routesErr := ownRoutes()
	rules, rulesErr := ownRules()
	return routesErr == nil && rulesErr == nil && len(routes)+len(rules) == 0 && !firewallStands()
}
