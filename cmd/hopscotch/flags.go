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
		return usageError{err}
	}
	if most := len(strings.Fields(c.args)); len(positional) > most && !strings.Contains(c.args, "...") {
		return usagef("unexpected argument %q", positional[most])
	}
	return act(ctx, positional)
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
	_, port, _ := net.SplitHostPort(s)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return errors.New("write it as host:port, such as 192.0.2.1:443")
	}
	*a = address(s)
	return nil
}

// A list is a flag value that may be repeated, or hold several items separated
// by commas.
type list []string

func (l *list) String() string { return strings.Join(*l, ",") }

func (l *list) Set(s string) error {
	for item := range strings.SplitSeq(s, ",") {
		*l = append(*l, strings.TrimSpace(item))
	}
	return nil
}
