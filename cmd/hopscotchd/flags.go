package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/founding"
)

// networkAction declares --network, and returns the action that reads it for run.
func networkAction(fs *cli.Flags, run func(context.Context, *record.Network) error) cli.Action {
	file := fs.String("network", "", "the network `FILE`, from \"hopscotchd found\" or \"hopscotchd fetch\"")
	fs.Required = append(fs.Required, "network")
	return func(ctx context.Context) error {
		network, err := cli.ParseFile(*file, record.ParseNetwork, `get the network file with "hopscotchd fetch LINK"`)
		if err != nil {
			return err
		}
		return run(ctx, network)
	}
}

// readyToSign comes just before a command leaves a signature in a role's directory, which cannot be taken back.
func readyToSign(ctx context.Context, dir string) error {
	if ctx.Err() != nil {
		return errors.New("interrupted, so nothing was signed")
	}
	return cli.BecomeOwner(dir)
}

func addOperatorKeyFlag(fs *cli.Flags) *string {
	return fs.String("operator-key", "", "the `FILE` with the secret that all your portals share")
}

// eachFlag declares a flag that may be repeated, or hold items separated by commas.
func eachFlag(fs *cli.Flags, name, usage string, take func(string) error) {
	fs.Func(name, usage+" (repeatable)", func(s string) error {
		for text := range strings.SplitSeq(s, ",") {
			if err := take(strings.TrimSpace(text)); err != nil {
				return err
			}
		}
		return nil
	})
}

// listFlag is eachFlag, for items that go in a list.
func listFlag[T any](fs *cli.Flags, list *[]T, name, usage string, parse func(string) (T, error)) {
	eachFlag(fs, name, usage, func(text string) error {
		item, err := parse(text)
		*list = append(*list, item)
		return err
	})
}

// countFlag declares a flag whose default is in *n.
func countFlag(fs *cli.Flags, n *uint32, name, usage string) {
	fs.Func(name, usage, func(s string) error {
		given, err := strconv.ParseUint(s, 10, 32)
		if err != nil {
			return fmt.Errorf("write a whole number up to %d", ^uint32(0))
		}
		*n = uint32(given)
		return nil
	})
	fs.Lookup(name).DefValue = fmt.Sprint(*n)
}

// anyText is for items that are checked where they are used.
func anyText(s string) (string, error) { return s, nil }

// readDescriptor takes a file's path, or a descriptor's text.
func readDescriptor(path string) (founding.Descriptor, error) {
	if strings.HasPrefix(strings.ToLower(path), founding.DescriptorScheme) {
		return founding.ParseDescriptor([]byte(path))
	}
	return cli.ParseFile(path, founding.ParseDescriptor, `have its owner make a descriptor with "hopscotchd keygen"`)
}

func printJSON(v any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}
