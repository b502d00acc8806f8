package gatewayhttp

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/proto/release"
)

// releaseWork is the longest that a server holds a request for a release.
const releaseWork = 2 * time.Second

// ReleaseWay returns the way to the releases at the Client's gateway or lifeline.
func (c *Client) ReleaseWay(name string, direct bool) release.Way {
	way := release.Way{Name: name, Direct: direct, Piece: release.MaxPiece}
	if c.MayFreeze() {
		way.Piece = release.SmallPiece
	}
	way.Get = func(ctx context.Context, a release.Ask) ([]byte, error) {
		answer, err := c.Post(ctx, a.Encode(), releaseWork)
		busy, isBusy := errors.AsType[*BusyError](err)
		if isBusy && (busy.RetryAfter <= busyWait || busy.Doubtful && busy.RetryAfter <= DoubtFor) { // One that asks for longer is left for the next.
			return nil, release.ErrBusy
		} else if err != nil {
			c.NoteStall()
			return nil, err
		}
		return release.Open(answer)
	}
	return way
}
