package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/term"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council/rosters"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/update"
)

var amendCommand = cli.Command{
	Name:    "amend",
	Summary: "draft a change to a running network",
	Help: `Prints an amendment that adds or removes council members, gateways or portals, or
changes the puzzle's price or the release that programs may install. To replace a party,
add the new and remove the old together. Anyone may draft one; it takes effect once
enough of the council have run "hopscotchd approve". Identities survive it.

  hopscotchd fetch LINK > network.json
  hopscotchd amend --network network.json --add new.descriptor --remove FINGERPRINT > amendment.json`,
	Setup: func(fs *cli.Flags) cli.Action {
		parties := addPartyFlags(fs)
		stunFlag(fs, &parties.add)
		var clientEffort, nodeEffort, minNodes, minRevision uint32
		countFlag(fs, &clientEffort, "client-effort", "make each of the 16 searches in a client's puzzle take `N` hashes")
		countFlag(fs, &nodeEffort, "node-effort", "make each of the 16 searches in a node's puzzle take `N` hashes")
		countFlag(fs, &minNodes, "min-nodes", "fill a directory up to `N` nodes with unproven ones, if need be")
		// Keeps old clients from paying for homes that they cannot use; raise it before an eighth of the relays have a carrier
		// that they lack. Unset, since it shuts out newcomers who cannot update. Gain not measured; journal 400.
		countFlag(fs, &minRevision, "min-revision", "tell clients and relays of a protocol revision below `N` that they are too old")
		// Gives an empty amendment, to displace one that /healthz calls stuck. Off, since an empty one is otherwise a mistake.
		// Gain not measured; journal 522.
		unchanged := fs.Bool("unchanged", false, "draft it even if it changes nothing, to take the place of one that is stuck")
		file := fs.String("release", "", "let programs install only the release in this .update `FILE`, until another is named")
		var keys update.Keys
		releaseKeyFlag(fs, &keys)
		return networkAction(fs, func(ctx context.Context, n *record.Network) error {
			params := n.Params()
			params.ClientEffort = cmp.Or(clientEffort, params.ClientEffort)
			params.NodeEffort = cmp.Or(nodeEffort, params.NodeEffort)
			params.MinNodes = cmp.Or(minNodes, params.MinNodes)
			params.MinRevision = cmp.Or(minRevision, params.MinRevision)
			next, err := founding.Amend(n, params, parties.add, parties.remove)
			if *file != "" && (err == nil || errors.Is(err, founding.ErrUnchanged)) {
				err = nameRelease(ctx, n, &next, keys, *file)
			}
			if err != nil && !(*unchanged && errors.Is(err, founding.ErrUnchanged)) {
				return err
			}
			fmt.Fprintln(os.Stderr, describeAmendment(n, next))
			return printJSON(next)
		})
	},
}

// partyChanges are the servers that an amendment lists and unlists.
type partyChanges struct {
	add    []founding.Descriptor
	remove []string
}

func addPartyFlags(fs *cli.Flags) *partyChanges {
	c := new(partyChanges)
	listFlag(fs, &c.add, "add", "list the party with this `DESCRIPTOR`: a file, or the word that \"hopscotchd join\" prints", readDescriptor)
	listFlag(fs, &c.remove, "remove", "unlist the party with this `FINGERPRINT`", anyText)
	return c
}

