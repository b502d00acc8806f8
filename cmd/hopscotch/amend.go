package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/founding"
	"example.com/hopscotch/internal/record"
)

var amendCommand = command{
	name:    "amend",
	summary: "draft a change to a running network",
	help: `Prints an amendment that adds or removes council members, gateways or portals, or
changes the puzzle's price. To replace a party, add the new and remove the old
together. Anyone may draft one; it takes effect once enough of the council have
run "hopscotch approve". Identities survive it.

  hopscotch fetch LINK > network.json
  hopscotch amend --network network.json --add new.card --remove FINGERPRINT > amendment.json`,
	setup: func(fs *flag.FlagSet) action {
		var (
			add    []founding.Card
			remove []string
		)
		listFlag(fs, &add, "add", "list the party whose card is in `FILE`", readCard)
		listFlag(fs, &remove, "remove", "unlist the party with this `FINGERPRINT`", func(s string) (string, error) { return s, nil })
		var clientEffort, nodeEffort uint32
		countFlag(fs, &clientEffort, "client-effort", "make a client's sub-puzzle take `N` hashes")
		countFlag(fs, &nodeEffort, "node-effort", "make a node's sub-puzzle take `N` hashes")
		return networkAction(fs, func(n *record.Network, _ []string) error {
			params := n.Params()
			params.ClientEffort = cmp.Or(clientEffort, params.ClientEffort)
			params.NodeEffort = cmp.Or(nodeEffort, params.NodeEffort)
			next, err := founding.Amend(n, params, add, remove)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, describeAmendment(n, next))
			return printJSON(next)
		})
	},
}

var approveCommand = command{
	name:    "approve",
	args:    "AMENDMENT",
	summary: "have your council member vote for an amendment",
	help: `Says what an amendment changes and, with --yes, has the council member that runs in
--dir vote for it. "hopscotch fetch" shows when it has passed.`,
	setup: func(fs *flag.FlagSet) action {
		dir := addDirFlag(fs, "council")
		yes := fs.Bool("yes", false, "vote for it, rather than only show it")
		return networkAction(fs, func(n *record.Network, args []string) error {
			if len(args) == 0 {
				return usagef("name the file with the amendment")
			}
			next, err := parseFile(args[0], founding.ParseAmendment)
			if err != nil {
				return err
			}
			if err := n.Follows(next); err != nil {
				return fmt.Errorf("the amendment does not fit (is the network file the newest?): %w", err)
			}
			seed, err := listedSeed(keyFile(*dir))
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
