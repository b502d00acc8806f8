package state

import (
	"slices"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// An epoch's beacon is the random value that places nodes in shards and homes in
// regions. It is the hash of the council's signature on the epoch. There is only one such signature
// under the epoch's key, so nobody has a choice of beacons. Members give out their parts only once the epoch's nodes are fixed.

// maxBeaconParts bounds the beacons that one report helps to draw.
const maxBeaconParts = 16

// A BeaconPart is a member's part of an epoch's beacon.
type BeaconPart struct {
	Epoch   uint32
	Sharing record.Hash // of the sharing that it is under, since the key may be dealt again meanwhile
	Value   bls.Signature
}

func (p *BeaconPart) Code(c *wire.Codec) {
	c.U32(&p.Epoch)
	p.Sharing.Code(c)
	p.Value.Code(c)
}

// A draw gathers the parts of one beacon.
type draw struct {
	Sharing record.Hash
	// A bad part is kept without its value, so that nobody can have a second one checked.
	Parts []bls.Partial
}

func (d *draw) Code(c *wire.Codec) {
	d.Sharing.Code(c)
	wire.List(c, &d.Parts, record.MaxMembers)
}

func (s *State) sharingID(epoch uint32) record.Hash {
	return record.Sum("sharing", wire.Marshal(new(s.beaconKey(epoch).Sharing())))
}

func (s *State) beaconStatement(epoch uint32) []byte {
	return record.Statement(s.network.ID(), "beacon", wire.Func(func(c *wire.Codec) { c.U32(&epoch) }))
}

func (s *State) lacksBeaconPart(d *directory, id uint16) bool {
	from := func(p bls.Partial) bool { return p.Member == id }
	return d != nil && !d.Drawn && (d.Draw.Sharing != s.sharingID(d.Header.Epoch) || !slices.ContainsFunc(d.Draw.Parts, from))
}

// addBeaconPart checks a part, and draws the beacon once a threshold are valid.
func (s *State) addBeaconPart(from uint16, p BeaconPart) {
	d, sharing := s.directories[p.Epoch], s.beaconKey(p.Epoch).Sharing()
	if sharing == nil || p.Sharing != s.sharingID(p.Epoch) || !s.lacksBeaconPart(d, from) {
		return
	}
	if d.Draw.Sharing != p.Sharing {
		d.Draw = draw{Sharing: p.Sharing}
	}
	part := bls.Partial{Member: from, Value: p.Value}
	if !sharing.Verify(s.beaconStatement(p.Epoch), part) {
		part.Value = bls.Signature{}
	}
	d.Draw.Parts = append(d.Draw.Parts, part)
	if signature, err := bls.Combine(d.Draw.Parts, len(sharing)); err == nil {
		d.Draw, d.Header.Beacon = draw{}, record.Sum("beacon", signature[:])
		d.Header.Extension = s.network.Roster().EraMark()
		d.Drawn = d.layOut() == nil
	}
}
