package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

var amendCommand = cli.Command{
	Name:    "amend",
	Summary: "draft a change to a running network",
	Help: `Prints an amendment that adds or removes council members, gateways or portals, or
changes the puzzle's price. To replace a party, add the new and remove the old
together. Anyone may draft one; it takes effect once enough of the council have
run "hopscotchd approve". Identities survive it.

  hopscotchd fetch LINK > network.json
  hopscotchd amend --network network.json --add new.descriptor --remove FINGERPRINT > amendment.json`,
	Setup: func(fs *cli.Flags) cli.Action {
		var add []founding.Descriptor
		var remove []string
		listFlag(fs, &add, "add", "list the party whose descriptor is in `FILE`", readDescriptor)
		listFlag(fs, &remove, "remove", "unlist the party with this `FINGERPRINT`", anyText)
		var clientEffort, nodeEffort, minRevision uint32
		countFlag(fs, &clientEffort, "client-effort", "make each of the 16 searches in a client's puzzle take `N` hashes")
		countFlag(fs, &nodeEffort, "node-effort", "make each of the 16 searches in a node's puzzle take `N` hashes")
		countFlag(fs, &minRevision, "min-revision", "tell clients and relays of a protocol revision below `N` that they are too old")
		return networkAction(fs, func(_ context.Context, n *record.Network) error {
			params := n.Params()
			params.ClientEffort = cmp.Or(clientEffort, params.ClientEffort)
			params.NodeEffort = cmp.Or(nodeEffort, params.NodeEffort)
			params.MinRevision = cmp.Or(minRevision, params.MinRevision)
			next, err := founding.Amend(n, params, add, remove)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, describeAmendment(n, next))
			return printJSON(next)
		})
	},
}

var approveCommand = cli.Command{
	Name:    "approve",
	Arg:     "AMENDMENT",
	Summary: "have your council member vote for an amendment",
	Help: `Says what an amendment changes and, with --yes, has the council member that runs in
--dir vote for it. "hopscotchd fetch" shows when it has passed.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir := fs.Dir("council")
		yes := fs.Bool("yes", false, "vote for it, rather than only show it")
		return networkAction(fs, func(_ context.Context, n *record.Network) error {
			next, err := cli.ParseFile(fs.Arg(0), founding.ParseAmendment, `draft an amendment with "hopscotchd amend"`)
			if err != nil {
				return err
			}
			if err := n.Follows(next); err != nil {
				return fmt.Errorf("the amendment does not fit (is the network file the newest?): %w", err)
			}
			if err := council.CheckRevision(&next); err != nil {
				return err
			}
			seed, err := cli.ReadKey(cli.KeyFile(*dir))
			if err != nil {
				return err
			}
			if _, ok := n.Roster().MemberByKey(seed.Signer().Key()); !ok {
				return fmt.Errorf("the key in %s is not on the council: check --dir", *dir)
			}
			fmt.Println(describeAmendment(n, next))
			if !*yes {
				return errors.New("not approved: check the fingerprints with their owners, then run this again with --yes")
			}
			if err := council.Approve(*dir, n, next); err != nil {
				return err
			}
			fmt.Printf("Approved. It passes once %d members have approved it.\n", n.Roster().Threshold)
			return nil
		})
	},
}

func describeAmendment(n *record.Network, next record.Roster) string {
	return fmt.Sprintf("roster %d would differ in:\n%s", next.Version, strings.Join(founding.Changes(n.Roster(), &next), "\n"))
}
