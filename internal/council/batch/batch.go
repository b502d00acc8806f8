// Package batch verifies many signatures together, in about a third of the time.
//
// It trusts none of them. A request's verdict never depends on which others share
// its batch, so members that batch differently still agree.
package batch

import (
	"crypto/rand"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"example.com/hopscotch/internal/proto/record"
)

// A Check verifies one request, and leaves each signature to the Verifier. It may be called several times.
type Check func(record.Verifier) error

// One returns the verdict on a request: its signatures pass as a batch, or else one by one. The second
// is not the stricter, since a voucher may have invalid signatures besides enough valid ones.
func One(r *record.Roster, check Check) error {
	if All(r, check) {
		return nil
	}
	return check(record.Key.Verify)
}

// All reports whether every request passes. If it is false, they may still pass One. The roster affects only speed.
func All(r *record.Roster, checks ...Check) bool {
	batch := batches.Get().(*ed25519.BatchVerifier).Reset().ForceNoPublicKeyExpansion()
	defer batches.Put(batch)
	add := func(k record.Key, statement []byte, sig record.Signature) bool {
		if _, member := r.MemberByKey(k); member {
			batch.AddExpanded(expanded(k), statement, sig[:])
		} else {
			batch.Add(k[:], statement, sig[:])
		}
		return true
	}
	for _, check := range checks {
		if check(add) != nil {
			return false
		}
	}
	return batch.VerifyBatchOnly(rand.Reader)
}

var (
	batches    = sync.Pool{New: func() any { return ed25519.NewBatchVerifier() }}
	memberKeys sync.Map // bounded by the rosters
)

// expanded returns a member's key as a point, or nil if it is none. A batch then fails.
func expanded(k record.Key) *ed25519.ExpandedPublicKey {
	known, ok := memberKeys.Load(k)
	if !ok {
		known, _ = ed25519.NewExpandedPublicKey(k[:])
		memberKeys.Store(k, known)
	}
	return known.(*ed25519.ExpandedPublicKey)
}
