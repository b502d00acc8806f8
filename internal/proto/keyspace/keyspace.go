// Package keyspace says on which nodes a home's registrations are kept. In each epoch, the
// home's secret and the council's random beacon give its region, which is a hash. The range of
// regions is cut into equal shards, and the epoch's directory lists eight nodes as each shard's
// replicas. The council signs only the root of a Merkle tree over the shards, so a client
// can fetch and verify its own shard alone.
//
// It has no network, disk or clock, and trusts only the council's signatures.
package keyspace

import (
	"encoding/binary"
	"math/bits"

	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A RegionSecret shows that whoever asks for a region belongs there, without saying who that is.
type RegionSecret [32]byte

// NewRegionSecret returns a home's region secret for the epoch that has the beacon.
func NewRegionSecret(secret record.Seed, beacon record.Hash) RegionSecret {
	return RegionSecret(secret.Derive("region secret", beacon[:]))
}

func (s *RegionSecret) Code(c *wire.Codec) { c.Fixed(s[:]) }

// Region returns the region that s opens.
func (s RegionSecret) Region() record.Region { return record.Region(record.Sum("region", s[:])) }

// ShardOf returns which of a number of equal ranges holds the region.
func ShardOf(region record.Region, shards uint32) uint32 {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(region[:]), uint64(shards))
	return uint32(index)
}

// Majority returns how many of a shard's replicas must agree.
func Majority(replicas int) int { return replicas/2 + 1 }
