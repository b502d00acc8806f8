// Package cli is what the programs hopscotch and hopscotchd share: how a command
// line is read, and the directory, key, log and metrics of a running role.
// It trusts the command line, the environment and the local disk.
package cli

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
	"slices"
	"strings"
	"syscall"

	"example.com/hopscotch/internal/phrase"
)

// A Program is a set of commands.
type Program struct {
	Name, About string
	Commands    []Command
	Default     string // the command to run if none is named; without one they are listed
	// HandOver, if not nil, reports whether a newer version has done the command. Dir is its --dir, if it has one.
	HandOver func(ctx context.Context, dir string) (status int, done bool)
	// Keep, if not nil, takes the place of that for a role. It has another version run the role, or calls own, and returns the status.
	Keep func(ctx context.Context, role string, fs *Flags, own func() (status int)) (status int)
}

// A Command is one subcommand.
type Command struct {
	Name    string
	Arg     string // the positional argument: NAME, [NAME] if optional, or NAME... if repeatable
	Summary string // one line, for the list of commands
	Help    string // paragraphs, for --help
	// Setup declares the flags, and returns what to do once they are parsed.
	Setup func(fs *Flags) Action
}

// An Action returns promptly once ctx ends, which SIGTERM and Ctrl-C cause.
type Action func(ctx context.Context) error

// ExitUsage is EX_USAGE, after which deploy/systemd does not restart a role. It
// cannot be the more usual 2, because Go exits with that after a panic.
const ExitUsage = 64

// A usageError is a mistake on the command line.
type usageError struct{ error }

// Usagef returns an error for a mistake on the command line.
func Usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// Main runs the command that the command line names. It exits with 0 for success or
// a clean stop, ExitUsage for a wrong command line, and 1 for any other failure.
func (p Program) Main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if keeper == 0 {
		signal.Notify(interrupts, os.Interrupt)
		context.AfterFunc(ctx, func() { // A second signal ends the process at once.
			signal.Stop(interrupts)
			stop()
		})
	} else {
		go endWithKeeper() // That passes on a signal which a terminal or systemd has sent to both.
	}
	os.Exit(p.runOrRestart(ctx, arguments()))
}

func (p Program) run(ctx context.Context, args []string) (status int) {
	restart.settings = takeSettings()
	isHelp := len(args) > 0 && slices.Contains([]string{"help", "-h", "--help"}, args[0])
	isVersion := len(args) > 0 && (args[0] == "version" || args[0] == "--version")
	if p.Default != "" && !isHelp && !isVersion && (len(args) == 0 || strings.HasPrefix(args[0], "-")) {
		args = append([]string{p.Default}, args...)
	}
	i := slices.IndexFunc(p.Commands, func(c Command) bool { return len(args) > 0 && c.Name == args[0] })
	if i >= 0 {
		return p.runCommand(ctx, p.Commands[i], args)
	}
	status, done := p.handOver(ctx, "")
	switch {
	case done:
		return status
	case isHelp:
		p.printCommands(os.Stdout)
		return 0
	case isVersion:
		fmt.Printf("%s %s %s %s/%s\n", p.Name, Version(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		return 0
	case len(args) > 0:
		fmt.Fprintf(os.Stderr, "%s: unknown command\n\n", p.Name) // What was typed may be a password.
	}
	p.printCommands(os.Stderr)
	return ExitUsage
}

func (p Program) handOver(ctx context.Context, dir string) (status int, done bool) {
	if p.HandOver == nil {
		return 0, false
	}
	return p.HandOver(ctx, dir)
}

func (p Program) runCommand(ctx context.Context, c Command, args []string) (status int) {
	fs := &Flags{FlagSet: flag.NewFlagSet(c.Name, flag.ContinueOnError), config: restart.settings}
	act := c.Setup(fs)
	err := fs.parse(args[1:], c.Arg)
	restart.settings = fs.config
	if err == nil && fs.role != "" && p.Keep != nil {
		return p.Keep(ctx, fs.role, fs, func() int { return p.report(c, fs, args, act(ctx)) })
	}
	dir := ""
	if f := fs.Lookup("dir"); f != nil {
		dir = f.Value.String()
	}
	status, done := p.handOver(ctx, dir) // That may know flags which this version does not.
	if done {
		return status
	}
	if err == nil {
		err = act(ctx)
	} else if fs.Misread != nil && !errors.Is(err, flag.ErrHelp) {
		err = fs.Misread(err)
	}
	return p.report(c, fs, args, err)
}

// report prints how a command has ended, and returns its status.
func (p Program) report(c Command, fs *Flags, args []string, err error) (status int) {
	name := p.Name + " " + c.Name
	switch {
	case errors.Is(err, flag.ErrHelp):
		fmt.Printf("Usage: %s\n\n%s\n\n", strings.TrimSpace(name+" [flags] "+c.Arg), c.Help)
		fs.printHelp()
	case errors.As(err, new(usageError)):
		fmt.Fprintf(os.Stderr, "%s: %v\nRun \"%s --help\" for usage.\n", name, phrase.OfTerminal().Repeat(withoutSecrets(err, args)), name)
		return ExitUsage
	case err != nil:
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, phrase.OfTerminal().Repeat(withoutSecrets(err, args)))
		return 1
	}
	return 0
}

func (p Program) printCommands(w io.Writer) {
	fmt.Fprintf(w, "%s\n\nUsage: %s COMMAND [flags]\n\n", p.About, p.Name)
	for _, c := range append(p.Commands, Command{Name: "version", Summary: "print the version"}) {
		fmt.Fprintf(w, "  %-10s %s\n", c.Name, c.Summary)
	}
	fmt.Fprintf(w, "\nRun \"%s COMMAND --help\" for more.\n", p.Name)
}

// release is set by deploy/release.
var release string

// Version is the release's, or else the tag or commit that the go command stamped on the program.
func Version() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
