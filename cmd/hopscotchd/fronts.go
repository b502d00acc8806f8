package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/server/fronts"
)

var frontsCommand = cli.Command{
	Name:    "fronts",
	Arg:     "FRONT...",
	Summary: "replace your gateway's fronts, with no amendment",
	Help: `Signs the fronts by which clients reach the gateway in --dir, and prints a users' link that
has them. Give them all, up to eight, the best first. The gateway need not be restarted, and
connected clients have them within a minute. Other servers go on using the front in the
roster, so keep that working from abroad.

A front is NAME, the name that the censor sees. Add @HOST:PORT to have that dialled in its
place, and =URL if it knows the gateway by another URL, as a second CDN would.
Write https://NAME/ for a domain of your own, which needs no fronting. Further such lines
in the file "reserve" in --dir stay secret, and replace the fronts that are blocked.

  hopscotchd fronts --network network.json shop.example news.example@192.0.2.7:443 \
      blog.example=https://d1.cdn.example/`,
	Setup: func(fs *cli.Flags) cli.Action {
		dir, zone := fs.Dir("gateway"), addZoneFlag(fs)
		return networkAction(fs, func(ctx context.Context, n *record.Network) error {
			seed, err := cli.ReadKey(cli.KeyFile(*dir))
			if err != nil {
				return err
			}
			entry, ok := n.Roster().GatewayByKey(seed.Signer().Key())
			if !ok {
				return fmt.Errorf(`no gateway is listed with the key in %s: check --dir, or have the council list a new descriptor from "hopscotchd keygen"`, *dir)
			}
			var list []record.Gateway
			for _, text := range fs.Args() {
				front, err := founding.ParseFront(text, entry)
				if err != nil {
					return cli.Usagef("front %d: %w", len(list)+1, err)
				}
				list = append(list, withAddress(ctx, front))
			}
			fronts.Load(*dir, n)
			list[0].Zone = zone(seed, n.FrontsOf(entry)[0].Zone)
			signed, err := n.SignFronts(seed.Signer(), list, time.Now())
			if err != nil {
				return err
			}
			if err := readyToSign(ctx, *dir); err != nil {
				return err
			}
			if err := fronts.Save(*dir, signed); err != nil {
				return err
			}
			n.AddFronts(signed)
			fmt.Fprintln(os.Stderr, strings.Join(founding.DescribeFronts(n), "\n"))
			_, err = fmt.Println(n.OperatorsLink().Dated(time.Now()))
			return err
		})
	},
}

// addZoneFlag declares --zone. A zone gets people in while every front is blocked (journal 992). It is unset, since
// it needs a domain that is delegated to the gateway, and shows that machine's address; set it if you can bear both.
func addZoneFlag(fs *cli.Flags) func(seed record.Seed, otherwise record.Zone) record.Zone {
	var name string
	fs.Func("zone", "gateway: also take requests as DNS queries under this `NAME`, which is delegated to it; \"none\" gives it up", func(s string) (err error) {
		name, err = founding.ParseZone(s)
		return err
	})
	return func(seed record.Seed, otherwise record.Zone) record.Zone {
		switch name {
		case "":
			return otherwise
		case "none":
			return record.Zone{}
		}
		return record.Zone{Name: name, Box: seed.Box().Key()}
	}
}

// withAddress adds an address that a front's name has now, of IPv4 if it can.
func withAddress(ctx context.Context, front record.Gateway) record.Gateway {
	front.IP = fronts.Address(ctx, nil, front)
	if name := schedule.PublicName(front); name != "" && !front.IP.IsValid() {
		fmt.Fprintf(os.Stderr, "No public address was found for %s, so clients whose DNS is poisoned will have to ask a public resolver. Check the name.\n", name)
	}
	return front
}
