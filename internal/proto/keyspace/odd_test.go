package keyspace_test

import (
	"testing"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
)

// Limit 1421 goes no further than a bare majority of an odd number.
func TestAnyNodesThatShareTwoWithEveryMajorityCanAnswer(t *testing.T) {
	for nodes := 2; nodes <= record.Replicas; nodes++ {
		up := nodes + 2 - keyspace.Majority(nodes)
		serving := len(keyspace.Proof{Replicas: make([]record.Peer, nodes)}.Serving())
		if serving-(nodes-up) < keyspace.Majority(serving) {
			t.Errorf("some %d nodes of %d cannot answer", up, nodes)
		}
	}
}
