package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"time"

	"example.com/hopscotch/internal/varnia/model"
	"example.com/hopscotch/internal/varnia/scenario"
)

// runPredict prints the closed-form bound for a scenario, or for Varnia and a
// censor described by flags.
func runPredict(_ context.Context, args []string) error {
	flags := flag.NewFlagSet("predict", flag.ContinueOnError)
	flags.Usage = func() {
		fmt.Fprintln(flags.Output(), "Usage: varnia predict [SCENARIO.toml] [flags]\nFlags override the scenario. Without one, the network is Varnia.")
		flags.PrintDefaults()
	}
	sc := &scenario.Scenario{}
	t := model.Threat{Days: 30, Relays: 40_000, Clients: 2_000_000, Churn: 0.2, AskRate: 1, Turnover: 0.01, BuyingDays: math.Inf(1)}
	opt := settingsFlag(flags)
	numbers := threatFlags(flags, &t)
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() > 0 {
		path, err := parseWithPath(flags, "SCENARIO.toml", args)
		if err != nil {
			return err
		}
		if sc, err = scenario.Load(path); err != nil {
			return err
		}
		t = model.ThreatOf(sc)
		if _, err := parseWithPath(flags, "SCENARIO.toml", args); err != nil { // again, so that flags win
			return err
		}
	}
	for _, n := range numbers {
		if !(*n >= 0) || !(t.Relays >= 1) || math.IsInf(t.Days+t.Relays+t.Identities+t.PerDay+t.Churn, 0) {
			return errors.New("give at least one relay, and only finite numbers that are not negative")
		}
	}
	_, set, err := model.Settings(sc, *opt)
	if err != nil {
		return err
	}
	p := model.Predict(set, t)
	fmt.Printf("Share of live relays that the censor can expect to know, over %.4g days, at most:\n", t.Days)
	fmt.Printf("  peak %.2f%%, mean %.2f%%, final %.2f%%\n", 100*p.Peak, 100*p.Mean, 100*p.Final)
	fmt.Printf("The identities that it starts with can cut off %.2f%% of users, until they move.\n", 100*p.CutOff)
	return nil
}

// threatFlags adds a flag for each part of a threat, and returns those that are numbers.
func threatFlags(flags *flag.FlagSet, t *model.Threat) (numbers []*float64) {
	number := func(p *float64, name, usage string) {
		flags.Float64Var(p, name, *p, usage)
		numbers = append(numbers, p)
	}
	number(&t.Days, "days", "length of the period")
	number(&t.Relays, "relays", "live relays")
	number(&t.Clients, "clients", "honest clients")
	number(&t.Churn, "churn", "share of relays replaced a day")
	number(&t.AskRate, "asks", "asks by each client a day")
	number(&t.Turnover, "turnover", "share of clients replaced a day")
	number(&t.Identities, "identities", "identities that the censor starts with")
	number(&t.PerDay, "per-day", "puzzles that it buys a day")
	number(&t.BuyingDays, "buying-days", "days for which it buys")
	number(&t.Silent, "silent-days", "days before it starts to block")
	// These five strategies are off so that the default is the plainest censor; turn on those that you fear. The figures are
	// the model's shares of relays known (journal 407). At 5,000 puzzles a day, grinding took the mean from 3.3% to 8.8%.
	flags.BoolVar(&t.Grind, "grind", false, "it buys on every rung, and not only on the first")
	// In a tenth of Varnia, as above, it took grinding's 8.8% to 9.3%, and at 200,000 puzzles a day 16.0% to 76.3%
	// (journal 305, 407).
	flags.BoolVar(&t.Squat, "squat", false, "it buys in bursts, to have homes to itself")
	// Not measured alone. With two other strategies, 5,000 identities peaked at 6.8%, against 11.6% (journal 407).
	flags.BoolVar(&t.Ride, "ride", false, "it spends three fifths of its puzzles inside the crowds that it causes")
	// It took the peak for 5,000 identities from 11.6% to 37.0% (journal 303, 407).
	flags.BoolVar(&t.Follow, "follow", false, "it follows blocked users at the border")
	// It took that peak to 23.2% with a minute, and to 35.9% with 12 hours (journal 407).
	flags.DurationVar(&t.KnockFor, "knock-for", time.Duration(0), "it can silence the relays that it knows for this long")
	return numbers
}
