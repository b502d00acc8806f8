package cli

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// Flags are a command's flags. Each is taken from the command line, or else the
// environment, or else the config file.
type Flags struct {
	*flag.FlagSet
	Required []string // the names of those that must not be empty
	// Misread, if not nil, is given the error if the flags cannot be understood, and returns the one to report.
	Misread func(error) error

	args   []string // as parse was given them
	wanted string
	role   string  // if the command keeps running
	config *Config // as it was read, or was handed over by a restart
}

var (
	word = regexp.MustCompile(`^[a-zA-Z][a-z-]{0,23}$`)
	// These match the errors of package flag, which repeat what was typed.
	unknownFlag = regexp.MustCompile(`(?s)^(?:flag provided but not defined|bad flag syntax): -+(.*)`)
	badValue    = regexp.MustCompile(`^invalid (?:boolean )?value "(?:[^"\\]|\\.)*" for (?:flag )?-`)
)

// ifAWord returns what the user typed only if that cannot be part of a link.
func ifAWord(typed string) string {
	if word.MatchString(typed) {
		return typed
	}
	return "[hidden]"
}

// reword spells flags the way that --help does, and leaves values out.
func reword(err error) string {
	if found := unknownFlag.FindStringSubmatch(err.Error()); found != nil {
		return "there is no flag --" + ifAWord(found[1])
	}
	return strings.Replace(badValue.ReplaceAllString(err.Error(), "invalid value for --"), "flag needs an argument: -", "a value must follow --", 1)
}

// parse allows flags after positional arguments, as in "relay LINK --dir D".
func (fs *Flags) parse(args []string, wanted string) error {
	fs.SetOutput(io.Discard)
	fs.args, fs.wanted = args, wanted
	config := fs.String("config", "", "read flags from `FILE`, one \"name value\" to a line")
	var positional []string
	err := fs.Parse(args)
	for ; err == nil && fs.NArg() > 0; err = fs.Parse(fs.Args()[1:]) {
		positional = append(positional, fs.Arg(0))
	}
	if err == nil {
		err = cmp.Or(fs.Parse(append([]string{"--"}, positional...)), fs.readEnvironment())
	}
	if err == nil && *config != "" {
		err = fs.readConfig(*config)
	}
	most, optional, repeatable := len(strings.Fields(wanted)), strings.HasPrefix(wanted, "["), strings.HasSuffix(wanted, "...")
	switch {
	case errors.Is(err, flag.ErrHelp):
		return err
	case err != nil:
		return Usagef("%s", reword(err))
	case fs.NArg() > most && !repeatable:
		return Usagef("unexpected argument: it takes %d beside its flags, and was given %d; put quotes around one that has spaces", most, fs.NArg())
	case fs.NArg() < most && !optional:
		return Usagef("the argument %s is missing", wanted)
	}
	return fs.Require(fs.Required...)
}

// Require returns an error for the first of the named flags that is empty.
func (fs *Flags) Require(names ...string) error {
	for _, name := range names {
		if f := fs.Lookup(name); f.Value.String() == "" {
			placeholder, usage := flag.UnquoteUsage(f)
			return Usagef("--%s %s is required: %s", name, placeholder, usage)
		}
	}
	return nil
}

func (fs *Flags) printHelp() {
	fmt.Println("Flags:")
	fs.VisitAll(func(f *flag.Flag) {
		placeholder, usage := flag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false"}, f.DefValue) {
			usage += " (default " + f.DefValue + ")"
		}
		fmt.Printf("  %-24s %s\n", "--"+f.Name+" "+placeholder, usage)
	})
	fmt.Println("\nAny flag can also be set in the environment: --log-level as HOPSCOTCH_LOG_LEVEL.")
}

// Address declares a flag of the form host:port, whose default is in *addr. The host may be empty.
func (fs *Flags) Address(addr *string, name, usage string) { fs.Var((*address)(addr), name, usage) }

type address string

func (a *address) String() string { return string(*a) }

func (a *address) Set(s string) error {
	*a = address(s)
	return CheckAddress(s)
}

// CheckAddress fails unless s has the form host:port.
func CheckAddress(s string) error {
	_, port, _ := net.SplitHostPort(s)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return errors.New("write it as host:port, such as 192.0.2.1:443")
	}
	return nil
}

// Size declares a flag for a number of bytes, such as 500GB, or "none" for 0.
func (fs *Flags) Size(size *int64, name, usage string) {
	units := map[string]float64{"B": 1, "KB": 1e3, "MB": 1e6, "GB": 1e9, "TB": 1e12}
	fs.Func(name, usage, func(s string) error {
		if s == "none" {
			*size = 0
			return nil
		}
		number := strings.TrimRightFunc(s, unicode.IsLetter)
		if slices.Contains([]string{"Kb", "Mb", "Gb", "Tb"}, s[len(number):]) {
			return errors.New("that reads as bits, and sizes are in bytes: for 40 megabits write 5MB")
		}
		n, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
		n *= units[strings.ToUpper(s[len(number):])]
		if err != nil || !(n >= 1 && n < 1e18) {
			return errors.New("write a number and one of B, KB, MB, GB or TB, such as 500GB")
		}
		*size = int64(n)
		return nil
	})
}
