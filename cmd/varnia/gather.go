package main

import (
	"context"
	"errors"
	"flag"
	"net"
	"time"

	"example.com/hopscotch/internal/varnia/gather"
	"example.com/hopscotch/internal/varnia/plan"
)

// runGather sends this machine's output to the first, or on the first receives the others'.
func runGather(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("gather", flag.ContinueOnError)
	var (
		layout  plan.Layout
		machine int
	)
	addHostFlags(flags, &layout, &machine)
	patience := flags.Duration("patience", 3*time.Minute, "how long to wait for the other machines")
	dir, err := parseWithPath(flags, "DIR", args)
	if err != nil {
		return err
	}
	if machine < 0 || machine >= len(layout.Hosts) {
		return errors.New("give the --hosts and the --index that the run had")
	}
	ctx, cancel := context.WithTimeout(ctx, *patience)
	defer cancel()
	first := layout.Proxy(0).String()
	if machine > 0 {
		return gather.Send(ctx, first, machine, dir)
	}
	ln, err := net.Listen("tcp", first)
	if err != nil {
		return err
	}
	return gather.Receive(ctx, ln, layout.Machines(), dir)
}
