package seating

import (
	"bytes"
	"encoding/binary"
	"slices"
)

const shardBits = 12

// A table holds the identities, tens of millions of them, with next to no room
// beyond their own. Each shard is a list in order of key, short enough to insert
// into, or to sweep, within one block.
type table struct {
	// salt decides which keys share a shard. It is odd, and secret, so that nobody
	// can make keys that crowd one.
	salt   uint64
	shards [1 << shardBits][]identity
	count  int
}

// search returns the shard for a key, and the place where it is or would go.
func (t *table) search(key shortKey) (shard *[]identity, i int, found bool) {
	shard = &t.shards[binary.LittleEndian.Uint64(key[:])*t.salt>>(64-shardBits)]
	i, found = slices.BinarySearchFunc(*shard, key, func(who identity, key shortKey) int { return bytes.Compare(who.key[:], key[:]) })
	return shard, i, found
}

// find returns an identity's place, which lasts until the next is added or removed, or nil.
func (t *table) find(key Key) *identity {
	if shard, i, found := t.search(shorten(key)); found {
		return &(*shard)[i]
	}
	return nil
}

// add enters an identity, and returns its place. It returns nil if the key is taken.
func (t *table) add(who identity) *identity {
	shard, i, found := t.search(who.key)
	if found {
		return nil
	}
	if n := len(*shard); n == cap(*shard) { // append would leave up to half unused
		*shard = append(make([]identity, 0, n+n/8+4), *shard...)
	}
	*shard = slices.Insert(*shard, i, who)
	t.count++
	return &(*shard)[i]
}

// all yields every identity, in an order that is the same on every machine.
func (t *table) all(yield func(*identity) bool) {
	for _, shard := range t.shards {
		for i := range shard {
			if !yield(&shard[i]) {
				return
			}
		}
	}
}
