package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/uplink"
)

var foundCommand = cli.Command{
	Name:    "found",
	Arg:     "DESCRIPTOR...",
	Summary: "print the file of a new network, from its parties' descriptors",
	Help: `Prints the network file that lists the given descriptors: at least one council member,
one gateway and one portal. It holds no secret. Each party should read it with
"hopscotchd show" before running with it.

  hopscotchd found *.descriptor > network.json`,
	Setup: func(fs *cli.Flags) cli.Action {
		params := record.DefaultParams(time.Now())
		fs.DurationVar(&params.Epoch, "epoch", params.Epoch, "the `TIME` that a region stays in one place; can never change")
		countFlag(fs, &params.PuzzleKiB, "puzzle-kib", "a puzzle's hash fills `N` KiB")
		countFlag(fs, &params.ClientEffort, "client-effort", "each of the 16 searches in a client's puzzle takes `N` hashes")
		countFlag(fs, &params.NodeEffort, "node-effort", "each of the 16 searches in a node's puzzle takes `N` hashes")
		countFlag(fs, &params.MinNodes, "min-nodes", "the first directory waits for `N` nodes")
		countFlag(fs, &params.NodeProbation, "node-probation", "later nodes must stay up for `N` epochs")
		countFlag(fs, &params.NodesPerPrefix, "nodes-per-prefix", "admit at most `N` nodes from one prefix")
		// Lets a test run many relays on one address. Off, since a censor blocks whole addresses, and it also loosens the limits
		// on nodes. Never use it for a real network. Gain not measured; journal 141.
		fs.BoolVar(&params.SharedHosts, "shared-hosts", false, "let relays share an IP address; only for tests")
		var descriptors []founding.Descriptor
		stunFlag(fs, &descriptors)
		return func(context.Context) error {
			if params.Epoch < 3*time.Second {
				return cli.Usagef("the epoch must be at least 3s")
			}
			params.Lease = min(params.Lease, (params.Epoch / 3).Truncate(time.Second))
			for _, file := range fs.Args() {
				descriptor, err := readDescriptor(file)
				if err != nil {
					return err
				}
				descriptors = append(descriptors, descriptor)
			}
			network, err := founding.Found(params, descriptors)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, describe(network))
			_, err = os.Stdout.Write(network.File())
			return err
		}
	},
}

// stunFlag has no default, since those servers see users' addresses, and so are the operators' to choose. Without any,
// volunteers behind NAT cannot help (journal 1050).
func stunFlag(fs *cli.Flags, descriptors *[]founding.Descriptor) {
	listFlag(fs, descriptors, "stun", "list the public STUN server at `HOST:PORT`; relays behind NAT need two or more", func(server string) (founding.Descriptor, error) {
		_, _, err := net.SplitHostPort(server)
		return founding.Descriptor{STUN: server}, err
	})
}

func describe(n *record.Network) string {
	return fmt.Sprintf("network %v, roster %d\n%s", n.ID(), n.Roster().Version, strings.Join(append(founding.Describe(n.Roster()), describeFronts(n)...), "\n"))
}

var showCommand = cli.Command{
	Name:    "show",
	Summary: "say in words what a network file holds",
	Help: `Verifies a network file, and prints the network's name, the fingerprint of each
party that it lists, and its settings.`,
	Setup: func(fs *cli.Flags) cli.Action {
		return networkAction(fs, func(_ context.Context, n *record.Network) error {
			_, err := fmt.Println(describe(n))
			return err
		})
	},
}

var linkCommand = cli.Command{
	Name:    "link",
	Summary: "print the link for users, or a portal's link for volunteers",
	Help: `Prints the link that users give to "hopscotch connect". With --enroller and
--operator-key it prints the one that volunteers give to "hopscotch relay".
The users' link names the four gateways that were listed last.
Neither holds a secret. For a QR code, pipe it to qrencode.`,
	Setup: func(fs *cli.Flags) cli.Action {
		var enrollers []string
		listFlag(fs, &enrollers, "enroller", "the public enroller `ADDR` of a portal of yours", anyText)
		operatorKey := addOperatorKeyFlag(fs)
		return networkAction(fs, func(_ context.Context, n *record.Network) error {
			link := n.NewestLink().Dated(time.Now()).String()
			if len(enrollers) > 0 || *operatorKey != "" {
				if err := fs.Require("operator-key"); err != nil {
					return err
				}
				operator, err := cli.ReadKey(*operatorKey)
				volunteers := uplink.Link{Network: n.ID(), Operator: operator.Signer().Key(), Enrollers: enrollers}
				if err := cmp.Or(err, volunteers.Validate()); err != nil {
					return err
				}
				link = volunteers.String()
			}
			_, err := fmt.Println(link)
			return err
		})
	},
}

var fetchCommand = cli.Command{
	Name:    "fetch",
	Arg:     "LINK",
	Summary: "print a running network's newest file",
	Help: `Asks the gateways in a hopscotch:// link for the network file, verifies it against
the link, and prints it.

  hopscotchd fetch LINK > network.json`,
	Setup: func(fs *cli.Flags) cli.Action {
		h := fs.Host()
		return func(ctx context.Context) error {
			link, err := record.ParseLink(fs.Arg(0))
			if err != nil {
				return err
			}
			network, err := founding.Fetch(ctx, link, h.Dial)
			if err != nil {
				return err
			}
			_, err = os.Stdout.Write(network.File())
			return err
		}
	},
}
