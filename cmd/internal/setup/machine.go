// Package setup has the commands that set a machine up from an inventory. Run as root, they write
// only the configuration themselves. Keys are made by "keygen", which they run as the service's user.
//
// It trusts the machine. Of the inventory it uses only what that package has checked.
package setup

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/server/founding/inventory"
)

// Commands are in the order of their use.
var Commands = []cli.Command{prepareCommand, checkCommand, joinCommand, linksCommand, monitorCommand}

func readInventory(path string) (*inventory.Inventory, error) {
	inv, err := cli.ParseFile(path, inventory.Parse, "begin with a copy of deploy/inventory.toml")
	if err == nil && inv.Link != nil { // Otherwise founding the network checks them.
		err = inv.CheckSafeguards()
	}
	return inv, err
}

// A machine is this one, in its role as one of an inventory's servers.
type machine struct {
	*inventory.Server
	inventory   *inventory.Inventory
	root        string
	newOperator bool
	local       netip.Addr // to which its public address leads
}

// machineAction declares the flags of a command whose arguments are an inventory and a server's name.
func machineAction(fs *cli.Flags, run func(context.Context, *machine) error) cli.Action {
	m := new(machine)
	fs.StringVar(&m.root, "root", "/", "put etc and var under this `DIR`, and start nothing")
	// Off, since a forgotten copy would otherwise make a portal with no siblings and no volunteers. Gain not measured; journal 1080.
	fs.BoolVar(&m.newOperator, "new-operator", false, "portal: make an operator's key, since this is your first portal in a running network")
	return func(ctx context.Context) (err error) {
		if m.root, err = filepath.Abs(m.root); err != nil {
			return err
		}
		if m.inventory, err = readInventory(fs.Arg(0)); err != nil {
			return err
		}
		if m.Server, err = m.inventory.Server(fs.Arg(1)); err != nil {
			return err
		}
		if m.local, err = cli.LocalAddress(m.Address.Addr()); err != nil {
			return fmt.Errorf("is this %s? %w", m.Name, err)
		}
		return run(ctx, m)
	}
}

func (m *machine) etc(name string) string   { return filepath.Join(m.root, "etc/hopscotch", name) }
func (m *machine) state(name string) string { return filepath.Join(m.root, "var/lib/hopscotch", name) }

// hopscotchd runs a command on the role's directory, as the owner of the one above, and returns what it prints.
func (m *machine) hopscotchd(ctx context.Context, args ...string) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, append(args, "--dir", m.state(m.Role), "--config", "")...)
	cmd.Stderr = os.Stderr
	if err := cli.RunAsOwner(cmd, m.state("")); err != nil {
		return nil, err
	}
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s failed; mend that, and run this again: %w", args[0], err)
	}
	return out, nil
}

// describe makes the server's keys unless it has them, and returns its descriptor.
func (m *machine) describe(ctx context.Context) (founding.Descriptor, error) {
	args := []string{"keygen", m.Role}
	give := func(flag, value string) {
		if value != "" {
			args = append(args, "--"+flag+"="+value)
		}
	}
	err := host.MakeDir(m.state(""))
	switch m.Role {
	case "council":
		give("addr", m.Address.String())
		give("consensus-addr", m.Ports()[1].String())
	case "portal":
		give("operator-key", m.state(operatorKey))
		err = errors.Join(err, m.adoptOperatorKey())
	case "lifeline":
		give("portal-addr", m.Address.String())
		fallthrough
	case "gateway":
		give("url", m.URL)
		first := m.Ways()[0]
		if first.URL != m.URL { // It has taken the place of the URL's own domain.
			first.Front = ""
		}
		give("front", first.Front)
		give("addr", first.Addr)
		give("zone", m.Zone)
		give("pin", fmt.Sprint(m.Fronts == nil))
	}
	if err != nil {
		return founding.Descriptor{}, err
	}
	out, err := m.hopscotchd(ctx, args...)
	if err != nil {
		return founding.Descriptor{}, err
	}
	return founding.ParseDescriptor(out)
}

const operatorKey = "operator.key"

// adoptOperatorKey gives the service a key that root has copied here. If there is none, it fails unless this portal is to make one.
func (m *machine) adoptOperatorKey() error {
	err := cli.Adopt(m.state(operatorKey))
	switch first := m.inventory.Portals(m.Party)[0]; {
	case !errors.Is(err, os.ErrNotExist):
		return err
	case m.newOperator, m.inventory.Link == nil && first == m.Server:
		return nil
	case m.inventory.Link == nil:
		return fmt.Errorf("your portals share one key: prepare %s first, and copy its %s to this machine", first.Name, m.state(operatorKey))
	}
	return fmt.Errorf("your portals share one key: copy %s from another to this machine, or if this is your first, give --new-operator", m.state(operatorKey))
}
