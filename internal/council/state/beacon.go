package state

import (
	"github.com/cloudflare/circl/sign/bls"

	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// A beacon is the hash of a threshold of members' BLS signatures on a list of
// nodes. A key has just one such signature, so a member cannot try several, and
// nobody can know the beacon before the list is fixed.

type (
	beaconPrivate = bls.PrivateKey[bls.KeyG2SigG1]
	beaconPublic  = bls.PublicKey[bls.KeyG2SigG1]
)

const shareSize = 48

// A Share is a member's part of an epoch's beacon.
type Share struct {
	Epoch     uint32
	Signature [shareSize]byte
}

func (s *Share) Code(c *wire.Codec) {
	c.U32(&s.Epoch)
	c.Fixed(s.Signature[:])
}

func beaconSigner(seed record.Seed) *beaconPrivate {
	material := seed.Derive("beacon")
	key, err := bls.KeyGen[bls.KeyG2SigG1](material[:], nil, nil)
	if err != nil {
		panic(err) // only for material shorter than a seed
	}
	return key
}

// BeaconKey returns the key that verifies the shares of the member with that seed.
func BeaconKey(seed record.Seed) []byte {
	key, _ := beaconSigner(seed).PublicKey().MarshalBinary() // which cannot fail
	return key
}

func parseBeaconKey(data []byte) (*beaconPublic, error) {
	key := new(beaconPublic)
	if len(data) != 2*shareSize || key.UnmarshalBinary(data) != nil || !key.Validate() {
		return nil, wire.ErrMalformed
	}
	return key, nil
}

func (s *Share) valid(key, statement []byte) bool {
	public, err := parseBeaconKey(key)
	// Without the flag for compression, the library would read past the end.
	return err == nil && s.Signature[0]&0x80 != 0 && bls.Verify(public, statement, s.Signature[:])
}
