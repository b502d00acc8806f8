package discover

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.com/hopscotch/client/internal/wallet"
	"example.com/hopscotch/internal/ask/client/saved"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/lookup"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

// The council draws new keys when its members change, and a home then has a new key too. A client fetches
// that in the days before it is used, or else when a registration needs it.

// unseal decrypts the contacts in an identity's entries. It skips any that its relay sealed wrongly. If it skips one for lack
// of the home's key, it returns the council's key that the grant names. The last few relays that it has opened take no key, and no time.
func (c *Client) unseal(id *wallet.Identity, entries []*record.Entry) (relays []record.Relay, lacking *bls.Key) {
	known := *cmp.Or(c.opened.Load(), new([]record.Opener))
	var latest []record.Opener
	for _, entry := range entries {
		opened := slices.ContainsFunc(id.Keys(), func(key record.HomeKey) bool {
			relay, err := entry.Open(key, known...)
			if err == nil {
				relays, latest = append(relays, relay), append(latest, relay.Opener())
			}
			return err == nil
		})
		if g := entry.Grant(); !opened && !g.Private() && !c.hasKey(id, g.Council) {
			lacking = &g.Council
		}
	}
	if len(relays) > 0 {
		latest = append(latest, known...)
		c.opened.Store(new(latest[:min(len(latest), max(len(relays), saved.MaxRelays))]))
	}
	return relays, lacking
}

// hasKey reports whether an identity has its home's key under one of the council's.
func (c *Client) hasKey(id *wallet.Identity, council bls.Key) bool {
	statement := id.Home.Name().Statement(c.network.ID())
	return slices.ContainsFunc(id.Keys(), func(key record.HomeKey) bool { return council.Verify(statement, key) })
}

// fetchKey returns an identity with its home's key under one of the council's, or else as it was, and why.
func (c *Client) fetchKey(ctx context.Context, id *wallet.Identity, council bls.Key) (*wallet.Identity, error) {
	t := c.newHomeTally(HomeRequest{Identity: id})
	err := c.askCouncil(ctx, t.roster, councilQuery{
		timing: timing{usual: usualCouncilDelay, most: MaxLate},
		request: func() message.Request {
			return &message.AskHomeKey{Council: council, CheckIn: *t.request(c.clock.Now())}
		},
		take:    t.take,
		missing: t.missing,
	})
	if t.certified == nil || t.certified.Home != id.Home {
		if _, hinted := errors.AsType[*RetryError](err); !hinted { // Only the answer to a question may make a client give up its home.
			err = &RetryError{lookup.DefaultHint, NoCouncil}
		}
		return id, err
	}
	if c.onKey != nil {
		c.onKey(t.certified)
	}
	return id.WithKey(t.certified.Key), nil
}

// A keyCheck is when an identity was last known to have all the keys that it will need.
type keyCheck struct {
	home  record.Home
	epoch uint32
}

// PrefetchKeys gets the keys that an identity lacks for its home, so that none is missing if the council is down when it changes over.
// It asks once an epoch, and only if the members have ever changed.
func (c *Client) PrefetchKeys(ctx context.Context, id *wallet.Identity) error {
	check := keyCheck{id.Home, c.Epoch()}
	if last := c.keysChecked.Load(); c.network.NewMembersAfter(0) == nil || last != nil && *last == check {
		return nil
	}
	keys, err := c.councilKeys(ctx)
	for _, council := range slices.Compact([]bls.Key{keys.Present, keys.Newest}) {
		if err == nil && !c.hasKey(id, council) {
			id, err = c.fetchKey(ctx, id, council)
		}
	}
	if err == nil {
		c.keysChecked.Store(&check)
	}
	return err
}

// councilKeys returns what enough members say to include an honest one.
func (c *Client) councilKeys(ctx context.Context) (agreed message.CouncilKeys, _ error) {
	roster, votes := c.network.Roster(), map[message.CouncilKeys]int{}
	err := c.askCouncil(ctx, roster, councilQuery{
		timing:  timing{usual: 200 * time.Millisecond, most: MaxLate},
		request: func() message.Request { return &message.AskCouncilKeys{} },
		take: func(_ record.Member, reply message.Reply) bool {
			var said message.CouncilKeys
			if reply.Decode(&said) != nil {
				return false
			}
			votes[said]++
			if votes[said] > votes[agreed] {
				agreed = said
			}
			return true
		},
		missing: func(int, bool) int { return max(0, roster.HonestAmong()-votes[agreed]) },
	})
	return agreed, err
}
