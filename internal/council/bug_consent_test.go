package council

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/council/state"
	"example.com/hopscotch/internal/proto/record"
)

// An offer that is made to one member alone is never spent, so it can be made again and again.
func TestBugRepeatedOffersCrowdOutConsents(t *testing.T) {
	t.Parallel()
	s := must(state.New(*newWorld(t, 4, testParams()).network.Roster()))
	m := &member{consents: make(outbox[record.Key], outboxSize)}
	want := clients(state.MaxSightings + 10)
	for range outboxSize - len(want) {
		m.consents.add(want[0])
	}
	for _, voucher := range want {
		m.consents.add(voucher)
	}
	for part := range slices.Chunk(want, state.MaxSightings) {
		if got := m.takeConsents(s, 1); !slices.Equal(got, part) {
			t.Fatalf("a report has %d consents, which are not the next %d that differ", len(got), len(part))
		}
	}
}
