// Package keyspace says where a home's registrations are kept in each epoch:
// its region, the row of the directory that covers it, and that row's replicas.
// It has no network, disk or clock, and trusts only the council's signatures.
package keyspace

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"net/netip"
	"slices"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A Pass shows that whoever asks for a region belongs there, without saying who that is.
type Pass [32]byte

// NewPass returns a home's pass for the epoch that has the beacon.
func NewPass(secret record.Seed, beacon record.Hash) Pass {
	return Pass(secret.Derive("pass", beacon[:]))
}

func (p *Pass) Code(c *wire.Codec) { c.Fixed(p[:]) }

// Region returns the region that p opens.
func (p Pass) Region() record.Region { return record.Region(record.Sum("region", p[:])) }

// RowOf returns which of a number of equal ranges holds the region.
func RowOf(region record.Region, rows uint32) uint32 {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(region[:]), uint64(rows))
	return uint32(index)
}

// Majority returns how many of a row's replicas must agree.
func Majority(replicas int) int { return replicas/2 + 1 }

// Place deals nodes into rows, and returns each row as indexes into nodes.
//
// The beacon shuffles them, so nobody chooses their place. Rows are disjoint
// but for the last few, which are topped up from the start of the shuffle. A
// row has as few replicas in any one wide prefix as the list allows, and within
// that they are on distinct prefixes wherever there are enough.
func Place(nodes []record.Peer, beacon record.Hash, p record.Params) [][]int {
	order := make([]int, len(nodes))
	ranks := make([]record.Hash, len(nodes))
	prefixes, wide := make([]netip.Prefix, len(nodes)), make([]netip.Prefix, len(nodes))
	for i, node := range nodes {
		addr, _ := netip.ParseAddrPort(node.Addr) // those that do not parse share one prefix
		order[i], ranks[i], prefixes[i] = i, record.Sum("place", beacon[:], node.Key[:]), p.Prefix(addr.Addr())
		wide[i] = record.WidePrefix(addr.Addr())
	}
	slices.SortStableFunc(order, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })

	size := min(record.Replicas, len(nodes))
	quota := leastQuota(wide, size)
	rows := make([][]int, (len(nodes)+record.Replicas-1)/record.Replicas)
	waiting := slices.Clone(order)
	for r := range rows {
		row := make([]int, 0, size)
		allowed := func(n int) bool {
			neighbours := 0
			for _, m := range row {
				if wide[m] == wide[n] {
					neighbours++
				}
			}
			return neighbours < quota && !slices.Contains(row, n)
		}
		apart := func(n int) bool {
			return !slices.ContainsFunc(row, func(m int) bool { return prefixes[m] == prefixes[n] }) && allowed(n)
		}
		deal := func(fits func(int) bool) {
			for i := 0; i < len(waiting) && len(row) < size; i++ {
				if n := waiting[i]; fits(n) {
					row = append(row, n)
					copy(waiting[1:], waiting[:i]) // those passed over keep their turn
					waiting, i = waiting[1:], i-1
				}
			}
			for i := 0; i < len(order) && len(row) < size; i++ {
				if fits(order[i]) {
					row = append(row, order[i])
				}
			}
		}
		deal(apart)
		deal(allowed)
		rows[r] = row
	}
	return rows
}

// leastQuota returns the fewest nodes from each prefix with which a row can be filled.
func leastQuota(prefixes []netip.Prefix, size int) int {
	counts := map[netip.Prefix]int{}
	for _, prefix := range prefixes {
		counts[prefix]++
	}
	for quota := 1; ; quota++ {
		places := 0
		for _, count := range counts {
			places += min(count, quota)
		}
		if places >= size {
			return quota
		}
	}
}
