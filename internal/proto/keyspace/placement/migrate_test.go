package placement_test

import (
	"fmt"
	"os"
	"testing"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/wire"
)

// The files were written by 2c2c532b. Sixteen nodes now make fewer shards, and twenty as many.
func TestADirectoryFromBeforeEightReplicasKeepsItsShards(t *testing.T) {
	for _, nodes := range []int{1, 7, 16, 20} {
		var d placement.Directory
		data, _ := os.ReadFile(fmt.Sprintf("testdata/directory-of-%d", nodes))
		if err := wire.Unmarshal(data, &d); err != nil {
			t.Fatal(nodes, err)
		}
		table, err := d.Table()
		if err != nil {
			t.Fatal(nodes, err)
		}
		if shard, _ := table.Proof(0); !table.Header().Same(d.Header) || len(shard.Replicas) != min(nodes, 7) {
			t.Errorf("%d nodes were placed anew, with %d in a shard", nodes, len(shard.Replicas))
		}
		d.Nodes[0].Addr = "192.0.2.1:1"
		if _, err := d.Table(); err == nil {
			t.Errorf("one of %d nodes was moved, and that was not noticed", nodes)
		}
	}
}
