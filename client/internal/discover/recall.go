package discover

import "example.com/hopscotch/internal/proto/keyspace"

// Directory returns what the next run should Recall of the present epoch's directory. Either part may be nil.
func (c *Client) Directory() (*keyspace.Header, *keyspace.Proof) {
	epoch := c.headers[c.Epoch()%2].Load()
	if epoch == nil {
		return nil, nil
	}
	if shard := c.shard.Load(); shard != nil && shard.Epoch().Header().Same(epoch.Header()) {
		return new(epoch.Header()), new(shard.Proof())
	}
	return new(epoch.Header()), nil
}

// Recall takes whatever still verifies of an earlier run's Directory. That spares the first lookup two exchanges in a row.
func (c *Client) Recall(header *keyspace.Header, proof *keyspace.Proof) {
	if header == nil {
		return
	}
	epoch, err := header.Verify(c.network)
	if err != nil {
		return
	}
	c.headers[epoch.Number()%2].Store(epoch)
	c.recalled.Store(epoch)
	if proof != nil {
		shard, _ := epoch.Shard(*proof)
		c.shard.Store(shard)
	}
}

// distrustRecalled reports whether a lookup must be made again, and if so forgets the directory that it used. A restore may have
// voided that since it was saved, and fetching the header is what brings the roster that says so. So a lookup by a
// recalled directory stands only if it finds a relay, and its gateway has the same roster.
func (c *Client) distrustRecalled(l *epochLookup) bool {
	epoch := c.recalled.Load()
	if l.Shard == nil || l.Shard.Epoch() != epoch || l.err != nil {
		return false
	}
	if len(l.Candidates) > 0 && c.gateways.report.Load().roster == c.network.Roster().Version {
		return false
	}
	c.headers[epoch.Number()%2].CompareAndSwap(epoch, nil)
	c.shard.CompareAndSwap(l.Shard, nil)
	return true
}
