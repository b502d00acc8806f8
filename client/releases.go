package client

import (
	"context"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/release"
)

// ReleaseWays is for the program hopscotch, which updates itself. It returns a function that lists the ways
// to the network's copies of a release. They need no relay, and work however old the Client is.
func (c *Client) ReleaseWays() func() []release.Way { return c.inner.ReleaseWays() }

// FetchRosters lets ReleaseWays know which release the council has named. Call it only on a Client that is not to connect.
func (c *Client) FetchRosters(ctx context.Context) { c.inner.FetchRosters(ctx) }

// Suits reports whether a hopscotch:// link would leave a person's own choices as they are. It would if the
// Store has no network, or has that one and uses no private relay. Give a link that came with an app only then.
func Suits(link string, s Store) bool {
	parsed, err := record.ParseLink(link)
	if err != nil {
		return false
	}
	saved, err := s.Load()
	if err != nil {
		return false
	}
	w, err := wallet.Decode(saved)
	return err == nil && !w.Private && (len(w.Rosters) == 0 || w.Rosters[0].Hash() == parsed.Network)
}

// Reads reports whether this version can use what a Store has saved, as a later one may have written that.
func Reads(saved []byte) bool {
	_, err := wallet.Decode(saved)
	return err == nil
}
