package mux

import "sync"

const smallChunk, largeChunk = 2 << 10, 16 << 10

var (
	smallChunks = sync.Pool{New: func() any { return &chunk{bytes: make([]byte, 0, smallChunk)} }}
	largeChunks = sync.Pool{New: func() any { return &chunk{bytes: make([]byte, 0, largeChunk)} }}
)

type chunk struct {
	bytes []byte
	read  int
	next  *chunk
}

func poolFor(size int) *sync.Pool {
	if size <= smallChunk {
		return &smallChunks
	}
	return &largeChunks
}

// A buffer is a queue of bytes. It packs them, so tiny frames cost no more than large ones, and it holds no memory while empty.
type buffer struct {
	first, last *chunk
	len         int
	size        int // of its chunks
}

func (b *buffer) write(p []byte) {
	for len(p) > 0 {
		if b.last == nil || len(b.last.bytes) == cap(b.last.bytes) {
			b.grow(poolFor(b.len + len(p)).Get().(*chunk))
		}
		c := b.last
		n := min(len(p), cap(c.bytes)-len(c.bytes))
		c.bytes, p, b.len = append(c.bytes, p[:n]...), p[n:], b.len+n
	}
}

func (b *buffer) grow(c *chunk) {
	if b.last == nil {
		b.first = c
	} else {
		b.last.next = c
	}
	b.last, b.size = c, b.size+cap(c.bytes)
}

func (b *buffer) read(p []byte) (total int) {
	for c := b.first; c != nil && total < len(p); c = b.first {
		n := copy(p[total:], c.bytes[c.read:])
		total, c.read, b.len = total+n, c.read+n, b.len-n
		if c.read == len(c.bytes) {
			b.dropFirst()
		}
	}
	return total
}

func (b *buffer) dropFirst() {
	c := b.first
	b.first, b.len, b.size = c.next, b.len-(len(c.bytes)-c.read), b.size-cap(c.bytes)
	if b.first == nil {
		b.last = nil
	}
	*c = chunk{bytes: c.bytes[:0]}
	poolFor(cap(c.bytes)).Put(c)
}

func (b *buffer) drop() {
	for b.first != nil {
		b.dropFirst()
	}
}
