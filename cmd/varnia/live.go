package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/hopscotch/internal/varnia/live"
	"example.com/hopscotch/internal/varnia/plan"
	"example.com/hopscotch/internal/varnia/scenario"
	"example.com/hopscotch/internal/varnia/slow"
)

// addLiveFlags declares the flags of a live run.
func addLiveFlags(flags *flag.FlagSet) *live.Config {
	cfg := &live.Config{Progress: os.Stderr}
	flags.StringVar(&cfg.Hopscotch, "hopscotch", "", "live: the hopscotchd `binary` (default: built from this module; with --slow-motion or --profile, the one beside varnia)")
	flags.StringVar(&cfg.HostileCouncil, "hostile-council", "", "live: the `binary` that the censor's council members run")
	flags.StringVar(&cfg.State, "state", "", "live: keep members' disks in `DIR` (default: a temporary one, removed afterwards)")
	// Puts the puzzle in newcomers' waits: it was 29.7 s of a median of 31.5 s (journal 072). Off, since it takes the
	// processors that the run needs; use it to time newcomers, or to test attacks on vouchers.
	flags.BoolVar(&cfg.RealPuzzle, "real-puzzle", false, "live: clients solve the shipped puzzle, at a phone's speed")
	flags.Float64Var(&cfg.CoreScale, "core-scale", 1, "live: multiply the cores of each throttle by this, to suit a slower or faster machine")
	// Brings overload within the generator's reach: seven members on one core served about 50 moves a second (journal 071).
	// Off, since it spoils every other figure; use it to test overload.
	flags.Func("starve", "live: give the processes of a `list` of roles one processor among them all", func(list string) error {
		for word := range strings.SplitSeq(list, ",") {
			role := scenario.Role(word)
			if role == scenario.Relay || !slices.Contains(scenario.Servers.Each(), role) {
				return fmt.Errorf("%q is none of node, gateway, portal and council", word)
			}
			cfg.Starve = append(cfg.Starve, role)
		}
		return nil
	})
	// Lets a few processors play a large country (journal 2362). Off, since it flatters each wait by the time that work and the real
	// network take; use it to rehearse.
	flags.Func("slow-motion", "live: slow every clock by a `schedule` of factors, like 3,10s:12,25s:4; needs the programs of \"varnia build\"", func(text string) (err error) {
		cfg.SlowMotion, err = slow.Parse(text)
		return err
	})
	flags.Float64Var(&cfg.ServerCores, "server-cores", 0, "live: the `cores` of each council member, gateway, portal and lifeline (default: what it would get in real time)")
	// Gives "varnia table" what it needs of each role. Off, since it needs programs that are not the shipped ones, and takes
	// processors from the run; use it to look for a bottleneck (journal 2710).
	flags.DurationVar(&cfg.Profile, "profile", 0, "live: measure what each role waits for, and profile it for so long after the first wave; needs the programs of \"varnia build\"")
	// Off, since a few full machines have voided a run that took 579 core-hours (journal 1110); use it to study a collapse.
	flags.BoolVar(&cfg.Overfull, "overfull", false, "live: go on with a large run although this machine is found too slow or too full for it")
	flags.DurationVar(&cfg.Warmup, "warmup", 0, "live: how long before time zero members start (default: by size)")
	flags.IntVar(&cfg.Layout.Council, "council", 0, "live: council members (default: by size)")
	flags.IntVar(&cfg.Layout.Gateways, "gateways", 0, "live: gateways (default: by size)")
	flags.IntVar(&cfg.Layout.Lifelines, "lifelines", 0, "live: lifelines (default: by size)")
	flags.IntVar(&cfg.Layout.Portals, "portals", 0, "live: portals (default: by size)")

	addHostFlags(flags, &cfg.Layout, &cfg.Machine)
	// Keeps the busiest servers off the crowd's machines. Off, since it needs hosts to spare; use it when some are larger than
	// the rest. Gain not measured; journal 043 and 406 have runs with it.
	flags.IntVar(&cfg.Layout.Large, "large", 0, "live: keep the first `N` hosts for the council, gateways, portals and the censor")
	// Lets a machine of nodes and relays fail without taking its clients, and their asks, out of the count. Off, since it needs hosts
	// to spare; use it when you cut machines' power or links (journal 980).
	flags.IntVar(&cfg.Layout.Inland, "inland", 0, "live: keep the last `N` hosts for the clients")
	flags.Func("powers", "live: share the clients, nodes and relays out by this `list` of what \"varnia probe\" found of each host", func(list string) error {
		for word := range strings.SplitSeq(list, ",") {
			power, err := strconv.ParseFloat(word, 64)
			if err != nil {
				return err
			}
			cfg.Powers = append(cfg.Powers, power)
		}
		return nil
	})
	flags.Func("start", "live: `time` zero on all machines, in Unix seconds or RFC 3339 (default: a warm-up after all are ready)", func(text string) (err error) {
		cfg.Start, err = parseTime(text)
		return err
	})
	// Tests with the kernel's own TCP. Off, since it needs a real slow network or bench/delay, and changed little: a p99 of
	// 1.45 s, against 1.48 s imitated (journal 323). Use it to check the imitation, or to time large pages.
	flags.Func("outside", "live: leave a `list` of server_rtt, client_rtt and loss to the real network", func(list string) error {
		o := &cfg.Outside
		for word := range strings.SplitSeq(list, ",") {
			field := map[string]*bool{"server_rtt": &o.ServerRTT, "client_rtt": &o.ClientRTT, "loss": &o.Loss}[word]
			if field == nil {
				return fmt.Errorf("%q is none of server_rtt, client_rtt and loss", word)
			}
			*field = true
		}
		return nil
	})
	return cfg
}

