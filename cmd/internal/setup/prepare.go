package setup

import (
	"context"
	"fmt"
	"os"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
)

var prepareCommand = cli.Command{
	Name:    "prepare",
	Arg:     "INVENTORY NAME",
	Summary: "make this server's key, for a new network's inventory",
	Help: `Makes the secret key of the server that the inventory calls NAME, and prints two public lines
to add to the end of the inventory. The key never leaves this machine. A node needs none.
It may be repeated: it keeps the key, and prints nothing once the inventory has the lines.

  hopscotchd prepare inventory.toml c1`,
	Setup: func(fs *cli.Flags) cli.Action {
		return machineAction(fs, func(ctx context.Context, m *machine) error {
			if m.Role == "node" || m.inventory.Link != nil {
				fmt.Fprintln(os.Stderr, `Neither a node, nor a server of a running network, needs preparing: go on to "hopscotchd join".`)
				return nil
			}
			if err := m.inventory.Check(time.Now()); err != nil {
				return err
			}
			own, err := m.describe(ctx)
			switch {
			case err != nil:
			case m.Descriptor == nil:
				_, err = fmt.Print(m.KeyLines(own))
			case !m.Descriptor.Same(own):
				err = fmt.Errorf("the inventory has another key for %s, or one for other addresses: delete [key.%[1]s], and run this again", m.Name)
			default:
				fmt.Fprintln(os.Stderr, "The inventory has this key already.")
			}
			return err
		})
	},
}
