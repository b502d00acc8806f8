package main

import (
	"context"
	"flag"
	"fmt"

	"example.com/hopscotch/internal/varnia/check"
)

func runCheck(_ context.Context, args []string) error {
	dir, err := parseWithPath(flag.NewFlagSet("check", flag.ContinueOnError), "DIR", args)
	if err != nil {
		return err
	}
	r, err := check.Dir(dir)
	if err != nil {
		return err
	}
	fmt.Print(r)
	return r.Err()
}
