package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"

	"example.com/hopscotch/internal/council"
	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/server/directory"
)

var restoreCommand = command{
	name:    "restore",
	args:    "BACKUP",
	summary: "have your council member vote to go on from a backup",
	help: `Declares that the council has lost its history. The first operator gives the newest
copy of any member's data directory, and gets a file, which the others give in turn.
Each asks the gateways what the council has published since. The council goes on
once a threshold have done so, and every unspent voucher is then void.
A declaration cannot be taken back.`,
	setup: func(fs *flag.FlagSet) action {
		dir, file, h := addDirFlag(fs, "council"), addNetworkFlag(fs), addHostFlags(fs)
		replace := fs.Bool("replace", false, "give up the origin that this member has declared, if operators are split; then restore once more")
		var without []string
		listFlag(fs, &without, "without", "do not wait for the gateway at this `URL`, which is lost for good", func(s string) (string, error) { return s, nil })
		return func(ctx context.Context, args []string) error {
			if len(args) == 0 || *file == "" {
				return usagef("give --network, and name the backup")
			}
			n, err := readNetwork(*file)
			if err != nil {
				return err
			}
			seed, err := listedSeed(keyFile(*dir))
			if err != nil {
				return err
			}
			source := directory.NewSource(directory.Config{Dir: filepath.Join(*dir, "data"), Network: n, Clock: h.host.NewClock(), Dial: h.host.Dial})
			published, err := source.Published(ctx, without)
			if err != nil {
				return fmt.Errorf("%w\nAn epoch could get two directories without it. If it is lost for good, name it with --without", err)
			}
			origin, err := readOrigin(args[0], n, published)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			next, err := council.Declare(*dir, seed, n, origin, *replace)
			if err != nil {
				return err
			}
			shared := filepath.Join(*dir, "origin")
			fmt.Printf("Declared era %d, from origin %v.\n", next.Era, next.Origin)
			fmt.Printf("It begins once %d members have declared the same, and are running. Until then this one answers nothing.\n", next.Threshold)
			fmt.Printf("The others need %s as their BACKUP. Guard it like a key.\n", shared)
			return host.WriteFile(shared, origin, 0o600)
		}
	},
}

// readOrigin makes an origin from a copy of a data directory, or checks one that
// another operator has made.
func readOrigin(path string, n *record.Network, published []*keyspace.Table) ([]byte, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		s, err := council.ReadBackup(path, n)
		if err != nil {
			return nil, err
		}
		if _, err := s.Recall(n, published); err != nil {
			return nil, err
		}
		var origin bytes.Buffer
		err = s.Save(&origin)
		return origin.Bytes(), err
	}
	origin, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := state.Load(n, origin)
	if err != nil {
		return nil, err
	}
	lacked, err := s.Recall(n, published)
	if lacked {
		err = errors.New("the gateways have a roster or a directory that it lacks: if the restore has not passed already, make a new origin from the copy")
	}
	return origin, err
}
