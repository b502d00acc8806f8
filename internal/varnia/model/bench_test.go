package model

import (
	"testing"

	"example.com/hopscotch/internal/varnia/scenario"
)

// BenchmarkMonth is a month of the whole of Varnia, under daily attack.
func BenchmarkMonth(b *testing.B) {
	sc, err := scenario.Load("../../../scenarios/model/reach/4-daily-grind.toml")
	if err != nil {
		b.Fatal(err)
	}
	sc.Churn.Clients = 0.01
	for b.Loop() {
		if _, err := Run(b.Context(), sc, Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
