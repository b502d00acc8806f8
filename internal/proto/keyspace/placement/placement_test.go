package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
	"example.com/hopscotch/internal/proto/wire/wiretest"
)

var council = recordtest.New(recordtest.Roster(4, time.UnixMilli(1_800_000_000_000)))

func TestPlace(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		prefixOf := rapid.SliceOfN(rapid.IntRange(0, 30), 1, 120).Draw(t, "prefixes")
		var nodes []record.Peer
		for i, prefix := range prefixOf {
			nodes = append(nodes, record.Peer{Key: record.Key{byte(i)}, Addr: fmt.Sprintf("10.0.%d.%d:1", prefix, i)})
		}
		distinct := func(list []int) int { return len(slices.Compact(slices.Sorted(slices.Values(list)))) }
		beacon := record.Hash{rapid.Byte().Draw(t, "beacon")}
		for _, shard := range placement.Place(nodes, beacon, council.Params()) {
			var prefixes []int
			for _, n := range shard {
				prefixes = append(prefixes, prefixOf[n])
			}
			if want := min(record.Replicas, len(nodes)); len(shard) != want || distinct(shard) != want {
				t.Fatalf("shard %v, want %d distinct nodes", shard, want)
			}
			if want := min(record.Replicas, distinct(prefixOf)); distinct(prefixes) != want {
				t.Fatalf("shard on prefixes %v, want %d distinct", prefixes, want)
			}
		}
	})
}

func TestNoWidePrefixHoldsAShardNeedlessly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		wideOf := rapid.SliceOfN(rapid.IntRange(0, 8), record.Replicas, 120).Draw(t, "wide prefixes")
		format := rapid.SampledFrom([]string{"10.%d.%d.1:1", "[2001:%x:%x::1]:1", "[::ffff:10.%d.%d.1]:1"}).Draw(t, "family")
		var nodes []record.Peer
		counts := map[int]int{}
		for i, wide := range wideOf {
			nodes = append(nodes, record.Peer{Key: record.Key{byte(i)}, Addr: fmt.Sprintf(format, wide, i%5)})
			counts[wide]++
		}
		minority, minorities := keyspace.Majority(record.Replicas)-1, 0
		for _, count := range counts {
			minorities += min(count, minority)
		}
		for _, shard := range placement.Place(nodes, record.Hash{rapid.Byte().Draw(t, "beacon")}, council.Params()) {
			held := map[int]int{}
			for _, n := range shard {
				held[wideOf[n]]++
			}
			most := slices.Max(slices.Collect(maps.Values(held)))
			if len(shard) != record.Replicas || minorities >= record.Replicas && most > minority || len(counts) >= record.Replicas && most > 1 {
				t.Fatalf("a shard has %v, of %v", held, counts)
			}
		}
	})
}

func TestEveryNodeServesOneShardOrTwo(t *testing.T) {
	var nodes []record.Peer
	for i := range 500 {
		nodes = append(nodes, recordtest.NodeSeed(i).Peer(fmt.Sprintf("%d.%d.0.1:1", 10+i/256, i%256)))
	}
	table, _ := placement.NewTable(3, record.Hash{3}, nodes, council.Params())
	for _, node := range table.Directory().Nodes {
		if n := len(table.ShardsOf(node.Key)); n < 1 || n > 2 {
			t.Fatalf("a node serves %d shards", n)
		}
	}
}

func TestProofs(t *testing.T) {
	for _, nodes := range []int{1, 7, 12, 100} {
		table := council.Table(3, nodes)
		epoch, err := table.Header().Verify(council.Network)
		if err != nil {
			t.Fatal(err)
		}
		for i := range table.Header().Shards {
			proof, _ := table.Proof(i)
			if _, err := epoch.Shard(proof); err != nil {
				t.Fatal(err)
			}
			for name, spoil := range map[string]func(*keyspace.Proof){
				"index":   func(p *keyspace.Proof) { p.Index++ },
				"key":     func(p *keyspace.Proof) { p.Replicas[0].Box[0]++ },
				"address": func(p *keyspace.Proof) { p.Replicas[0].Addr = "10.9.9.9:1" },
				"count":   func(p *keyspace.Proof) { p.Replicas = p.Replicas[1:] },
			} {
				proof, _ := table.Proof(i)
				spoil(&proof)
				if _, err := epoch.Shard(proof); err == nil {
					t.Errorf("a shard's %s can be altered", name)
				}
			}
		}
		if _, ok := table.Proof(table.Header().Shards); ok {
			t.Error("there is a shard past the last")
		}
	}
}

func TestDirectory(t *testing.T) {
	d := council.Table(3, 30).Directory()
	if _, err := d.Verify(council.Network); err != nil {
		t.Fatal(err)
	}
	short, moved := d, d
	short.Nodes = d.Nodes[1:]
	moved.Header.Epoch++
	for _, bad := range []placement.Directory{short, moved} {
		if _, err := bad.Verify(council.Network); err == nil {
			t.Error("an altered directory verifies")
		}
	}
}

func FuzzDecode(f *testing.F) {
	table := council.Table(3, 12)
	proof, _ := table.Proof(1)
	wiretest.Fuzz(f, new(table.Directory()), &proof)
}
