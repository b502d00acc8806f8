package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/peterbourgon/ff/v3"
)

// A usageError is a mistake on the command line.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// run takes each flag from the command line, or else the environment, or else
// the config file.
func (c command) run(ctx context.Context, args []string) error {
	fs := flag.NewFlagSet(c.name, flag.ContinueOnError)
	fs.SetOutput(io.Discard)
	act := c.setup(fs)
	fs.String("config", "", "read flags from `FILE`, one \"name value\" to a line")

	positional, err := parseMixed(fs, args)
	if errors.Is(err, flag.ErrHelp) {
		c.printHelp(os.Stdout, fs)
		return nil
	}
	if err == nil {
		err = ff.Parse(fs, nil, ff.WithEnvVarPrefix("HOPSCOTCH"),
			ff.WithConfigFileFlag("config"), ff.WithConfigFileParser(ff.PlainParser))
	}
	if err != nil {
		return usageError{reword(err)}
	}
	if most := len(strings.Fields(c.args)); len(positional) > most && !strings.Contains(c.args, "...") {
		return usagef("unexpected argument %q", positional[most])
	}
	return act(ctx, positional)
}

// reword spells flags in package flag's errors the way that --help does.
func reword(err error) error {
	return errors.New(strings.NewReplacer(
		"flag provided but not defined: -", "there is no flag --",
		"flag needs an argument: -", "a value must follow --",
		" for flag -", " for --",
	).Replace(err.Error()))
}

// parseMixed allows flags after positional arguments, as in "relay LINK --dir D".
func parseMixed(fs *flag.FlagSet, args []string) (positional []string, err error) {
	for {
		if err := fs.Parse(args); err != nil || fs.NArg() == 0 {
			return positional, err
		}
		positional, args = append(positional, fs.Arg(0)), fs.Args()[1:]
	}
}

func (c command) printHelp(w io.Writer, fs *flag.FlagSet) {
	fmt.Fprintf(w, "Usage: %s\n\n%s\n\nFlags:\n", strings.TrimSpace("hopscotch "+c.name+" [flags] "+c.args), strings.TrimSpace(c.help))
	fs.VisitAll(func(f *flag.Flag) {
		placeholder, usage := flag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false"}, f.DefValue) {
			usage += " (default " + f.DefValue + ")"
		}
		fmt.Fprintf(w, "  %-24s %s\n", "--"+f.Name+" "+placeholder, usage)
	})
	fmt.Fprint(w, "\nAny flag can also be set in the environment: --log-level as HOPSCOTCH_LOG_LEVEL.\n")
}

// require returns an error for the first of the named flags that is empty.
func require(fs *flag.FlagSet, names ...string) error {
	for _, name := range names {
		if f := fs.Lookup(name); f.Value.String() == "" {
			placeholder, usage := flag.UnquoteUsage(f)
			return usagef("--%s %s is required: %s", name, placeholder, usage)
		}
	}
	return nil
}

// An address is a flag value of the form host:port. The host may be empty.
type address string

func addressFlag(fs *flag.FlagSet, name, value, usage string) *string {
	fs.Var((*address)(&value), name, usage)
	return &value
}

func (a *address) String() string { return string(*a) }

func (a *address) Set(s string) error {
	s, err := parseAddress(s)
	*a = address(s)
	return err
}

func parseAddress(s string) (string, error) {
	_, port, _ := net.SplitHostPort(s)
	if _, err := parsePort(port); err != nil {
		return "", errors.New("write it as host:port, such as 192.0.2.1:443")
	}
	return s, nil
}

func parsePort(s string) (uint16, error) {
	port, err := strconv.ParseUint(s, 10, 16)
	if err != nil {
		return 0, errors.New("a port is a number up to 65535")
	}
	return uint16(port), nil
}

// listFlag declares a flag that may be repeated, or hold items separated by commas.
func listFlag[T any](fs *flag.FlagSet, list *[]T, name, usage string, parse func(string) (T, error)) {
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

// sizeFlag declares a flag for a number of bytes, such as 500GB.
func sizeFlag(fs *flag.FlagSet, size *int64, name, usage string) {
	units := map[string]float64{"B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12}
	fs.Func(name, usage, func(s string) error {
		number := strings.TrimRightFunc(s, unicode.IsLetter)
		n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		n *= units[strings.ToUpper(s[len(number):])]
		if err != nil || !(n >= 1 && n < 1e18) {
			return errors.New("write a number and one of B, KB, MB, GB or TB, such as 500GB")
		}
		*size = int64(n)
		return nil
	})
}

// countFlag declares a flag whose default is in *n.
func countFlag[T uint8 | uint32](fs *flag.FlagSet, n *T, name, usage string) {
	if *n != 0 {
		usage += fmt.Sprintf(" (default %d)", *n)
	}
	fs.Func(name, usage, func(s string) error {
		v, err := strconv.ParseUint(s, 10, 64)
		if *n = T(v); err != nil || uint64(*n) != v {
			return fmt.Errorf("write a whole number up to %d", ^T(0))
		}
		return nil
	})
}
