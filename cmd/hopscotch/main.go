// Hopscotch gets people past a censor through volunteers' relays, while
// limiting how many of those relays the censor can learn. This one binary runs
// every role; "hopscotch help" lists them.
//
// The package holds flags and wiring only.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"example.com/hopscotch/internal/pt"
)

// A command is one subcommand.
type command struct {
	name    string
	args    string // the positional arguments, as shown in the usage line
	summary string // one line, for the list of commands
	help    string // paragraphs, for --help
	// setup declares the flags, and returns what to do once they are parsed.
	setup func(fs *flag.FlagSet) action
}

// An action returns promptly once ctx ends, which SIGTERM and Ctrl-C cause.
type action func(ctx context.Context, args []string) error

// A section is the commands that one kind of person needs.
type section struct {
	title    string
	commands []command
}

var sections = []section{
	{"To get online", []command{connectCommand, statusCommand, lookupCommand}},
	{"To volunteer", []command{relayCommand, nodeCommand}},
	{"To run a listed server", []command{gatewayCommand, portalCommand, councilCommand}},
	{"To found and change a network", []command{keygenCommand, foundCommand, showCommand, linkCommand, fetchCommand, amendCommand, approveCommand, restoreCommand}},
	{"Other", []command{demoCommand, versionCommand}},
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(run(ctx, os.Args[1:]))
}

// exitUsage is EX_USAGE, after which deploy/systemd does not restart a role. It
// cannot be the more usual 2, because Go exits with that after a panic.
const exitUsage = 64

// run returns the exit status: 0 for success or a clean stop, exitUsage for a wrong
// command line, and 1 for any other failure.
func run(ctx context.Context, args []string) int {
	if len(args) == 0 && pt.Managed(os.Getenv) {
		args = []string{"connect"}
	}
	if len(args) == 0 {
		printCommands(os.Stderr)
		return exitUsage
	}
	switch args[0] {
	case "help", "-h", "-help", "--help":
		if len(args) == 1 {
			printCommands(os.Stdout)
			return 0
		}
		args = []string{args[1], "--help"}
	case "-version", "--version":
		args = []string{"version"}
	}
	c, ok := findCommand(args[0])
	if !ok {
		fmt.Fprintf(os.Stderr, "hopscotch: unknown command %q\nRun \"hopscotch help\" for the list.\n", args[0])
		return exitUsage
	}
	err := c.run(ctx, args[1:])
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "hopscotch %s: %v\n", c.name, err)
	if errors.As(err, new(usageError)) {
		fmt.Fprintf(os.Stderr, "Run \"hopscotch %s --help\" for usage.\n", c.name)
		return exitUsage
	}
	return 1
}

func findCommand(name string) (command, bool) {
	for _, s := range sections {
		for _, c := range s.commands {
			if c.name == name {
				return c, true
			}
		}
	}
	return command{}, false
}

func printCommands(w io.Writer) {
	fmt.Fprint(w, "Hopscotch gets people past a censor through volunteers' relays.\n\nUsage: hopscotch COMMAND [flags]\n")
	for _, s := range sections {
		fmt.Fprintf(w, "\n%s:\n", s.title)
		for _, c := range s.commands {
			fmt.Fprintf(w, "  %-9s %s\n", c.name, c.summary)
		}
	}
	fmt.Fprint(w, "\nRun \"hopscotch COMMAND --help\" for more.\n")
}

var versionCommand = command{
	name:    "version",
	summary: "print the version",
	help:    "Prints the version of this binary.",
	setup: func(*flag.FlagSet) action {
		return func(context.Context, []string) error {
			fmt.Printf("hopscotch %s %s %s/%s\n", version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return nil
		}
	},
}

// version is the tag or commit that the go command stamped on the binary.
func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
