package main

import (
	"context"
	"flag"
	"fmt"

	"example.com/hopscotch/internal/varnia/check"
)

func runPlot(_ context.Context, args []string) error {
	dir, err := parseWithPath(flag.NewFlagSet("plot", flag.ContinueOnError), "DIR", args)
	if err != nil {
		return err
	}
	r, err := check.Dir(dir)
	if err != nil {
		return err
	}
	_, err = fmt.Print(r.WaitsSVG())
	return err
}
