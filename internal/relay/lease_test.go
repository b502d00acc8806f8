package relay

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

// savedUntil is kept only in memory. A relay that restarts with its clock behind takes the sequence
// number from the record that a replica shows it, but not the expiry, and so supersedes it by a shorter one.
func TestARestartedRelayKeepsItsSavedLease(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Now().Add(-time.Hour)))
	seated := council.Seat(1, 0, record.Region{}, 0, 1)
	start := func() *seat {
		return &seat{
			instance: &instance{relay: &relay{clock: new(host.Host).NewClock()}, Identity: Identity{Signer: seated.Signer, Contact: seated.Contact}},
			network:  council.Network, grant: seated.Registration.Grant, endorsements: seated.Registration.Endorsements, sealed: seated.Registration.Sealed,
		}
	}
	now := time.UnixMilli(time.Now().UnixMilli())
	before := start()
	before.signIfDue(now, false)
	saved := before.pending.entry

	after, behind := start(), now.Add(-9*time.Minute)
	after.signIfDue(behind, false)
	if after.handleReply(record.Key{}, message.Answer(&message.Stored{Newer: saved.Bytes()})) {
		after.pending = nil // as write does
	}
	after.signIfDue(behind, false)
	if e := after.pending.entry; e.Supersedes(saved) && e.Admissible(council.Params(), now) == nil && e.Expires().Before(saved.Expires()) {
		t.Errorf("a saved lease of %v is replaced by one of %v", saved.Expires().Sub(now), e.Expires().Sub(now))
	}
}
