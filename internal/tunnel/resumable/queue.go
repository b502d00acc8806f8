package resumable

import "sync"

const chunkSize = 16 << 10

type chunk = [chunkSize]byte

var chunks = sync.Pool{New: func() any { return new(chunk) }}

// A queue holds the bytes of a stream from offset start up to end. It holds no
// memory while it is empty, which is what makes an idle session cheap.
type queue struct {
	start, end uint64
	chunks     []*chunk // the first one holds start, at start%chunkSize
}

func (q *queue) len() int { return int(q.end - q.start) }

// from returns the rest of the chunk that holds offset.
func (q *queue) from(offset uint64) []byte {
	i := int(offset/chunkSize - q.start/chunkSize)
	if i == len(q.chunks) {
		q.chunks = append(q.chunks, chunks.Get().(*chunk))
	}
	return q.chunks[i][offset%chunkSize:]
}

func (q *queue) push(p []byte) {
	for len(p) > 0 {
		n := copy(q.from(q.end), p)
		p, q.end = p[n:], q.end+uint64(n)
	}
}

// peek copies to p from offset, which must lie within the queue or at its end.
func (q *queue) peek(p []byte, offset uint64) int {
	p = p[:min(len(p), int(q.end-offset))]
	for n := 0; n < len(p); {
		n += copy(p[n:], q.from(offset+uint64(n)))
	}
	return len(p)
}

// discard forgets the bytes before offset, which must not lie beyond the end.
func (q *queue) discard(offset uint64) {
	if offset <= q.start {
		return
	}
	spent := int(offset/chunkSize - q.start/chunkSize)
	if offset == q.end {
		spent = len(q.chunks)
	}
	for _, c := range q.chunks[:spent] {
		chunks.Put(c)
	}
	kept := copy(q.chunks, q.chunks[spent:])
	clear(q.chunks[kept:])
	q.chunks, q.start = q.chunks[:kept], offset
}
