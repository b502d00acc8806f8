package tls

import (
	"math"
	"math/rand/v2"

	"example.com/hopscotch/internal/carrier"
)

// The least that Chromium sends to open a WebSocket, and that a site answers. Paths and cookies add up to about as much as follows each.
const (
	leastRequest, moreRequest = 470, 1 << 10
	leastAnswer, moreAnswer   = 160, 384
	requestText               = 160 // about what ours needs of that
)

// An early message may be cut if it is over leastCut, and is not padded beyond mostEarly.
const leastCut, mostEarly = 64, 12 << 10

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

// opening returns the size of a side's first message. Small ones are the commoner.
func (z *sizes) opening(least, more int) int {
	if z.early == 0 {
		return z.later.Later(least)
	}
	return between(least, least+more)
}

// turns spreads a dialer's first bytes. So many go in the room that its request has, and the rest after the answer, which
// a browser waits for. Half of dialers pause once more, so that the large messages to come are not always in the same turns.
func (z *sizes) turns(first, room int) (withRequest, pause int) {
	if z.early == 0 || first <= room {
		return first, 0
	}
	return room, rand.N(2) * (room + 1 + rand.N(first-room))
}

// next returns the size of the next message, when need bytes wait. If that is less, the rest must wait.
func (z *sizes) next(need int) int {
	if z.early == 0 {
		return z.later.Later(need)
	}
	z.early--
	if need > leastCut && rand.N(3) == 0 {
		return leastCut + rand.N(need-leastCut)
	}
	return between(need, max(need, min(mostEarly, 3*need+1024)))
}

// between is as likely to return a size in one octave as in another.
func between(least, most int) int {
	return int(float64(least) * math.Pow(float64(most)/float64(least), rand.Float64()))
}
