// Package wire is the one encoding that Hopscotch uses, for what is sent,
// stored and signed. It trusts nothing that it reads.
//
// A type describes its layout once, in a Code method that serves for both
// writing and reading. Every value has exactly one encoding, so bytes that
// were signed can be rebuilt from the value they decode to.
//
// Later revisions of the protocol add fields at the end of a message, where
// UnmarshalPrefix skips them, and in the record.Extension of a signed record.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"
)

// Version begins every message and record that travels alone. It marks the
// encoding, and stays the same when fields are added.
const Version = 1

// ErrMalformed is wrapped by every error from Unmarshal.
var ErrMalformed = errors.New("malformed message")

// A Coder lists its fields, in order, to a Codec.
type Coder interface{ Code(*Codec) }

// Func lets a function serve as a Coder.
type Func func(*Codec)

// Code calls f.
func (f Func) Code(c *Codec) { f(c) }

// A Codec writes the fields it is shown, or fills them from its input. It
// never modifies a value that it is writing. After an error it reads zeros.
type Codec struct {
	buf     []byte
	reading bool
	err     error
	format  uint8 // of a stored file, or 0
}

// Marshal encodes v. Bounds are the reader's to enforce.
func Marshal(v Coder) []byte { return Append(make([]byte, 0, 256), v) }

// Append appends the encoding of v to b.
func Append(b []byte, v Coder) []byte {
	c := Codec{buf: b}
	v.Code(&c)
	return c.buf
}

// Unmarshal fills v from all of b. The result shares no memory with b.
func Unmarshal(b []byte, v Coder) error {
	c := Codec{buf: b, reading: true}
	v.Code(&c)
	if len(c.buf) > 0 {
		c.Fail("%d bytes left over", len(c.buf))
	}
	return c.err
}

// UnmarshalPrefix is Unmarshal for a message to which a later revision may have
// appended fields. It ignores any bytes after those that v takes.
func UnmarshalPrefix(b []byte, v Coder) error {
	c := Codec{buf: b, reading: true}
	v.Code(&c)
	return c.err
}

// Reading reports whether c fills fields, rather than writes them.
func (c *Codec) Reading() bool { return c.reading }

// Format codes the byte that begins a stored file. Each kind of file numbers its own formats
// from 1. Current is written, and it or any earlier one is read.
func (c *Codec) Format(current uint8) {
	c.format = current
	if c.U8(&c.format); c.format == 0 || c.format > current {
		c.Fail("it has format %d, and this program reads up to %d: it is damaged, or needs a newer program", c.format, current)
	}
}

// Before reports whether c is reading a stored file of an earlier format than this.
func (c *Codec) Before(format uint8) bool { return c.format != 0 && c.format < format }

// More reports whether to code a field that the earliest files of a format
// lack. It is false only at the end of the input, and the field then stays zero.
func (c *Codec) More() bool { return !c.reading || len(c.buf) > 0 }

// Fail rejects the input. It does nothing while writing.
func (c *Codec) Fail(format string, args ...any) {
	if c.reading && c.err == nil {
		c.buf, c.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// Version codes the protocol version, and rejects any other.
func (c *Codec) Version() {
	v := uint8(Version)
	if c.U8(&v); v != Version {
		c.Fail("protocol version %d, but this program speaks %d: upgrade the older side", v, Version)
	}
}

// Fixed codes len(b) bytes, with no length before them.
func (c *Codec) Fixed(b []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, b...)
	case len(c.buf) < len(b):
		c.Fail("cut short")
		clear(b)
	default:
		c.buf = c.buf[copy(b, c.buf):]
	}
}

func integer[T uint8 | uint16 | uint32 | uint64](c *Codec, v *T, size int) {
	var b [8]byte
	if c.reading {
		c.Fixed(b[8-size:])
		*v = T(binary.BigEndian.Uint64(b[:]))
		return
	}
	binary.BigEndian.PutUint64(b[:], uint64(*v))
	c.Fixed(b[8-size:])
}

// U8 codes one byte.
func (c *Codec) U8(v *uint8) { integer(c, v, 1) }

// U16 codes two bytes, most significant first.
func (c *Codec) U16(v *uint16) { integer(c, v, 2) }

