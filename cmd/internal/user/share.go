package user

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/relay"
)

// privateKeyFile holds the secret behind a private relay's link. A relay that has one is private.
func privateKeyFile(dir string) string { return filepath.Join(dir, "private-link-key") }

var shareCommand = cli.Command{
	Name:    "share",
	Summary: "print the link of your private relay, or revoke it",
	Help: `Prints the link of a relay that was started with --private, and on a terminal its
QR code. Whoever has it can use the relay, and learns your address wherever you move.

--revoke cuts off all who have the old link, and prints a new one. They still know your
present address. Behind a web site, restart the relay and use the new lines that it prints.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, show := fs.Dir("relay"), linkPrinter(fs)
		revoke := fs.Bool("revoke", false, "replace the link with a new one")
		return func(context.Context) error {
			secret, err := cli.ReadKey(privateKeyFile(*dir))
			if errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf(`there is no private relay in %s: start one with "hopscotch relay --private LINK"`, *dir)
			}
			if *revoke {
				secret = record.NewSeed()
				err = host.WriteFile(privateKeyFile(*dir), fmt.Appendf(nil, "%x\n", secret[:]), 0o600)
			}
			if err != nil {
				return err
			}
			link, err := relay.PrivateLink(*dir, secret)
			if err != nil {
				return err
			}
			return show(link.String())
		}
	},
}