// addHostFlags declares the flags that say which of several machines this is.
func addHostFlags(flags *flag.FlagSet, l *plan.Layout, machine *int) {
	flags.Func("hosts", "live: all machines' names or addresses, as a `list` with commas, or @FILE", func(list string) (err error) {
		l.Hosts, err = resolveHosts(list)
		return err
	})
	flags.IntVar(machine, "index", 0, "live: this machine's place among the hosts, from 0")
	l.Port = 3000
	flags.Func("port", "live: the first `port` to use on each of several hosts (default 3000)", func(text string) error {
		port, err := strconv.ParseUint(text, 10, 16)
		l.Port = uint16(port)
		return err
	})
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	return time.Parse(time.RFC3339, text)
}

func resolveHosts(list string) (hosts []netip.Addr, err error) {
	if path, ok := strings.CutPrefix(list, "@"); ok {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		list = string(text)
	}
	for _, name := range strings.Fields(strings.ReplaceAll(list, ",", " ")) {
		addrs, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip4", name)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, addrs[0].Unmap())
	}
	return hosts, nil
}

// runLive runs this machine's part and, if that is the whole, checks it.
func runLive(ctx context.Context, s *scenario.Scenario, out string, cfg live.Config) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "varnia-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	cfg.Scenario, cfg.Out, cfg.State, cfg.Part = s, out, cmp.Or(cfg.State, scratch), []string{self, "part"}
	if cfg.Hopscotch == "" && (len(cfg.SlowMotion) > 0 || cfg.Profile > 0) {
		cfg.Hopscotch = filepath.Join(filepath.Dir(self), "hopscotchd")
	}
	if cfg.Hopscotch == "" {
		cfg.Hopscotch = filepath.Join(scratch, "hopscotchd")
		if text, err := exec.CommandContext(ctx, "go", "build", "-o", cfg.Hopscotch, "example.com/hopscotch/cmd/hopscotchd").CombinedOutput(); err != nil {
			return fmt.Errorf("cannot build hopscotchd; run in its source tree, or name it with --hopscotch: %w\n%s", err, text)
		}
	}
	if !cfg.Layout.Shared() {
		cfg.Layout.Octet, cfg.Layout.Port = uint8(2+rand.IntN(250)), uint16(10_000+rand.IntN(6000))
	}
	if err := live.Run(ctx, cfg); err != nil {
		return err
	}
	if cfg.Layout.Machines() > 1 {
		fmt.Println("This machine's part is done. Run \"varnia gather\" on every machine, and then \"varnia check\" on the first.")
		return nil
	}
	return runCheck(ctx, []string{out})
}

// runFault adds a fault that was made from outside to a gathered run's log.
func runFault(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("fault", flag.ContinueOnError)
	var f live.OutsideFault
	kind := flags.String("kind", string(scenario.Partition), "the `kind` of event that it was like")
	flags.Func("machines", "`list` of the indexes of the machines that it hit", func(list string) error {
		for word := range strings.SplitSeq(list, ",") {
			index, err := strconv.Atoi(word)
			if err != nil {
				return err
			}
			f.Machines = append(f.Machines, index)
		}
		return nil
	})
	flags.Func("from", "`time` when it began, in Unix seconds or RFC 3339", func(text string) (err error) {
		f.From, err = parseTime(text)
		return err
	})
	flags.Func("until", "`time` when it ended (default: never)", func(text string) (err error) {
		f.Until, err = parseTime(text)
		return err
	})
	dir, err := parseWithPath(flags, "DIR", args)
	if err != nil {
		return err
	}
	if f.Kind = scenario.Kind(*kind); f.From.IsZero() || len(f.Machines) == 0 {
		return errors.New("say which --machines it hit, and --from when")
	}
	return f.Log(dir)
}
