package cli

import (
	"flag"
	"testing"
)

// Lines are sold by the megabit.
func TestMegabitsAreNotReadAsMegabytes(t *testing.T) {
	for value, want := range map[string]int64{"40MB": 40e6, "40mb": 40e6, "40kB": 40e3, "40Mb": 0, "40 Gb": 0, "40Mbit": 0} {
		var got int64
		fs := Flags{FlagSet: flag.NewFlagSet("", flag.ContinueOnError)}
		fs.Size(&got, "max-rate", "")
		if err := fs.Set("max-rate", value); got != want || (err != nil) != (want == 0) {
			t.Errorf("%s gave %d, and %v", value, got, err)
		}
	}
}
