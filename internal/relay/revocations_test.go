package relay

import (
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
)

func TestTheNewestRevocationIsSentFirstAndLast(t *testing.T) {
	var all []record.Hash
	for i := range byte(message.MaxRevokedInAll) {
		all = append(all, record.Hash{i})
		batches := revocationBatches(all)
		if !slices.Contains(batches[0], all[i]) || !slices.Contains(batches[len(batches)-1], all[i]) {
			t.Fatalf("the newest of %d waits, or is displaced", len(all))
		}
		sent := slices.Concat(batches...)
		if slices.ContainsFunc(all, func(h record.Hash) bool { return !slices.Contains(sent, h) }) ||
			slices.ContainsFunc(batches, func(b []record.Hash) bool { return len(b) > message.MaxRevoked }) {
			t.Fatalf("of %d some are not sent", len(all))
		}
	}
}
