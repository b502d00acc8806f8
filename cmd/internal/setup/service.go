package setup

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
)

// settling is how long a service with a mistake in its flags, or a port that is taken, needs to fail. It is under the unit's RestartSec.
const settling = 1500 * time.Millisecond

// start has systemd run the role, unless it runs already. Without systemd it says how to.
func (m *machine) start(ctx context.Context, conf *cli.Config) error {
	if cli.DirInUse(m.state(m.Role)) && conf.Changed() {
		fmt.Printf("It is running with other flags. For the new ones, restart hopscotch@%s.\n", m.Role)
	}
	if _, err := os.Stat("/run/systemd/system"); err != nil || m.root != "/" {
		if m.Fronts != nil {
			fmt.Println("Have nginx load", m.siteFile())
			if m.nginxMustRestart() {
				fmt.Println("Restart nginx for that: after a reload it would keep port 443 of every address.")
			}
		}
		fmt.Printf("Nothing was started. Run this as the owner of %s:\n\n    hopscotchd %s --dir %s --config %s\n\n", m.state(""), m.Role, m.state(m.Role), m.configFile())
		return nil
	}
	unit := "hopscotch@" + m.Role
	if err := systemctl(ctx, unit, "enable", "--now"); err != nil {
		return err
	}
	host.Sleep(ctx, settling)
	if err := systemctl(ctx, unit, "is-active", "--quiet"); err != nil {
		return err
	}
	if m.Fronts != nil {
		verb := "reload-or-restart"
		if m.nginxMustRestart() {
			verb = "restart"
		}
		if err := systemctl(ctx, "nginx", verb); err != nil {
			return err
		}
	}
	fmt.Printf("It runs. To see what it waits for: curl http://%s/healthz\n", conf.Get("metrics"))
	return nil
}

func systemctl(ctx context.Context, unit string, args ...string) error {
	cmd := exec.CommandContext(ctx, "systemctl", append(args, unit)...)
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf(`%s does not run (%w): see "journalctl -u %[1]s", mend that, and run this again`, unit, err)
	}
	return nil
}
