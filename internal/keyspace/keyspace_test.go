package keyspace_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/record/recordtest"
	"example.com/hopscotch/internal/wire/wiretest"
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
		for _, row := range keyspace.Place(nodes, beacon, council.Params()) {
			var prefixes []int
			for _, n := range row {
				prefixes = append(prefixes, prefixOf[n])
			}
			if want := min(record.Replicas, len(nodes)); len(row) != want || distinct(row) != want {
				t.Fatalf("row %v, want %d distinct nodes", row, want)
			}
			if want := min(record.Replicas, distinct(prefixOf)); distinct(prefixes) != want {
				t.Fatalf("row on prefixes %v, want %d distinct", prefixes, want)
			}
		}
	})
}

func TestEveryNodeServesOneRowOrTwo(t *testing.T) {
	table := council.Table(3, 500)
	for _, node := range table.Directory().Nodes {
		if n := len(table.RowsOf(node.Key)); n < 1 || n > 2 {
			t.Fatalf("a node serves %d rows", n)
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
		for i := range table.Header().Rows {
			proof, _ := table.Proof(i)
			if _, err := epoch.Row(proof); err != nil {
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
				if _, err := epoch.Row(proof); err == nil {
					t.Errorf("a row's %s can be altered", name)
				}
			}
		}
		if _, ok := table.Proof(table.Header().Rows); ok {
			t.Error("there is a row past the last")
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
	for _, bad := range []keyspace.Directory{short, moved} {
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
