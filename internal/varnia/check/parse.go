package check

import (
	"encoding/binary"
	"errors"
	"time"
)

// The layouts in this file are those of docs/protocol.md, written a second time
// on purpose: a mistake in the shipped decoders must not hide from the checker.

var errMalformed = errors.New("is malformed")

type hash = [32]byte

// A reader takes fields from the front of its bytes. Past the end it gives zeros.
type reader struct {
	all []byte
	at  int
	bad bool
}

func (r *reader) take(n int) []byte {
	if n > len(r.all)-r.at {
		r.bad, r.at = true, len(r.all)
		return make([]byte, n)
	}
	r.at += n
	return r.all[r.at-n : r.at]
}

func (r *reader) u8() int                 { return int(r.take(1)[0]) }
func (r *reader) u16() uint16             { return binary.BigEndian.Uint16(r.take(2)) }
func (r *reader) u32() uint32             { return binary.BigEndian.Uint32(r.take(4)) }
func (r *reader) u64() uint64             { return binary.BigEndian.Uint64(r.take(8)) }
func (r *reader) hash() hash              { return hash(r.take(32)) }
func (r *reader) time() time.Time         { return time.UnixMilli(int64(r.u64())) }
func (r *reader) duration() time.Duration { return time.Duration(r.u64()) * time.Millisecond }
func (r *reader) bytes() []byte           { return r.take(r.count()) }
func (r *reader) since(start int) []byte  { return r.all[start:r.at:r.at] }

func (r *reader) count() int {
	n, size := binary.Uvarint(r.all[r.at:])
	if size <= 0 || n > uint64(len(r.all)-r.at-size) {
		r.bad = true
		return 0
	}
	r.at += size
	return int(n)
}

func (r *reader) version() {
	if r.u8() != 1 {
		r.bad = true
	}
}

func (r *reader) done() error {
	if r.bad || r.at != len(r.all) {
		return errMalformed
	}
	return nil
}

// A vote is a member's signature on a statement.
type vote struct {
	member    uint16
	signature []byte
}

func (r *reader) votes() []vote {
	votes := make([]vote, r.count())
	for i := range votes {
		votes[i] = vote{r.u16(), r.take(64)}
	}
	return votes
}

// network is what the checker needs of the first roster.
type network struct {
	id           hash
	genesis      time.Time
	epoch, lease time.Duration
	clientEffort uint32
	threshold    int
	members      map[uint16]hash
}

func parseNetwork(roster []byte) (*network, error) {
	r := &reader{all: roster}
	r.version()
	r.take(4 + 4 + 4 + 32) // its number, since when, its era and its origin
	n := &network{genesis: r.time(), epoch: r.duration(), lease: r.duration(), members: map[uint16]hash{}}
	r.take(2 * 4) // other settings
	n.clientEffort = r.u32()
	r.take(5*4 + 3 + 4)
	n.threshold = r.u8()
	for range r.count() {
		id := r.u16()
		n.members[id] = r.peer()
		r.bytes() // how it takes part in consensus
		r.take(32 + 96)
	}
	for range r.count() { // gateways
		r.bytes()
		r.bytes()
		r.bytes()
		r.take(32)
	}
	for range r.count() { // portals
		r.take(2 * 32)
	}
	r.bytes() // extension
	n.id = sum("roster", r.since(0))
	r.votes()
	if n.epoch <= 0 || n.lease <= 0 || 3*n.threshold <= 2*len(n.members) {
		return nil, errMalformed
	}
	return n, r.done()
}

// peer returns a server's signing key, and skips its sealing key and address.
func (r *reader) peer() hash {
	key := r.hash()
	r.take(32)
	r.bytes()
	return key
}

// A place is a region in an epoch.
type place struct {
	epoch  uint32
	region hash
}

type registration struct {
	place
	seat      int
	term      uint32
	relay     hash
	sequence  uint64
	expires   time.Time
	withdrawn bool

	grant, body, signature []byte
	endorsements           []vote
}

func parseRegistration(raw []byte) (*registration, error) {
	r := &reader{all: raw}
	r.version()
	start := r.at
	g := &registration{place: place{r.u32(), r.hash()}, seat: r.u8(), term: r.u32(), relay: r.hash()}
	r.take(3*32 + 96) // commitment, operator, the home's name and the council's key
	r.bytes()         // extension
	g.grant = r.since(start)
	g.endorsements, g.sequence, g.expires = r.votes(), r.u64(), r.time()
	if g.withdrawn = r.u8() == 0; !g.withdrawn {
		r.take(160 + 207) // the sealed contact
	}
	r.bytes() // extension
	g.body = r.since(0)
	g.signature = r.take(64)
	return g, r.done()
}

type header struct {
	epoch        uint32
	beacon, root hash
	shards       uint32

	body  []byte
	votes []vote
}

func parseHeader(raw []byte) (*header, error) {
	r := &reader{all: raw}
	h := &header{epoch: r.u32(), beacon: r.hash(), shards: r.u32(), root: r.hash()}
	r.bytes() // extension
	h.body = r.since(0)
	h.votes = r.votes()
	return h, r.done()
}

type shard struct {
	index    uint32
	replicas []hash

	leaf []byte
	path []hash
}

func parseShard(raw []byte) (*shard, error) {
	r := &reader{all: raw}
	w := &shard{index: r.u32()}
	for range r.count() {
		w.replicas = append(w.replicas, r.peer())
	}
	if n := len(w.replicas); n > 1 && n%2 == 1 { // The last of an odd number sits out.
		w.replicas = w.replicas[:n-1]
	}
	w.leaf = r.since(0)
	for range r.count() {
		w.path = append(w.path, r.hash())
	}
	return w, r.done()
}

type voucher struct {
	key    hash
	effort uint32
	body   []byte
	votes  []vote
}

func parseVoucher(raw []byte) (*voucher, error) {
	r := &reader{all: raw}
	v := &voucher{key: r.hash()}
	r.take(4) // epoch
	v.effort = r.u32()
	if era := r.u32(); era >= 1<<30 {
		r.take(16) // its name
	}
	v.body = r.since(0)
	v.votes = r.votes()
	return v, r.done()
}
