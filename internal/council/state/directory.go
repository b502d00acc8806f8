package state

import (
	"maps"
	"slices"

	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// challengeLife is the number of epochs for which a beacon is a fresh enough
// challenge, so that an interrupted puzzle can resume.
const challengeLife = record.ChallengeLife

// A directory goes through three steps: its nodes are fixed, its beacon is drawn,
// and its header is signed.
type directory struct {
	placement.Directory
	Draw   draw
	Drawn  bool
	Issued bool

	table *placement.Table // derived, once drawn
}

func issuedDirectory(table *placement.Table) *directory {
	return &directory{Directory: table.Directory(), Drawn: true, Issued: true, table: table}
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
func (s *State) Table(epoch uint32) *placement.Table {
	if d := s.directories[epoch]; d != nil && d.Issued {
		return d.table
	}
	return nil
}

// Drafts returns the directories that are drawn and not yet issued, in no order.
func (s *State) Drafts() (tables []*placement.Table) {
	for _, d := range s.directories {
		if d.Drawn && !d.Issued && d.table != nil {
			tables = append(tables, d.table)
		}
	}
	return tables
}

// Beacon returns the beacon of a recent or coming epoch whose directory is issued.
func (s *State) Beacon(epoch uint32) (record.Hash, bool) {
	if d := s.directories[epoch]; d != nil && d.Issued {
		return d.Header.Beacon, true
	}
	return record.Hash{}, false
}

// draftDirectories fixes the nodes of each epoch, up to Params.Ahead, that has no directory yet.
func (s *State) draftDirectories() {
	p := s.network.Params()
	var nodes []record.Peer
	for i := range p.Ahead + 1 {
		epoch := s.Epoch() + i
		if s.directories[epoch] != nil || s.leftToSuccessors(epoch) {
			continue
		}
		if nodes == nil {
			if nodes = s.directoryNodes(); len(nodes) == 0 {
				return
			}
		}
		d := new(directory)
		d.Header.Epoch, d.Nodes, d.Prefix4, d.Prefix6 = epoch, nodes, p.Prefix4, p.Prefix6
		s.directories[epoch] = d
	}
}

// forgetDirectories drops past directories, but keeps their beacons for challengeLife.
func (s *State) forgetDirectories() {
	for epoch, d := range s.directories {
		switch age := int64(s.Epoch()) - int64(epoch); {
		case age > challengeLife, age > 0 && !d.Issued:
			delete(s.directories, epoch)
		case age > 1:
			d.Nodes, d.table = nil, nil
		}
	}
}

// directoryDuties adds the beacon parts and header signatures that a member has yet to give.
func (s *State) directoryDuties(report *MemberReport, seed record.Seed) {
	for _, epoch := range slices.Sorted(maps.Keys(s.directories)) {
		switch d, share := s.directories[epoch], s.beaconKey(epoch).Share(seed); {
		case share != nil && s.lacksBeaconPart(d, report.Member) && len(report.BeaconParts) < maxBeaconParts:
			report.BeaconParts = append(report.BeaconParts, BeaconPart{epoch, s.sharingID(epoch), share.Sign(s.beaconStatement(epoch)).Value})
		case d.Drawn && !d.Issued && !voted(d.Header.Signatures, report.Member):
			report.Headers = append(report.Headers, HeaderVote{epoch, seed.Signer().Sign(d.Header.Statement(s.network.ID()))})
		}
	}
}

// layOut derives the table from the nodes and the beacon. Once that has been drawn, its header never changes.
func (d *directory) layOut() (err error) {
	var table *placement.Table
	if d.Drawn {
		table, err = d.Table()
	} else {
		table, err = placement.NewTable(d.Header.Epoch, d.Header.Beacon, d.Nodes, record.Params{Prefix4: d.Prefix4, Prefix6: d.Prefix6})
	}
	if err != nil {
		return err
	}
	d.table = table.Marked(d.Header.Extension).Signed(slices.Clone(d.Header.Signatures))
	d.Header = d.table.Header()
	return nil
}

func (s *State) addHeaderVote(from record.Member, vote HeaderVote) {
	d := s.directories[vote.Epoch]
	awaited := d != nil && d.Drawn && !d.Issued && !voted(d.Header.Signatures, from.ID)
	if !awaited || !from.Key.Verify(d.Header.Statement(s.network.ID()), vote.Signature) {
		return
	}
	d.Header.Signatures = append(d.Header.Signatures, record.Vote{Member: from.ID, Signature: vote.Signature})
	if len(d.Header.Signatures) >= int(s.network.Roster().Threshold) {
		d.table = d.table.Signed(d.Header.Signatures)
		d.Issued = true
	}
}
