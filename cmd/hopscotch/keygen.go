package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/founding"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/record"
)

var keygenCommand = command{
	name:    "keygen",
	args:    "council|gateway|portal",
	summary: "make a server's secret key, and print its public card",
	help: `Makes a secret key in --dir, unless there is one, and prints the card by which a
network lists it. Send the card to whoever founds or amends the network, and
confirm its fingerprint by another channel. The key never leaves this machine.

  hopscotch keygen council --addr HOST:7100 --consensus-addr HOST:7101 > me.card
  hopscotch keygen gateway --url https://HOST/ --front CDN-NAME > me.card
  hopscotch keygen portal --operator-key FILE > me.card`,
	setup: func(fs *flag.FlagSet) action {
		f := keygenFlags{
			fs:          fs,
			dir:         fs.String("dir", "", "keep the key in `DIR` (default: as for the role's own command)"),
			addr:        addressFlag(fs, "addr", "", "council: its public `ADDR`; gateway: the one to dial, if not the front's"),
			consensus:   addressFlag(fs, "consensus-addr", "", "council: the `ADDR` at which other members reach it"),
			url:         fs.String("url", "", "gateway: the `URL` that clients post to"),
			front:       fs.String("front", "", "gateway: the `NAME` that the censor sees, if not the URL's"),
			pin:         fs.Bool("pin", false, "gateway: clients reach it directly and check its own key, not a certificate"),
			operatorKey: addOperatorKeyFlag(fs),
		}
		return func(_ context.Context, args []string) error {
			card, err := f.card(append(args, "")[0])
			if err != nil {
				return err
			}
			fmt.Fprintln(os.Stderr, card)
			return printJSON(card)
		}
	},
}

type keygenFlags struct {
	fs                                            *flag.FlagSet
	dir, addr, consensus, url, front, operatorKey *string
	pin                                           *bool
}

func (f keygenFlags) card(role string) (founding.Card, error) {
	required, ok := map[string][]string{
		"council": {"addr", "consensus-addr"},
		"gateway": {"url"},
		"portal":  {"operator-key"},
	}[role]
	if !ok {
		return founding.Card{}, usagef("say which key to make: council, gateway or portal")
	}
	*f.dir = cmp.Or(*f.dir, defaultDir(role))
	if err := require(f.fs, append(required, "dir")...); err != nil {
		return founding.Card{}, err
	}
	// Only a key that has never been used may found a network.
	if _, err := os.Stat(keyFile(*f.dir)); role == "council" && errors.Is(err, os.ErrNotExist) {
		if err := council.AllowFounding(*f.dir, nil); err != nil {
			return founding.Card{}, err
		}
	}
	seed, err := ensureSeed(keyFile(*f.dir))
	if err != nil {
		return founding.Card{}, err
	}
	switch role {
	case "council":
		member := council.NewMember(seed, 0, *f.addr, *f.consensus)
		return founding.Card{Member: &member}, nil
	case "gateway":
		g := record.Gateway{URL: *f.url, Front: *f.front, Addr: *f.addr}
		if *f.pin {
			g.Pin = gateway.Pin(seed)
		}
		return founding.Card{Gateway: &g}, g.Validate()
	default:
		operator, err := ensureSeed(*f.operatorKey)
		return founding.Card{Portal: &record.Portal{Key: seed.Signer().Key(), Operator: operator.Signer().Key()}}, err
	}
}
