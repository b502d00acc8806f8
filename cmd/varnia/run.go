package main

import (
	"context"
	"errors"
	"flag"
	"fmt"

	"example.com/hopscotch/internal/varnia/scenario"
)

// runRun runs one scenario, and writes its report.
func runRun(ctx context.Context, args []string) error {
	flags := flag.NewFlagSet("run", flag.ContinueOnError)
	out := flags.String("out", "", "`directory` for the report (required)")
	opt, cfg := modelFlags(flags), addLiveFlags(flags)
	path, err := parseWithPath(flags, "SCENARIO.toml", args)
	if err != nil {
		return err
	}
	if *out == "" {
		return errors.New("say where the report goes, with --out DIR")
	}
	sc, err := scenario.Load(path)
	if err != nil {
		return err
	}
	if sc.Mode == scenario.Live {
		return runLive(ctx, sc, *out, *cfg)
	}
	r, err := runModel(ctx, sc, *opt)
	if err != nil {
		return err
	}
	if err := r.Write(*out); err != nil {
		return err
	}
	fmt.Print(r)
	return r.Err()
}
