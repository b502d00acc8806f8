package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
	"example.com/hopscotch/internal/server/frontdoor"
)

var keygenCommand = cli.Command{
	Name:    "keygen",
	Arg:     "council|gateway|portal|lifeline",
	Summary: "make a server's secret key, and print its public descriptor",
	Help: `Makes a secret key in --dir, unless there is one, and prints the descriptor by which a
network lists it. Send the descriptor to whoever founds or amends the network, and
confirm its fingerprint by another channel. The key never leaves this machine.

  hopscotchd keygen council --addr HOST:7100 --consensus-addr HOST:7101 > me.descriptor
  hopscotchd keygen gateway --url https://HOST/ --front CDN-NAME > me.descriptor
  hopscotchd keygen portal --operator-key FILE > me.descriptor
  hopscotchd keygen lifeline --url https://HOST/ --front CDN-NAME --portal-addr HOST:7200 > me.descriptor`,
	Setup: func(fs *cli.Flags) cli.Action {
		var addr, consensus, forPortals string
		dir := fs.String("dir", "", "keep the key in `DIR` (default: as for the role's own command)")
		fs.Address(&addr, "addr", "council: its public `ADDR`; gateway, lifeline: the one to dial, if not the front's")
		fs.Address(&consensus, "consensus-addr", "council: the `ADDR` at which other members reach it")
		fs.Address(&forPortals, "portal-addr", "lifeline: the `ADDR` at which portals reach it")
		url := fs.String("url", "", "gateway, lifeline: the `URL` that clients send requests to")
		// Shows the censor a CDN's name in place of the gateway's. Unset, since it needs a CDN that allows that; set it whenever
		// there is one. The gain against blocking was not measured. Journal 191 has a front's padding.
		var front string
		fs.Func("front", "gateway, lifeline: the `NAME` that the censor sees, if not the URL's", func(name string) error {
			if front != "" || founding.CheckName(name) != nil {
				return errors.New(`write one name; a gateway that is listed can have more, by "hopscotchd fronts"`)
			}
			front = name
			return nil
		})
		// Lets a gateway do without a CDN or a certificate. Off, since a censor can then block it by address; use it only where
		// there is no CDN. Gain not measured; journal 360 only mentions it.
		pin := fs.Bool("pin", false, "gateway, lifeline: clients reach it directly and check its own key, not a certificate")
		zone := addZoneFlag(fs)
		operatorKey := addOperatorKeyFlag(fs)
		return func(ctx context.Context) error {
			role := fs.Arg(0)
			required, ok := map[string][]string{"council": {"addr", "consensus-addr"}, "gateway": {"url"}, "portal": {"operator-key"}, "lifeline": {"url", "portal-addr"}}[role]
			if !ok {
				return cli.Usagef("say which key to make: council, gateway, portal or lifeline")
			}
			*dir = cmp.Or(*dir, cli.DefaultDir(role))
			if err := fs.Require(append(required, "dir")...); err != nil {
				return err
			}
			for _, file := range []string{cli.KeyFile(*dir), *operatorKey} {
				if _, err := os.Stat(file); err == nil {
					fmt.Fprintf(os.Stderr, "Using the existing key in %s. If that has leaked, move it away and run this again.\n", file)
				}
			}
			// Only a key that has never been used may found a network.
			_, err := os.Stat(cli.KeyFile(*dir))
			newMember := role == "council" && errors.Is(err, os.ErrNotExist)
			if newMember {
				if err := council.AllowFounding(*dir, nil); err != nil {
					return err
				}
			}
			seed, err := cli.EnsureKey(cli.KeyFile(*dir))
			if err == nil && newMember {
				err = council.NoteNewKey(*dir, seed)
			}
			if err != nil {
				return err
			}
			var descriptor founding.Descriptor
			switch role {
			case "council":
				descriptor.Member = new(council.NewMember(seed, 0, addr, consensus))
			case "gateway", "lifeline":
				listed := withAddress(ctx, record.Gateway{URL: *url, Front: front, Addr: addr})
				if *pin {
					listed.Pin = frontdoor.Pin(seed)
				}
				if err = listed.Validate(); role == "gateway" {
					listed.Key, listed.Zone = seed.Signer().Key(), zone(seed, record.Zone{})
					descriptor.Gateway = &listed
				} else {
					descriptor.Lifeline = &record.Lifeline{Peer: seed.Peer(forPortals), Front: listed}
				}
			case "portal":
				var operator record.Seed
				operator, err = cli.EnsureKey(*operatorKey)
				descriptor.Portal = &record.Portal{Key: seed.Signer().Key(), Operator: operator.Signer().Key()}
			}
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, descriptor)
			return printJSON(descriptor)
		}
	},
}
