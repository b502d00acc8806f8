package main

import (
	"context"
	"encoding/json"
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

func addOperatorKeyFlag(fs *cli.Flags) *string {
	return fs.String("operator-key", "", "the `FILE` with the secret that all your portals share")
}

// listFlag declares a flag that may be repeated, or hold items separated by commas.
func listFlag[T any](fs *cli.Flags, list *[]T, name, usage string, parse func(string) (T, error)) {
	fs.Func(name, usage+" (repeatable)", func(s string) error {
		for text := range strings.SplitSeq(s, ",") {
			item, err := parse(strings.TrimSpace(text))
			if err != nil {
				return err
			}
			*list = append(*list, item)
		}
		return nil
	})
}

// countFlag declares a flag whose default is in *n.
func countFlag(fs *cli.Flags, n *uint32, name, usage string) {
	fs.Func(name, usage, func(s string) (err error) {
		*n, err = parseNumber[uint32](s)
		return err
	})
	fs.Lookup(name).DefValue = fmt.Sprint(*n)
}

func parseNumber[T uint16 | uint32](s string) (T, error) {
	n, err := strconv.ParseUint(s, 10, 64)
	if err != nil || uint64(T(n)) != n {
		return 0, fmt.Errorf("write a whole number up to %d", ^T(0))
	}
	return T(n), nil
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