var approveCommand = cli.Command{
	Name:    "approve",
	Arg:     "[AMENDMENT]",
	Summary: "have your council member vote for an amendment",
	Help: `Shows all that an amendment changes and, if you agree, has the council member that runs in
--dir vote for it. Give the file from "hopscotchd amend", or the same --add and --remove
as the other members. "hopscotchd fetch" shows when it has passed. A change of members
waits until all those that it lists are running, and reach one another. Until then
/healthz says what it waits for, and approving another amendment replaces it.`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, h := fs.Dir("council"), fs.Host()
		// Casts the vote. Off, so that an operator first reads what would change; give it after that. Gain not measured; no
		// journal entry.
		yes := fs.Bool("yes", false, "vote for it without being asked")
		parties := addPartyFlags(fs)
		return networkAction(fs, func(ctx context.Context, n *record.Network) (err error) {
			learnRosters := func() {
				directory.NewSource(directory.Config{Dir: filepath.Join(*dir, "data"), Network: n, Clock: h.NewClock()}) // which adds the member's to n
			}
			var next record.Roster
			if (fs.NArg() == 0) == (len(parties.add)+len(parties.remove) == 0) {
				return cli.Usagef("give either an amendment's file, or --add and --remove")
			} else if fs.NArg() > 0 {
				next, err = cli.ParseFile(fs.Arg(0), founding.ParseAmendment, `draft an amendment with "hopscotchd amend"`)
			} else if learnRosters(); founding.HasPassed(n, parties.add, parties.remove) {
				fmt.Println("It has passed already.")
				return nil
			} else {
				next, err = founding.Amend(n, n.Params(), parties.add, parties.remove)
			}
			if err != nil {
				return err
			}
			if err := n.Follows(next); err != nil {
				return fmt.Errorf("the amendment does not fit (is the network file the newest?): %w", err)
			}
			if err := rosters.CheckRevision(&next); err != nil {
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
			fmt.Printf("Nothing else changes. Every member that approves it should see the name %.32s.\n", next.Hash())
			if !*yes && !confirmed(ctx) {
				return errors.New("not approved: check the fingerprints with their owners, then run this again with --yes")
			}
			// The member would ignore an approval for a version that it already has.
			learnRosters()
			if passed := n.Rosters(next.Version); len(passed) > 0 {
				if len(founding.Changes(&passed[0], &next)) > 0 {
					return fmt.Errorf("another roster %d has passed: fetch the network file, and draft the amendment again", next.Version)
				}
				fmt.Println("It has passed already.")
				return nil
			}
			if err := checkGateways(ctx, n, next, h); err != nil {
				return err
			}
			if err := readyToSign(ctx, *dir); err != nil {
				return err
			}
			if err := rosters.Approve(*dir, n, next); err != nil {
				return err
			}
			fmt.Printf("Approved. It passes a few seconds after %d members have approved it, if they reach enough gateways and portals.\n", n.Roster().Threshold)
			if !slices.Equal(next.Members, n.Roster().Members) {
				fmt.Println("Every member that it lists must be running too, the new ones included. If it does not pass, see this member's /healthz.")
			}
			return nil
		})
	},
}

// confirmed asks the operator, if there is one at a terminal.
func confirmed(ctx context.Context) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) || !term.IsTerminal(int(os.Stdout.Fd())) {
		return false
	}
	fmt.Print("Check the fingerprints with their owners. To approve it, type yes: ")
	answered := make(chan bool, 1)
	go func() { // It ends with the process.
		var answer string
		fmt.Scanln(&answer)
		answered <- strings.EqualFold(answer, "yes")
	}()
	select {
	case yes := <-answered:
		return yes
	case <-ctx.Done():
		return false
	}
}

// checkGateways refuses an amendment that removes a gateway, and lists none that works.
// Clients that had heard of it could never hear of its correction.
func checkGateways(ctx context.Context, n *record.Network, next record.Roster, h *host.Host) error {
	if !slices.ContainsFunc(n.Roster().Gateways, func(g record.Gateway) bool { return !slices.Contains(next.Gateways, g) }) {
		return nil
	}
	if _, err := founding.FetchAsClient(ctx, record.Link{Network: n.ID(), Gateways: next.Gateways}, h.Dial); err != nil {
		return fmt.Errorf("not approved, since it would leave users no gateway that answers here. Start a new one first, and check its descriptor: %w", errors.Unwrap(err))
	}
	return nil
}

func describeAmendment(n *record.Network, next record.Roster) string {
	return fmt.Sprintf("roster %d would differ in:\n%s", next.Version, cmp.Or(strings.Join(founding.Changes(n.Roster(), &next), "\n"), "nothing"))
}
