package tunnel

import (
	"context"
	"encoding/binary"
	"io"
	"time"

	"example.com/hopscotch/internal/proto/timebound"
)

// timeTarget is the target of a stream that asks the portal for the time.
const timeTarget = ""

// A timeAnswer is in milliseconds since 1970. Both are zero if the portal does not know.
type timeAnswer struct{ Earliest, Latest int64 }

// Time returns what the portal knows of the network's time, which may be
// nothing. The answer comes on a new stream, so it is no older than the call.
func (c *Client) Time(ctx context.Context) (span timebound.Span, err error) {
	stream, err := c.Open(ctx, timeTarget)
	if err != nil {
		return span, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Abort)()
	var a timeAnswer
	if err := binary.Read(stream, binary.BigEndian, &a); err != nil {
		return span, err
	}
	return timebound.Span{Earliest: time.UnixMilli(a.Earliest), Latest: time.UnixMilli(a.Latest)}, nil
}

func (s *Server) tellTime(stream io.WriteCloser) {
	defer stream.Close()
	var span timebound.Span
	if s.cfg.Time != nil {
		span = s.cfg.Time()
	}
	binary.Write(stream, binary.BigEndian, timeAnswer{max(span.Earliest.UnixMilli(), 0), max(span.Latest.UnixMilli(), 0)})
}
