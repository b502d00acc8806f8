package clienttest

import (
	"cmp"
	"time"

	"example.com/hopscotch/client/internal/discover"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
)

// A Lookup is what one lookup, or one answer of the council, showed an identity.
type Lookup struct {
	Identity *Identity
	Epoch    *keyspace.Epoch // nil if it failed before it had the header
	Row      *keyspace.Row   // nil then too, and if Council is set
	Council  bool            // the relays came from the council, not from replicas
	Relays   []record.Relay
	Majority bool
	Bytes    int
	Took     time.Duration
	Err      error
}

// A Claim is the outcome of offering a voucher, or of checking in.
type Claim struct {
	Key      record.Key
	Voucher  *record.Voucher // nil in a check-in
	From     *Identity       // what a move left
	Identity *Identity       // nil if it failed
	Took     time.Duration
	Err      error
}

// Audit has a client show each of its lookups, and each claim that may have given it a home.
func Audit(cfg *Config, onLookup func(Lookup), onClaim func(Claim)) {
	cfg.OnLookup = func(id *Identity, r discover.Result, err error, took time.Duration) {
		l := Lookup{Identity: id, Row: r.Row, Relays: r.Relays, Majority: r.Majority, Bytes: r.Bytes, Took: took, Err: err}
		if r.Row != nil {
			l.Epoch = r.Row.Epoch()
		}
		onLookup(l)
	}
	cfg.OnClaim = func(q discover.Claim, a discover.Answer, err error, took time.Duration) {
		switch {
		case q.Offer == nil && q.Complaint == nil:
			onClaim(Claim{Key: q.Identity.Seed.Signer().Key(), Identity: a.Identity, Took: took, Err: err})
		case q.Offer != nil && (a.Identity != nil || err != nil):
			onClaim(Claim{Key: q.Offer.Voucher.Key, Voucher: &q.Offer.Voucher, From: q.Identity, Identity: a.Identity, Took: took, Err: err})
		}
		if len(a.Relays) > 0 {
			onLookup(Lookup{Identity: cmp.Or(a.Identity, q.Identity), Epoch: a.Epoch, Council: true, Relays: a.Relays, Took: time.Since(a.Judged)})
		}
	}
}
