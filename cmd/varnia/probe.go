package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"time"

	"example.com/hopscotch/internal/varnia/gather"
	"example.com/hopscotch/internal/varnia/live"
	"example.com/hopscotch/internal/varnia/plan"
)

// runProbe prints one line, by whose first number machines can be sorted. Given hosts, it prints each one's address and line.
func runProbe(ctx context.Context, args []string) error {
	const patience, spins = 3 * time.Minute, 3 * time.Second
	flags := flag.NewFlagSet("probe", flag.ContinueOnError)
	lasts := flags.Duration("for", 20*time.Second, "how long to do work that sleeps and wakes")
	var (
		layout  plan.Layout
		machine int
	)
	addHostFlags(flags, &layout, &machine)
	if err := flags.Parse(args); err != nil {
		return err
	}
	if machine < 0 || machine >= layout.Machines() {
		return errors.New("--index must be this machine's place among the --hosts, from 0")
	}
	ctx, cancel := context.WithTimeout(ctx, patience+spins+*lasts)
	defer cancel()
	meeting := gather.Meeting{Addr: layout.Meeting().String(), Machine: machine, Machines: layout.Machines()}
	if layout.Shared() { // Virtual machines that share a host are slow only when all are busy.
		if _, err := meeting.Meet(ctx); err != nil {
			return err
		}
	}
	p := live.ProbeMachine(spins, *lasts)
	line := fmt.Sprintf("%.2f to count on, of %.2f power, from %d cores of speed %.2f; %.0f%% taken; %d MiB free",
		p.Worth(), p.Power, p.Cores, p.Speed, 100*p.Taken, p.FreeMiB)
	if !layout.Shared() {
		_, err := fmt.Println(line)
		return err
	}
	lines, err := meeting.Swap(ctx, line)
	if err != nil {
		return err
	}
	for i, line := range lines {
		fmt.Println(layout.Hosts[i], line)
	}
	return nil
}