// U32 codes four bytes, most significant first.
func (c *Codec) U32(v *uint32) { integer(c, v, 4) }

// U64 codes eight bytes, most significant first.
func (c *Codec) U64(v *uint64) { integer(c, v, 8) }

// Enum codes one byte that is at most last.
func Enum[T ~uint8](c *Codec, v *T, last T) {
	n := uint8(*v)
	if c.U8(&n); c.reading {
		if *v = T(n); *v > last {
			c.Fail("unknown choice %d", n)
		}
	}
}

// OpenEnum codes one byte, which may have a value that only a later revision knows.
func OpenEnum[T ~uint8](c *Codec, v *T) { Enum(c, v, math.MaxUint8) }

// Bool codes one byte, 0 or 1.
func (c *Codec) Bool(v *bool) {
	var n uint8
	if *v {
		n = 1
	}
	if Enum(c, &n, 1); c.reading {
		*v = n == 1
	}
}

// maxMillis keeps times and durations, and sums of a few, within time.Duration.
const maxMillis = math.MaxInt64 / uint64(time.Millisecond) / 2

func (c *Codec) millis(ms int64) int64 {
	n := min(uint64(max(ms, 0)), maxMillis)
	if c.U64(&n); n > maxMillis {
		c.Fail("time out of range")
		return 0
	}
	return int64(n)
}

// Time codes Unix milliseconds as a U64. Times before 1970 become 1970.
func (c *Codec) Time(t *time.Time) {
	if ms := c.millis(t.UnixMilli()); c.reading {
		*t = time.UnixMilli(ms)
	}
}

// Duration codes milliseconds as a U64. A negative duration becomes zero.
func (c *Codec) Duration(d *time.Duration) {
	if ms := c.millis(d.Milliseconds()); c.reading {
		*d = time.Duration(ms) * time.Millisecond
	}
}

// length codes n as the shortest unsigned varint. No element is empty, so a
// length beyond the rest of the input is refused before anything is allocated.
func (c *Codec) length(n, limit int) int {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(n))
		return n
	}
	v, size := binary.Uvarint(c.buf)
	switch {
	case size <= 0 || size > 1 && c.buf[size-1] == 0:
		c.Fail("bad length")
	case v > uint64(limit):
		c.Fail("length %d is over the limit of %d", v, limit)
	case v > uint64(len(c.buf)-size):
		c.Fail("cut short")
	default:
		c.buf = c.buf[size:]
		return int(v)
	}
	return 0
}

// Bytes codes a length and then that many bytes, at most limit.
func (c *Codec) Bytes(b *[]byte, limit int) {
	if n := c.length(len(*b), limit); c.reading {
		if *b = nil; n > 0 {
			*b = make([]byte, n)
		}
	}
	c.Fixed(*b)
}

// String codes s like Bytes.
func (c *Codec) String(s *string, limit int) {
	if n := c.length(len(*s), limit); c.reading {
		*s, c.buf = string(c.buf[:n]), c.buf[n:]
	} else {
		c.buf = append(c.buf, *s...)
	}
}

// Blobs codes a list of at most count byte strings, each of at most size.
func (c *Codec) Blobs(list *[][]byte, count, size int) {
	ListOf(c, list, count, func(b *[]byte) { c.Bytes(b, size) })
}

// ListOf codes a count and then that many elements, at most limit.
func ListOf[T any](c *Codec, list *[]T, limit int, each func(*T)) {
	n := c.length(len(*list), limit)
	if c.reading {
		*list = nil
	}
	for i := 0; i < n && c.err == nil; i++ {
		if c.reading {
			*list = append(*list, *new(T))
		}
		each(&(*list)[i])
	}
}

type coderOf[T any] interface {
	*T
	Coder
}

// List is ListOf for elements that code themselves.
func List[T any, P coderOf[T]](c *Codec, list *[]T, limit int) {
	ListOf(c, list, limit, func(v *T) { P(v).Code(c) })
}

// Option codes a Bool, and then the value if there is one.
func Option[T any, P coderOf[T]](c *Codec, v **T) {
	present := *v != nil
	if c.Bool(&present); c.reading {
		if *v = nil; present {
			*v = new(T)
		}
	}
	if present {
		P(*v).Code(c)
	}
}
