package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cloudflare/circl/sign/bls"

	"example.com/hopscotch/internal/keyspace"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

// challengeLife is the number of epochs for which a beacon is a fresh enough
// challenge, so that an interrupted puzzle can resume.
const challengeLife = 8

// A directory goes through three steps: its nodes are fixed, its beacon is drawn,
// and its header is signed.
type directory struct {
	keyspace.Directory
	List   record.Hash // of the nodes
	Shares []memberShare
	Drawn  bool
	Issued bool

	table *keyspace.Table // derived, once drawn
}

type memberShare struct {
	Member uint16
	// Valid is kept so that a member cannot make the others check a second share.
	Valid     bool
	Signature [shareSize]byte
}

// A HeaderVote is a member's signature on an epoch's header.
type HeaderVote struct {
	Epoch     uint32
	Signature record.Signature
}

func (v *HeaderVote) Code(c *wire.Codec) {
	c.U32(&v.Epoch)
	v.Signature.Code(c)
}

// Table returns an epoch's directory, or nil if it is not issued or is long past.
func (s *State) Table(epoch uint32) *keyspace.Table {
	if d := s.directories[epoch]; d != nil && d.Issued {
		return d.table
	}
	return nil
}

// Beacon returns the beacon of a recent or coming epoch whose directory is issued.
func (s *State) Beacon(epoch uint32) (record.Hash, bool) {
	if d := s.directories[epoch]; d != nil && d.Issued {
		return d.Header.Beacon, true
	}
	return record.Hash{}, false
}

func (s *State) draftDirectories() {
	p := s.network.Params()
	var nodes []record.Peer
	var list record.Hash
	for i := range p.Ahead + 1 {
		epoch := s.epoch() + i
		if s.directories[epoch] != nil {
			continue
		}
		if nodes == nil {
			if nodes = s.listed(); len(nodes) == 0 {
				return
			}
			list = record.Sum("nodes", wire.Marshal(wire.Func(func(c *wire.Codec) { wire.List(c, &nodes, keyspace.MaxNodes) })))
		}
		d := &directory{List: list}
		d.Header.Epoch, d.Nodes, d.Prefix4, d.Prefix6 = epoch, nodes, p.Prefix4, p.Prefix6
		s.directories[epoch] = d
	}
}

func (s *State) forgetDirectories() {
	for epoch, d := range s.directories {
		switch age := int64(s.epoch()) - int64(epoch); {
		case age > challengeLife, age > 0 && !d.Issued:
			delete(s.directories, epoch)
		case age > 1:
			d.Nodes, d.table = nil, nil
		}
	}
}

func (d *directory) statement(network record.Hash) []byte {
	return record.Statement(network, "beacon", wire.Func(func(c *wire.Codec) {
		c.U32(&d.Header.Epoch)
		d.List.Code(c)
	}))
}

func (d *directory) shared(id uint16) bool {
	return slices.ContainsFunc(d.Shares, func(s memberShare) bool { return s.Member == id })
}

func (s *State) directoryDuties(t *Tick, seed record.Seed) {
	for _, epoch := range slices.Sorted(maps.Keys(s.directories)) {
		switch d := s.directories[epoch]; {
		case !d.Drawn && !d.shared(t.Member):
			t.Shares = append(t.Shares, Share{epoch, [shareSize]byte(bls.Sign(beaconSigner(seed), d.statement(s.network.ID())))})
		case d.Drawn && !d.Issued && !voted(d.Header.Signatures, t.Member):
			t.Headers = append(t.Headers, HeaderVote{epoch, seed.Signer().Sign(d.Header.Statement(s.network.ID()))})
		}
	}
}

func (s *State) addShare(from record.Member, share Share) {
	d := s.directories[share.Epoch]
	if d == nil || d.Drawn || d.shared(from.ID) {
		return
	}
	d.Shares = append(d.Shares, memberShare{from.ID, share.valid(from.BeaconKey, d.statement(s.network.ID())), share.Signature})
	// In the order of members, so that a proposer's order changes nothing.
	slices.SortFunc(d.Shares, func(a, b memberShare) int { return cmp.Compare(a.Member, b.Member) })
	var valid []byte
	for _, share := range d.Shares {
		if share.Valid {
			valid = append(valid, share.Signature[:]...)
		}
	}
	if len(valid) >= shareSize*int(s.network.Roster().Threshold) {
		d.Shares, d.Header.Beacon = nil, record.Sum("beacon", valid)
		d.Drawn = d.layOut() == nil
	}
}

// layOut derives the table from the nodes and the beacon.
func (d *directory) layOut() error {
	table, err := keyspace.NewTable(d.Header.Epoch, d.Header.Beacon, d.Nodes, record.Params{Prefix4: d.Prefix4, Prefix6: d.Prefix6})
	if err != nil {
		return err
	}
	d.table = table.Signed(slices.Clone(d.Header.Signatures))
	d.Header = d.table.Header()
	return nil
}

func (s *State) addHeaderVote(from record.Member, vote HeaderVote) {
	d := s.directories[vote.Epoch]
	if d == nil || !d.Drawn || d.Issued || voted(d.Header.Signatures, from.ID) ||
		!from.Key.Verify(d.Header.Statement(s.network.ID()), vote.Signature) {
		return
	}
	d.Header.Signatures = append(d.Header.Signatures, record.Vote{Member: from.ID, Signature: vote.Signature})
	if len(d.Header.Signatures) >= int(s.network.Roster().Threshold) {
		d.Issued, d.table = true, d.table.Signed(d.Header.Signatures)
		s.effects.Urgent = s.effects.Urgent || vote.Epoch < s.epoch()+s.network.Params().Ahead
	}
}
