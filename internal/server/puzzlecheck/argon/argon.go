// Package argon is Argon2id (RFC 9106) with one pass and one lane, for checking puzzles. Package
// x/crypto/argon2 allocates its memory for each hash, and uses only SSE. This reuses the memory, and uses AVX2.
//
// It leaves its input in memory, so it is not for secrets.
package argon

import (
	"encoding/binary"
	"sync"

	"golang.org/x/crypto/argon2"
	"golang.org/x/crypto/blake2b"
)

const (
	size      = 32 // of a hash
	blockSize = 1024
	segments  = 4
	typeID    = 2
)

type block [blockSize / 8]uint64

var (
	le       = binary.LittleEndian
	memories = sync.Pool{New: func() any { return new([]block) }}
)

// Hash returns 32 bytes. It needs at least 8 KiB.
func Hash(password, salt []byte, memoryKiB uint32) []byte {
	if !canCompress {
		return argon2.IDKey(password, salt, 1, memoryKiB, 1, size)
	}
	memory, blocks := memories.Get().(*[]block), int(memoryKiB/segments*segments)
	defer memories.Put(memory)
	if len(*memory) < blocks {
		*memory = make([]block, blocks)
	}
	b := (*memory)[:blocks]

	var input []byte
	for _, n := range []uint32{1, size, memoryKiB, 1, argon2.Version, typeID} {
		input = le.AppendUint32(input, n)
	}
	for _, part := range [][]byte{password, salt, nil, nil} {
		input = append(le.AppendUint32(input, uint32(len(part))), part...)
	}
	h0 := blake2b.Sum512(input)
	b[0].expand(h0, 0)
	b[1].expand(h0, 1)
	fill(b)

	last := le.AppendUint32(make([]byte, 0, 4+blockSize), size)
	for _, word := range &b[blocks-1] {
		last = le.AppendUint64(last, word)
	}
	sum := blake2b.Sum256(last)
	return sum[:]
}

// expand makes one of the first two blocks: section 3.3.
func (b *block) expand(h0 [blake2b.Size]byte, number uint32) {
	v := blake2b.Sum512(le.AppendUint64(append(le.AppendUint32(nil, blockSize), h0[:]...), uint64(number)))
	out := make([]byte, 0, blockSize)
	for ; len(out) < blockSize-len(v); v = blake2b.Sum512(v[:]) {
		out = append(out, v[:len(v)/2]...)
	}
	out = append(out, v[:]...)
	for i := range b {
		b[i] = le.Uint64(out[8*i:])
	}
}

// fill makes each later block from the last, and from one that is drawn: section 3.4.
func fill(b []block) {
	var zero, draws block
	length := len(b) / segments
	for i := 2; i < len(b); i++ {
		draw := b[i-1][0]
		if segment, at := i/length, i%length; segment < segments/2 {
			if i == 2 || at%len(draws) == 0 {
				counter := block{0, 0, uint64(segment), uint64(len(b)), 1, typeID, uint64(at/len(draws) + 1)}
				var once block
				compress(&once, &counter, &zero)
				compress(&draws, &once, &zero)
			}
			draw = draws[at%len(draws)]
		}
		j, choices := uint64(uint32(draw)), uint64(i-1)
		compress(&b[i], &b[i-1], &b[choices-1-choices*(j*j>>32)>>32])
	}
}
