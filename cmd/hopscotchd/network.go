package main

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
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
		for _, s := range founding.Settings(&params) {
			countFlag(fs, s.Value, s.Name, s.Usage)
		}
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
			fmt.Fprintln(os.Stderr, founding.DescribeNetwork(network))
			_, err = os.Stdout.Write(network.File())
			return err
		}
	},
}

// stunFlag has no default, since those servers see users' addresses, and so are the operators' to choose. Without any,
// volunteers behind NAT cannot help (journal 1050).
func stunFlag(fs *cli.Flags, descriptors *[]founding.Descriptor) {
	listFlag(fs, descriptors, "stun", "list the public STUN server at `HOST:PORT`; relays behind NAT need three, and five to spare two", func(server string) (founding.Descriptor, error) {
		_, _, err := net.SplitHostPort(server)
		return founding.Descriptor{STUN: server}, err
	})
}

var showCommand = cli.Command{
	Name:    "show",
	Summary: "say in words what a network file holds",
	Help: `Verifies a network file, and prints the network's name, the fingerprint of each
party that it lists, and its settings.`,
	Setup: func(fs *cli.Flags) cli.Action {
		return networkAction(fs, func(_ context.Context, n *record.Network) error {
			_, err := fmt.Println(founding.DescribeNetwork(n))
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
			link := n.OperatorsLink().Dated(time.Now()).String()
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
