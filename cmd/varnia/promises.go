package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"

	"example.com/hopscotch/internal/varnia/trial"
)

func runPromises(ctx context.Context, args []string) (err error) {
	flags := flag.NewFlagSet("promises", flag.ContinueOnError)
	cfg := trial.Config{Progress: os.Stdout}
	flags.StringVar(&cfg.Out, "out", "", "`directory` for the runs and their results (required)")
	only := flags.String("only", "", "run only the trials whose names match a `regexp`")
	flags.IntVar(&cfg.Random, "random", 20, "random schedules to draw, with fresh seeds")
	flags.IntVar(&cfg.Jobs, "jobs", runtime.NumCPU(), "small runs at once; each needs most of a core and 1.5 GiB")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if cfg.Out == "" || cfg.Jobs < 1 || flags.NArg() > 0 {
		return errors.New("usage: varnia promises --out DIR [--only REGEXP] [--random N] [--jobs N]")
	}
	if cfg.Only, err = regexp.Compile(*only); err != nil {
		return fmt.Errorf("--only: %w", err)
	}
	return trial.Run(ctx, cfg)
}
