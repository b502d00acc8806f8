package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/skip2/go-qrcode"

	"example.com/hopscotch/internal/founding"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/trunk"
)

var foundCommand = command{
	name:    "found",
	args:    "CARD...",
	summary: "print the file of a new network, from its parties' cards",
	help: `Prints the network file that lists the given cards: at least one council member,
one gateway and one portal. It holds no secret. Each party should read it with
"hopscotch show" before running with it.

  hopscotch found *.card > network.json`,
	setup: func(fs *flag.FlagSet) action {
		params := record.DefaultParams(time.Now())
		fs.DurationVar(&params.Epoch, "epoch", params.Epoch, "the `TIME` that a region stays in one place; can never change")
		fs.DurationVar(&params.Lease, "lease", 0, "the `TIME` that a registration lasts (default 10m, or a third of the epoch)")
		addParamFlags(fs, &params)
		return func(_ context.Context, files []string) error {
			if len(files) == 0 {
				return usagef("name the files with the parties' cards, from \"hopscotch keygen\"")
			}
			if params.Epoch < 3*time.Second {
				return usagef("the epoch must be at least 3s")
			}
			if params.Lease == 0 {
				params.Lease = min(record.DefaultParams(params.Genesis).Lease, (params.Epoch / 3).Truncate(time.Second))
			}
			var cards []founding.Card
			for _, file := range files {
				card, err := readCard(file)
				if err != nil {
					return err
				}
				cards = append(cards, card)
			}
			network, err := founding.Found(params, cards)
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, describe(network))
			_, err = os.Stdout.Write(network.File())
			return err
		}
	},
}

func addParamFlags(fs *flag.FlagSet, p *record.Params) {
	countFlag(fs, &p.PuzzleKiB, "puzzle-kib", "a puzzle's hash fills `N` KiB")
	countFlag(fs, &p.ClientEffort, "client-effort", "a client's sub-puzzle takes `N` hashes")
	countFlag(fs, &p.NodeEffort, "node-effort", "a node's sub-puzzle takes `N` hashes")
	countFlag(fs, &p.MinNodes, "min-nodes", "the first directory waits for `N` nodes")
	countFlag(fs, &p.NodeProbation, "node-probation", "later nodes must stay up for `N` epochs")
	countFlag(fs, &p.NodesPerPrefix, "nodes-per-prefix", "admit at most `N` nodes from one prefix")
	countFlag(fs, &p.Prefix4, "prefix", "an IPv4 prefix has `N` bits")
	fs.BoolVar(&p.SharedHosts, "shared-hosts", p.SharedHosts, "let relays share an IP address; only for tests")
}

func readCard(path string) (founding.Card, error) { return parseFile(path, founding.ParseCard) }

func describe(n *record.Network) string {
	return fmt.Sprintf("network %v, roster %d\n%s", n.ID(), n.Roster().Version, strings.Join(founding.Describe(n.Roster()), "\n"))
}

// networkAction declares --network, and returns the action that reads it for run.
func networkAction(fs *flag.FlagSet, run func(n *record.Network, args []string) error) action {
	file := addNetworkFlag(fs)
	return func(_ context.Context, args []string) error {
		if err := require(fs, "network"); err != nil {
			return err
		}
		network, err := readNetwork(*file)
		if err != nil {
			return err
		}
		return run(network, args)
	}
}

var showCommand = command{
	name:    "show",
	summary: "say in words what a network file holds",
	help: `Verifies a network file, and prints the network's name, the fingerprint of each
party that it lists, and its settings.`,
	setup: func(fs *flag.FlagSet) action {
		return networkAction(fs, func(n *record.Network, _ []string) error {
			_, err := fmt.Println(describe(n))
			return err
		})
	},
}

var linkCommand = command{
	name:    "link",
	summary: "print the link for users, or a portal's link for volunteers",
	help: `Prints the link that users give to "hopscotch connect". With --desk and
--operator-key it prints the one that volunteers give to "hopscotch relay".
Neither holds a secret.`,
	setup: func(fs *flag.FlagSet) action {
		var desks []string
		listFlag(fs, &desks, "desk", "the public desk `ADDR` of a portal of yours", parseAddress)
		operatorKey := addOperatorKeyFlag(fs)
		qr := fs.Bool("qr", false, "draw it as a QR code too, for a terminal with a dark background")
		png := fs.String("png", "", "write the QR code to this PNG `FILE`")
		return networkAction(fs, func(n *record.Network, _ []string) (err error) {
			link := n.Link().String()
			if len(desks) > 0 || *operatorKey != "" {
				if err := require(fs, "operator-key"); err != nil {
					return err
				}
				if link, err = volunteerLink(n, *operatorKey, desks); err != nil {
					return err
				}
			}
			fmt.Println(link)
			return drawQR(link, *qr, *png)
		})
	},
}

func volunteerLink(n *record.Network, operatorKey string, desks []string) (string, error) {
	operator, err := listedSeed(operatorKey)
	if err != nil {
		return "", err
	}
	link := trunk.Link{Network: n.ID(), Operator: operator.Signer().Key(), Desks: desks}
	return link.String(), link.Validate()
}

func drawQR(link string, onTerminal bool, png string) error {
	if !onTerminal && png == "" {
		return nil
	}
	code, err := qrcode.New(link, qrcode.Low)
	if err != nil {
		return fmt.Errorf("the link does not fit in a QR code; list gateways with shorter names first: %w", err)
	}
	if onTerminal {
		fmt.Print(code.ToSmallString(false))
	}
	if png == "" {
		return nil
	}
	const pixelsPerModule = 8
	return code.WriteFile(-pixelsPerModule, png)
}

var fetchCommand = command{
	name:    "fetch",
	args:    "LINK",
	summary: "print a running network's newest file",
	help: `Asks the gateways in a hopscotch:// link for the network file, verifies it against
the link, and prints it.

  hopscotch fetch LINK > network.json`,
	setup: func(fs *flag.FlagSet) action {
		h := addHostFlags(fs)
		return func(ctx context.Context, args []string) error {
			if len(args) == 0 {
				return usagef("give the network's link")
			}
			link, err := record.ParseLink(args[0])
			if err != nil {
				return err
			}
			network, err := founding.Fetch(ctx, link, h.host.Dial)
			if err != nil {
				return err
			}
			_, err = os.Stdout.Write(network.File())
			return err
		}
	},
}
