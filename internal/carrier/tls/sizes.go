package tls

import (
	"math"
	"math/rand/v2"

	"example.com/hopscotch/internal/carrier"
)

// The least that Chromium sends to open a WebSocket, and that a site answers. Paths and cookies add up to about as much as follows each.
const (
	leastRequest, moreRequest = 470, 1 << 10
	leastAnswer, moreAnswer   = 160, 1 << 8
)

// mostEarly is the size beyond which an early message is not padded.
const mostEarly = 12 << 10

// sizes chooses the sizes of the messages that one side sends.
//
// The first is as large as a WebSocket's request, or its answer. The next 16 to 31 carry handshakes, whose lengths are
// the same at every relay. They are cut at random, and padded by a factor: an application's messages spread over orders
// of magnitude, so padding by a sum would leave the larger ones in a narrow band. Later ones follow the shape.
type sizes struct {
	early int
	later *carrier.Sizer
}

func newSizes(shape carrier.Shape, side carrier.Side) sizes {
	if shape.IsFrugal() {
		return sizes{0, shape.Sizer(side)}
	}
	return sizes{16 + rand.N(16), shape.Sizer(side)}
}

// opening returns the size of a side's first message. Half are near the least.
func (z *sizes) opening(least, more int) int {
	if z.early == 0 {
		return z.later.Later(least)
	}
	return least + rand.N(64) + rand.N(2)*rand.N(more)
}

// next returns the size of the next message, when need bytes wait. If that is less, the rest must wait.
func (z *sizes) next(need int) int {
	if z.early == 0 {
		return z.later.Later(need)
	}
	z.early--
	if need > 2*leastAnswer && rand.N(3) == 0 {
		return between(16, need)
	}
	return between(need, max(need, min(mostEarly, 3*need+1024)))
}

// between is as likely to return a size in one octave as in another.
func between(least, most int) int {
	return int(float64(least) * math.Pow(float64(most)/float64(least), rand.Float64()))
}
