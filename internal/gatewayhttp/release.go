package gatewayhttp

import (
	"context"
	"errors"
	"time"

	"example.com/hopscotch/internal/proto/release"
)

// releaseWork is the longest that a server holds a stranger's request for a release.
const releaseWork = 2 * time.Second

// ReleaseWay returns the way to the releases at the Client's gateway or lifeline.
func (c *Client) ReleaseWay(name string, direct bool) release.Way {
	return c.SignedReleaseWay(name, direct, release.Ask.Encode)
}

// SignedReleaseWay is ReleaseWay for a server, which makes each request itself.
func (c *Client) SignedReleaseWay(name string, direct bool, request func(release.Ask) []byte) release.Way {
	way := release.Way{Name: name, Direct: direct, Piece: release.MaxPiece}
	if c.MayFreeze() {
		way.Piece = release.SmallPiece
	}
	way.Get = func(ctx context.Context, a release.Ask) ([]byte, error) {
		answer, err := c.Post(ctx, request(a), releaseWork)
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
