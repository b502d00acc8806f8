// Package table is a map for a hundred million small values in a replicated state machine. Its order follows
// from its history alone, no single change takes long, and it can be frozen and then read while it goes on changing.
//
// It trusts nothing about keys: their hash is seeded afresh in each process, and affects only speed.
package table

import (
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"weak"
)

// A Key names a value.
type Key = [16]byte

// pageSize is how many rows are copied at the first change to one of them while frozen Rows may be read.
const pageSize = 256

type row[V any] struct {
	key   Key
	value V
}

// Rows are a Table's, in order.
type Rows[V any] struct {
	pages []*[pageSize]row[V]
	n     int
}

// Len returns the number of rows.
func (r *Rows[V]) Len() int { return r.n }

func (r *Rows[V]) row(i int) *row[V] { return &r.pages[i/pageSize][i%pageSize] }

// At returns the row at a position.
func (r *Rows[V]) At(i int) (Key, V) {
	found := *r.row(i)
	runtime.KeepAlive(r) // or its Table would no longer spare the page
	return found.key, found.value
}

// All yields every row.
func (r *Rows[V]) All() iter.Seq2[Key, V] {
	return func(yield func(Key, V) bool) {
		for i := 0; i < r.n && yield(r.At(i)); i++ {
		}
	}
}

// A Table maps keys to values. The zero Table is empty. Methods that only read may be called concurrently.
type Table[V any] struct {
	Rows[V]
	private []bool // of each page: no frozen Rows share it
	frozen  []weak.Pointer[Rows[V]]
	index   [256]shard
}

// A shard is part of the index, and grows by itself. It is probed linearly.
type shard struct {
	slots []slot // a power of two, and never full
	used  int
}

type slot struct {
	hash uint32
	row  uint32 // its position plus one, or zero if the slot is free
}

var seed = maphash.MakeSeed()

func (t *Table[V]) shardOf(key Key) (*shard, uint32) {
	h := maphash.Comparable(seed, key)
	return &t.index[h>>56], uint32(h)
}

// locate returns a key's shard and its slot there, or nil.
func (t *Table[V]) locate(key Key) (*shard, uint32) {
	s, hash := t.shardOf(key)
	for i := s.wrap(hash); s.used > 0 && s.slots[i].row != 0; i = s.wrap(i + 1) {
		if s.slots[i].hash == hash && t.row(s.position(i)).key == key {
			return s, i
		}
	}
	return nil, 0
}

// Has reports whether a key has a row.
func (t *Table[V]) Has(key Key) bool {
	s, _ := t.locate(key)
	return s != nil
}

// Get returns a key's value, or the zero value.
func (t *Table[V]) Get(key Key) (v V) {
	if s, i := t.locate(key); s != nil {
		v = t.row(s.position(i)).value
	}
	return v
}

// Fetch brings some keys' rows into the processor's cache, and changes nothing. It waits for
// memory for many at once, where lookups that are far apart in the program would wait for each in turn.
func (t *Table[V]) Fetch(keys []Key) {
	const together = 64
	var shards [together]*shard
	var slots [together]slot
	var sum byte
	for some := range slices.Chunk(keys, together) {
		for i, key := range some {
			shards[i], slots[i].hash = t.shardOf(key)
		}
		for i, s := range shards[:len(some)] {
			slots[i].row = 0
			if s.used > 0 {
				slots[i].row = s.slots[s.wrap(slots[i].hash)].row
			}
		}
		for i, s := range shards[:len(some)] { // The slots are at hand now.
			for at := s.wrap(slots[i].hash); slots[i].row != 0 && s.slots[at].hash != slots[i].hash; {
				at = s.wrap(at + 1)
				slots[i].row = s.slots[at].row
			}
		}
		for _, found := range slots[:len(some)] {
			if found.row != 0 {
				sum += t.row(int(found.row - 1)).key[0]
			}
		}
	}
	runtime.KeepAlive(sum)
}

// Edit returns a key's value for changing, or nil. The pointer is good until the next Remove or Freeze.
func (t *Table[V]) Edit(key Key) *V {
	if s, i := t.locate(key); s != nil {
		return t.EditAt(s.position(i))
	}
	return nil
}

// EditAt is Edit by position.
func (t *Table[V]) EditAt(i int) *V { return &t.own(i).value }

func (t *Table[V]) own(i int) *row[V] {
	if page := i / pageSize; !t.private[page] {
		// A snapshot is soon written. A wave that comes long after would otherwise copy a page for each move.
		t.frozen = slices.DeleteFunc(t.frozen, func(rows weak.Pointer[Rows[V]]) bool { return rows.Value() == nil })
		if len(t.frozen) > 0 {
			t.pages[page] = new(*t.pages[page])
		}
		t.private[page] = true
	}
	return t.row(i)
}

// Add appends a row for a key that has none.
func (t *Table[V]) Add(key Key, v V) {
	if t.n == len(t.pages)*pageSize {
		t.pages, t.private = append(t.pages, new([pageSize]row[V])), append(t.private, true)
	}
	*t.own(t.n) = row[V]{key, v}
	t.n++
	s, hash := t.shardOf(key)
	s.add(slot{hash, uint32(t.n)})
}

// Remove moves the last row into the place of a key's, which must exist. So it is safe while counting backwards.
func (t *Table[V]) Remove(key Key) {
	last := *t.row(t.n - 1)
	s, i := t.locate(key)
	moved, j := t.locate(last.key)
	*t.own(s.position(i)), moved.slots[j].row = last, s.slots[i].row
	s.free(i)
	t.n--
}

// Freeze returns the rows as they stand, which may then be read while the Table changes.
// It may run beside reads, but not beside a change or another Freeze.
func (t *Table[V]) Freeze() *Rows[V] {
	clear(t.private)
	rows := &Rows[V]{slices.Clone(t.pages), t.n}
	t.frozen = append(t.frozen, weak.Make(rows))
	return rows
}

func (s *shard) wrap(i uint32) uint32  { return i & uint32(len(s.slots)-1) }
func (s *shard) position(i uint32) int { return int(s.slots[i].row - 1) }

func (s *shard) add(next slot) {
	if s.used++; 4*s.used > 3*len(s.slots) {
		old := s.slots
		s.slots = make([]slot, max(4, 2*len(old)))
		for _, o := range old {
			if o.row != 0 {
				s.put(o)
			}
		}
	}
	s.put(next)
}

func (s *shard) put(next slot) {
	i := s.wrap(next.hash)
	for s.slots[i].row != 0 {
		i = s.wrap(i + 1)
	}
	s.slots[i] = next
}

// free empties a slot, and moves back each later one that a probe would otherwise no longer reach.
func (s *shard) free(gap uint32) {
	for i := s.wrap(gap + 1); s.slots[i].row != 0; i = s.wrap(i + 1) {
		if s.wrap(i-s.slots[i].hash) >= s.wrap(i-gap) {
			s.slots[gap], gap = s.slots[i], i
		}
	}
	s.slots[gap] = slot{}
	s.used--
}
