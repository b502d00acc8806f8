package state

import (
	"example.com/hopscotch/internal/council/sharedkey"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/seating"
)

// A Preset is what a test network begins with, in place of an empty state.
type Preset struct {
	Secret          record.Seed
	Seating         []byte                     // a snapshot
	Commitments     map[record.Key]record.Hash // of each relay in it
	Tables          []*placement.Table
	MainKey, TagKey sharedkey.Key
}

// State returns the state that p describes.
func (p Preset) State(first record.Roster) (*State, error) {
	s, err := New(first)
	if err != nil {
		return nil, err
	}
	if s.seating, err = seating.Restore(s.seating.Settings(), p.Seating); err != nil {
		return nil, err
	}
	s.secret, s.keys[mainKey], s.keys[tagKey] = p.Secret, p.MainKey, p.TagKey
	for r := range s.seating.Relays() {
		s.relays[r.Key] = &relay{Commitment: p.Commitments[r.Key], Operator: r.Operator}
	}
	for _, table := range p.Tables {
		s.directories[table.Header().Epoch] = issuedDirectory(table)
	}
	for _, peer := range p.Tables[0].Directory().Nodes {
		s.nodes[peer.Key] = &node{Peer: peer, Listed: true}
	}
	s.countPrefixes()
	return s, nil
}
