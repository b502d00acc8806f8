package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/varnia/model"
	"example.com/hopscotch/internal/varnia/report"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A column is one figure of a sweep's table.
type column struct {
	title, format string
	worst         func([]float64) float64
	of            func(*report.Report) float64
}

// figure reads one of a report's figures, scaled. It is NaN if there is none.
func figure(name string, scale float64) func(*report.Report) float64 {
	return func(r *report.Report) float64 {
		if f, ok := r.Figures[name]; ok {
			return scale * float64(f)
		}
		return math.NaN()
	}
}

func percent(name string) func(*report.Report) float64 { return figure(name, 100) }

var highest, lowest = slices.Max[[]float64], slices.Min[[]float64]

var columns = []column{
	{"known, peak", "%.4g%%", highest, func(r *report.Report) float64 { return 100 * r.Known.Peak }},
	{"mean", "%.3g%%", highest, func(r *report.Report) float64 { return 100 * r.Known.Mean }},
	{"bound, peak", "%.3g%%", highest, percent("known_peak_predicted")},
	{"mean", "%.3g%%", highest, percent("known_mean_predicted")},
	{"asks held", "%.2f%%", lowest, percent("asks_held")},
	{"served, worst", "%.1f%%", lowest, func(r *report.Report) float64 { return 100 * r.Served.Worst }},
	{"at the end", "%.1f%%", lowest, func(r *report.Report) float64 { return 100 * r.Served.Final }},
	{"back within 1 h", "%.1f%%", lowest, percent("stranded_served_within_hour")},
	{"asks over 1 min", "%.3f%%", highest, percent("asks_over_a_minute")},
	{"moves", "%.0f", highest, figure("rehops", 1)},
	{"by mistake", "%.0f", highest, figure("mistaken_rehops", 1)},
	{"asks with several", "%.0f", highest, figure("asks_with_several_vouchers", 1)},
	{"sound relays retired", "%.0f", highest, figure("sound_relays_retired", 1)},
	{"rare carrier known", "%.3g%%", highest, percent("rare_carrier_known_mean")},
	{"users a relay, p99", "%.0f", highest, figure("users_per_relay_p99_worst", 1)},
	{"least reserve", "%.1f%%", lowest, percent("reserve_least")},
	{"newcomer's first home clean", "%.0f%%", lowest, percent("newcomers_clear_of_sybils")},
	{"newcomer's wait, p95", "%.0f s", highest, figure("newcomer_seconds_p95", 1)},
	{"p99", "%.0f s", highest, figure("newcomer_seconds_p99", 1)},
	{"moves without a spare", "%.1f%%", highest, percent("moves_without_a_spare")},
	{"a phone's day, mean", "%.0f s", highest, figure("phone_seconds_a_day_mean", 1)},
	{"p99", "%.0f s", highest, figure("phone_seconds_a_day_p99", 1)},
	{"most", "%.0f s", highest, figure("phone_seconds_a_day_most", 1)},
	{"open ports known, peak", "%.3g%%", highest, percent("open_ports_known_peak")},
	{"mean", "%.3g%%", highest, percent("open_ports_known_mean")},
	{"hard NATs served, worst", "%.1f%%", lowest, percent("hard_nat_served_worst")},
	{"at the end", "%.1f%%", lowest, percent("hard_nat_served_final")},
	{"part-timers used on day one", "%.0f%%", lowest, percent("part_timers_used_on_first_day")},
}

// runSweep prints a Markdown table with a row for each scenario, and in each
// column the worst figure of any seed.
func runSweep(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("sweep", flag.ContinueOnError)
	opt := modelFlags(flags)
	seeds := flags.Int("seeds", 5, "number of seeds, counting up from the scenario's own")
	jobs := flags.Int("jobs", max(1, runtime.NumCPU()/2), "runs at a time; one of Varnia takes about 1 GiB")
	turnover := flags.Float64("turnover", -1, "replace each scenario's churn.clients")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if flags.NArg() == 0 || *seeds < 1 || *jobs < 1 {
		return errors.New("usage: varnia sweep [flags] SCENARIO.toml [more scenarios], with at least one seed and one job")
	}
	var scenarios []*scenario.Scenario
	for _, path := range flags.Args() {
		sc, err := scenario.Load(path)
		if err != nil {
			return err
		}
		if *turnover >= 0 {
			sc.Churn.Clients = *turnover
		}
		scenarios = append(scenarios, sc)
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(*jobs)
	reports := make([]*report.Report, len(scenarios)**seeds)
	for i := range reports {
		sc := *scenarios[i / *seeds]
		sc.Seed += int64(i % *seeds)
		group.Go(func() (err error) {
			reports[i], err = model.Run(ctx, &sc, *opt)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return tabulate(reports, *seeds)
}

// tabulate prints the table, and returns any run's broken promise.
func tabulate(reports []*report.Report, seeds int) (err error) {
	titles, rule := "| scenario |", "|---|"
	for _, c := range columns {
		titles, rule = titles+" "+c.title+" |", rule+"---|"
	}
	fmt.Printf("%s\n%s\n", titles, rule)
	for runs := range slices.Chunk(reports, seeds) {
		fmt.Printf("| %s |", runs[0].Name)
		for _, c := range columns {
			var figures []float64
			for _, r := range runs {
				figures = append(figures, c.of(r))
			}
			switch worst := c.worst(figures); {
			case math.IsNaN(worst):
				fmt.Print(" |")
			case math.IsInf(worst, 0):
				fmt.Print(" never |")
			default:
				fmt.Printf(" "+c.format+" |", worst)
			}
		}
		fmt.Println()
		for _, r := range runs {
			if broken := r.Err(); broken != nil {
				err = errors.Join(err, fmt.Errorf("%s, seed %d: %w", r.Name, r.Seed, broken))
			}
		}
	}
	return err
}
