package recovery

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A member draws a key for each roster, and seals it to each member on that. So any operator can restore from
// any member's log, and one who has left cannot follow the blocks through a witness.

const (
	logKeyLabel = "log key"
	maxWrapped  = 128
	// parcelStep is the multiple to which blocks are padded, so that a witness does not see single requests in their length.
	parcelStep = 2 << 10
)

// A sealedBlocks is the content of a control.Parcel.
type sealedBlocks struct {
	keys   [][]byte // the same one, sealed to each member
	blocks []byte
}

func (s *sealedBlocks) Code(c *wire.Codec) {
	codeKeys(c, &s.keys)
	c.Bytes(&s.blocks, control.MaxParcel)
}

func codeKeys(c *wire.Codec, keys *[][]byte) {
	c.Format(1)
	c.Blobs(keys, record.MaxMembers, maxWrapped)
}

func logCipher(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// A sealer has the key for the newest roster. Its zero value is ready.
type sealer struct {
	mu     sync.Mutex
	roster *record.Roster
	keys   [][]byte
	cipher cipher.AEAD
	uses   int
}

// keyUses is far below the limit of 2^32 for random nonces.
const keyUses = 1 << 24

func (s *sealer) key(network record.Hash, roster *record.Roster) (keys [][]byte, _ cipher.AEAD, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.roster == roster && s.uses < keyUses {
		s.uses++
		return s.keys, s.cipher, nil
	}
	key := record.NewSeed()
	for _, m := range roster.Members {
		if wrapped, _, err := m.Box.Seal(network, logKeyLabel, key[:]); err == nil { // A member whose key is unusable holds up no other.
			keys = append(keys, wrapped)
		}
	}
	aead, err := logCipher(key[:])
	if err == nil {
		s.roster, s.keys, s.cipher, s.uses = roster, keys, aead, 0
	}
	return keys, aead, err
}

func (s *sealer) seal(network record.Hash, roster *record.Roster, blocks ...[]byte) ([]byte, error) {
	keys, aead, err := s.key(network, roster)
	if err != nil {
		return nil, err
	}
	size := 0
	for _, block := range blocks {
		size += len(block)
	}
	size = (size/parcelStep + 1) * parcelStep
	parcel := wire.Append(make([]byte, 0, len(keys)*maxWrapped+size+64), wire.Func(func(c *wire.Codec) { codeKeys(c, &keys) }))
	parcel = binary.AppendUvarint(parcel, uint64(size+aead.Overhead())) // The blocks are sealed where they will lie.
	at := len(parcel)
	parcel = slices.Grow(parcel, size+aead.Overhead())
	for _, block := range blocks {
		parcel = append(parcel, block...)
	}
	return aead.Seal(parcel[:at], nil, parcel[at:at+size], network[:]), nil // Zeros are no block.
}

// seal returns the parcel of some blocks, if they are of a roster's era.
func (w *Witnesses) seal(roster *record.Roster, s ledger.Stretch) (p control.Parcel, err error) {
	if s.Chain != Chain(w.Network) || !roster.SameEra(w.Network.Roster()) {
		return p, ledger.ErrNotReady
	}
	if len(s.Blocks) == 0 {
		return p, nil
	}
	var recipe []byte
	if s.First == 1 && roster.Era > 0 {
		if recipe, err = recipeFor(w.Dir, roster); err != nil {
			return p, err
		}
	}
	p.First = uint64(s.First)
	p.Sealed, err = w.sealer.seal(w.Network.ID(), roster, append([][]byte{recipe}, s.Blocks...)...)
	return p, err
}

// An opener reverses seal, for one member. It remembers the last key, which most parcels share.
type opener struct {
	network record.Hash
	box     record.Box
	last    cipher.AEAD
}

func (o *opener) open(sealed []byte) ([]byte, error) {
	var s sealedBlocks
	if err := wire.Unmarshal(sealed, &s); err != nil {
		return nil, err
	}
	if o.last != nil {
		if blocks, err := o.last.Open(nil, nil, s.blocks, o.network[:]); err == nil {
			return blocks, nil
		}
	}
	for _, wrapped := range s.keys {
		key, _, err := o.box.Open(o.network, logKeyLabel, wrapped)
		if err != nil {
			continue
		}
		if o.last, err = logCipher(key); err != nil {
			return nil, err
		}
		return o.last.Open(nil, nil, s.blocks, o.network[:])
	}
	return nil, errors.New("the blocks are not sealed to this member")
}
