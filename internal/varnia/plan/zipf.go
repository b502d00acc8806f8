package plan

import (
	"math"
	"math/rand/v2"
	"slices"
)

// A Zipf draws from some of the numbers below n, each i with weight 1/(i+1)^s.
type Zipf struct {
	first, step int
	sums        []float64
	// Share is the part of all n numbers' weight that these have.
	Share float64
}

// NewZipf returns a Zipf over first, first+step, and so on.
func NewZipf(n, first, step int, s float64) Zipf {
	z := Zipf{first: first, step: step}
	var ours, all float64
	for i := range n {
		weight := math.Pow(float64(i+1), -s)
		if all += weight; i%step == first {
			ours += weight
			z.sums = append(z.sums, ours)
		}
	}
	if ours > 0 {
		z.Share = ours / all
	}
	return z
}

// Draw returns one number. Share must be above zero.
func (z Zipf) Draw(rng *rand.Rand) int {
	i, _ := slices.BinarySearch(z.sums, rng.Float64()*z.sums[len(z.sums)-1])
	return z.first + i*z.step
}
