package clienttest

import (
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
)

// A Lookup is what one lookup, or one answer of the council, showed an identity.
type Lookup struct {
	Identity  *Identity
	Epoch     *keyspace.Epoch // nil if it failed before it had the header
	Shard     *keyspace.Shard // nil then too, and if Council is set
	Council   bool            // the relays came from the council, not from replicas
	Relays    []record.Relay
	Majority  bool
	Bytes     int
	Judged    time.Time // when the leases were, unless Council is set
	Rechecked time.Time // when they were last looked at, unless the relays are only to be dialled
	Latest    time.Time // that the client takes the time to be now
	Took      time.Duration
	Err       error
}

// A HomeOutcome is the outcome of offering a voucher, or of checking in.
type HomeOutcome struct {
	Key      record.Key
	Voucher  *record.Voucher // nil in a check-in
	From     *Identity       // what a move left
	Evidence string          // on which it did
	Identity *Identity       // nil if it failed
	Took     time.Duration
	Err      error
}

// Audit has a client show each of its lookups, and each home request that may have given it a home.
func Audit(cfg *Config, onLookup func(Lookup), onHomeRequest func(HomeOutcome)) {
	cfg.OnLookup = func(id *Identity, r discover.Result, err error, took time.Duration) {
		l := Lookup{Identity: id, Shard: r.Shard, Relays: r.Relays, Majority: r.Majority, Bytes: r.Bytes, Took: took, Err: err}
		l.Judged, l.Rechecked, l.Latest = r.Judged, r.Rechecked, r.Latest()
		if r.Shard != nil {
			l.Epoch = r.Shard.Epoch()
		}
		onLookup(l)
	}
	shown := func(id *Identity, s discover.Shown) {
		if len(s.Relays) > 0 {
			onLookup(Lookup{Identity: id, Epoch: s.Epoch, Council: true, Relays: s.Relays, Took: time.Since(s.Judged)})
		}
	}
	cfg.OnStanding = func(id *Identity, s discover.Standing) { shown(id, s.Shown) }
	cfg.OnHomeRequest = func(q discover.HomeRequest, a discover.Answer, err error, took time.Duration) {
		if q.Offer == nil {
			onHomeRequest(HomeOutcome{Key: q.Identity.Seed.Signer().Key(), Identity: a.Identity, Took: took, Err: err})
		} else {
			onHomeRequest(HomeOutcome{Key: q.Offer.Voucher.Key, Voucher: &q.Offer.Voucher, From: q.Identity, Evidence: q.Evidence, Identity: a.Identity, Took: took, Err: err})
		}
		shown(a.Identity, a.Shown)
	}
}
