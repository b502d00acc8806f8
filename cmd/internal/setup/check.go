package setup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/server/founding/inventory"
)

// networkOf fetches a network that runs, and derives one that does not.
func networkOf(ctx context.Context, inv *inventory.Inventory, h *host.Host) (*record.Network, error) {
	if inv.Link != nil {
		return founding.Fetch(ctx, *inv.Link, h.Dial)
	}
	return inv.Found(time.Now())
}

var checkCommand = cli.Command{
	Name:    "check",
	Arg:     "INVENTORY",
	Summary: "say what an inventory lacks, or which network it makes",
	Help: `Lists an inventory's mistakes, and the keys that are still missing. Once there are none, it
describes the network. Compare the first line with every other party, over another
channel, before any of you joins: whoever collected the keys could have swapped some.`,
	Setup: func(fs *cli.Flags) cli.Action {
		h := fs.Host()
		return func(ctx context.Context) error {
			inv, err := readInventory(fs.Arg(0))
			if err != nil {
				return err
			}
			n, err := networkOf(ctx, inv, h)
			if err == nil {
				_, err = fmt.Println(founding.DescribeNetwork(n))
			}
			return err
		}
	},
}

var linksCommand = cli.Command{
	Name:    "links",
	Arg:     "INVENTORY",
	Summary: "print the links to publish, once the servers have joined",
	Help: `Asks the gateways and portals, and prints the users' link, and then the volunteers' link of
each party that runs portals. It fails if a gateway has yet to sign the inventory's fronts,
if none of a party's portals answers, or if they have different operator's keys.`,
	Setup: func(fs *cli.Flags) cli.Action {
		h := fs.Host()
		return func(ctx context.Context) error {
			inv, err := readInventory(fs.Arg(0))
			if err != nil {
				return err
			}
			n, err := networkOf(ctx, inv, h)
			if err == nil && inv.Link == nil {
				n, err = founding.FetchAsClient(ctx, n.OperatorsLink(), h.Dial)
			}
			if err != nil {
				return err
			}
			if err := checkFronts(inv, n); err != nil {
				return err
			}
			fmt.Printf("For users:\n\n    hopscotch connect %v\n\n", n.OperatorsLink().Dated(time.Now()))
			for _, s := range inv.Servers {
				if portals := inv.Portals(s.Party); len(portals) > 0 && portals[0] == s {
					link, unknown := volunteersLink(ctx, h, n, portals)
					if err = errors.Join(err, unknown); unknown == nil {
						fmt.Printf("For the volunteers of %q:\n\n    hopscotch relay %v\n\n", s.Party, link)
					}
				}
			}
			if inv.Link == nil {
				fmt.Fprintln(os.Stderr, `Now put the users' link at the top of the inventory, as link = "...".`)
			}
			return err
		}
	},
}

// checkFronts fails if a listed gateway has other fronts, or another zone, than the inventory gives it.
func checkFronts(inv *inventory.Inventory, n *record.Network) (err error) {
	for _, g := range n.Roster().Gateways {
		isOfReserve := func(f record.Gateway) bool { return f.Front == "" && f.URL != g.URL } // which no inventory has
		for _, s := range inv.Servers {
			signed := n.FrontsOf(g)
			for len(signed) > max(len(s.Ways()), 1) && isOfReserve(signed[len(signed)-1]) { // It stands beside a borrowed name.
				signed = signed[:len(signed)-1]
			}
			same := func(way, f record.Gateway) bool {
				return isOfReserve(f) || way.URL == f.URL && way.Front == f.Front && (way.Addr == f.Addr || s.Fronts == nil)
			}
			isIt := s.URL == g.URL || s.Descriptor != nil && s.Descriptor.Displaces(founding.Descriptor{Gateway: &g})
			if isIt && (!slices.EqualFunc(s.Ways(), signed, same) || signed[0].Zone.Name != s.Zone) {
				err = errors.Join(err, fmt.Errorf(`%s has not answered with its fronts: run "hopscotchd join" there, and check its CDN`, s.Name))
			}
		}
	}
	return err
}
