package user

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"example.com/hopscotch/cmd/internal/cli"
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

--revoke cuts off all who have the old link, but they still know your present address.
It prints a new link, which works once the relay has solved another puzzle.
Behind a web site, restart the relay and use the new lines that it prints.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, show := fs.Dir("relay"), linkPrinter(fs)
		revoke := fs.Bool("revoke", false, "replace the link with a new one")
		return func(context.Context) error {
			secret, err := cli.ReadKey(privateKeyFile(*dir))
			if errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf(`there is no private relay in %s: start one with "hopscotch relay --private LINK"`, *dir)
			}
			if err == nil && *revoke {
				secret = record.NewSeed()
				err = overwriteKey(privateKeyFile(*dir), secret)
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

// overwriteKey writes in place, so that the file keeps its owner. If root made a new one, a relay
// that runs as another user could not read it, and would go on serving the old link.
func overwriteKey(path string, key record.Seed) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%x\n", key[:])
	return errors.Join(err, file.Sync(), file.Close())
}
