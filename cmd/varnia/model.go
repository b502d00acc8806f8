package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"strings"

	"example.com/hopscotch/internal/seating"
	"example.com/hopscotch/internal/varnia/model"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// modelFlags adds the flags that only a model understands.
func modelFlags(flags *flag.FlagSet) *model.Options {
	opt := settingsFlag(flags)
	// For comparing designs only, so off. With 5,000 identities a censor knew at most 11.5% of the relays in Hopscotch, 40% in
	// the ring, and 93% when they rotate (journal 407).
	flags.StringVar((*string)(&opt.Design), "baseline", "", "model another design: ring, or rotating (new relays every epoch)")
	// Off, since a relay that is knocked out altogether reveals at least as much (journal 901). Use it before changing PortalRefills.
	flags.BoolVar(&opt.ShutPorts, "shut-ports", false, "have knock_out only shut ports, so that portals give the relays up")
	// Off for the same reason (journal 946). Use it before changing the budgets for spent relays. The default caps last 28h.
	flags.Float64Var(&opt.LongFaults, "long-faults", 0, "have this `share` of asks pay to leave a sound relay")
	flags.DurationVar(&opt.Drain, "drain", 0, "have knock_out use up monthly caps instead, each in this long")
	return opt
}

func settingsFlag(flags *flag.FlagSet) *model.Options {
	opt := &model.Options{}
	// Tries other settings of seating, as in journal 021 and 104. Off, so that a model shows what is shipped; use it before
	// changing one. It has no gain of its own to measure.
	flags.Func("settings", "change seating's settings in a model, as `JSON` such as '{\"Reserve\": 1500}'", func(text string) error {
		opt.Tune = func(set *seating.Settings) error {
			decoder := json.NewDecoder(strings.NewReader(text))
			decoder.DisallowUnknownFields()
			return decoder.Decode(set)
		}
		return opt.Tune(new(seating.Settings))
	})
	return opt
}

// runModel runs a model, with a progress bar on standard error.
func runModel(ctx context.Context, sc *scenario.Scenario, opt model.Options) (*report.Report, error) {
	const width = 40
	shown := 0
	fmt.Fprintf(os.Stderr, "modelling |%s|\n          |", strings.Repeat("-", width))
	opt.Progress = func(done float64) {
		for ; shown < int(done*width+0.5); shown++ {
			fmt.Fprint(os.Stderr, "#")
		}
	}
	defer fmt.Fprintln(os.Stderr, "|")
	return model.Run(ctx, sc, opt)
}
