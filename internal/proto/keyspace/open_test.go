package keyspace_test

import (
	"testing"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
)

func TestAnyMajorityOfAShardsNodesCanAnswer(t *testing.T) {
	knownbug.Open(t, 1421, "cannot answer")
	for nodes := 1; nodes <= record.Replicas; nodes++ {
		serving, down := len(keyspace.Proof{Replicas: make([]record.Peer, nodes)}.Serving()), (nodes-1)/2
		if serving-down <= serving/2 {
			t.Errorf("some %d nodes of %d cannot answer", nodes-down, nodes)
		}
	}
}
