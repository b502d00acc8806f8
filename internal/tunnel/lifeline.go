package tunnel

import (
	"context"
	"crypto/rand"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// lifelineMargin is lateMargin for a lifeline, whose bytes come in whole answers, and wait for their turn.
const lifelineMargin = 2 * time.Second

// DialOver is [Dial] for a lifeline. Open returns a stream to one of the operator's portals, which begins with first.
func DialOver(ctx context.Context, open func(first []byte) (net.Conn, error), operator record.Key) (*Conn, error) {
	began := time.Now()
	var shape carrier.Shape
	rand.Read(shape[:])
	c, err := connect(ctx, open, operator, new(line.Progress))
	if err != nil {
		return nil, err
	}
	c.lateAfter, c.timing = lifelineMargin+time.Since(began), resumable.TimingOf(shape)
	return c.ifVacant()
}
