// Package recordtest is a council on paper, for tests that need genuine records.
package recordtest

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/bls/blstest"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
)

// Seed returns the seed that has a name.
func Seed(format string, args ...any) record.Seed {
	return record.Seed{}.Derive("test", fmt.Appendf(nil, format, args...))
}

// MemberSeed returns the seed of a council member.
func MemberSeed(id uint16) record.Seed { return Seed("member %d", id) }

// Member returns a council member.
func Member(id uint16) record.Member {
	return record.Member{ID: id, Peer: MemberSeed(id).Peer(fmt.Sprintf("192.0.2.%d:7000", id))}
}

// Roster returns a first roster with n members and the shipped settings.
func Roster(n int, genesis time.Time) record.Roster {
	r := record.Roster{
		Extension: record.Rules,
		Params:    record.DefaultParams(genesis),
		Threshold: record.Threshold(n),
		Gateways:  []record.Gateway{{URL: "https://gateway.example/", Front: "front.example"}},
		Portals:   []record.Portal{{Key: Seed("portal").Signer().Key(), Operator: Seed("operator").Signer().Key()}},
	}
	for i := range uint16(n) {
		r.Members = append(r.Members, Member(i+1))
	}
	return r
}

// A Council signs whatever it is asked to.
type Council struct{ *record.Network }

// New returns the council of a first roster.
func New(r record.Roster) Council { return Council{must(record.NewNetwork(r))} }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Votes returns the signatures of a threshold of the present members.
func (c Council) Votes(statement []byte) (votes []record.Vote) {
	for _, m := range c.Roster().Members[:c.Roster().Threshold] {
		votes = append(votes, record.Vote{Member: m.ID, Signature: MemberSeed(m.ID).Signer().Sign(statement)})
	}
	return votes
}

// Home returns the home that has an ID.
func Home(id uint64) record.Home { return record.Home{ID: id, Secret: Seed("home %d", id)} }

// Dealer returns the dealer of the council's shared key.
func (c Council) Dealer() blstest.Dealer {
	return blstest.New(Seed("shared key"), int(c.Roster().Threshold))
}

// Key returns the council's shared key.
var Key = sync.OnceValue(func() bls.Key { return blstest.New(Seed("shared key"), 1).Sharing().Key() })

// HomeKey returns a home's key.
func (c Council) HomeKey(home uint64) record.HomeKey {
	return c.Dealer().Sign(Home(home).Name().Statement(c.ID()))
}

// NodeSeed returns the seed of the node that Table lists in place i.
func NodeSeed(i int) record.Seed { return Seed("node %d", i) }

// Table returns a signed directory of n nodes, each on its own prefix.
func (c Council) Table(epoch uint32, n int) *placement.Table {
	var nodes []record.Peer
	for i := range n {
		nodes = append(nodes, NodeSeed(i).Peer(fmt.Sprintf("10.%d.%d.1:7000", i/256, i%256)))
	}
	table := must(placement.NewTable(epoch, record.Hash(Seed("beacon %d", epoch)), nodes, c.Params()))
	header := table.Header()
	return table.Signed(c.Votes(header.Statement(c.ID())))
}

// A Relay is a relay with a seat.
type Relay struct {
	Signer       record.Signer
	Contact      record.Contact
	Registration record.Registration
	network      record.Hash
}

// Seat grants a seat in a home's region to the relay numbered term.
func (c Council) Seat(home uint64, epoch uint32, region record.Region, seat uint8, term uint32) *Relay {
	seed := Seed("relay %d", term)
	r := &Relay{network: c.ID(), Signer: seed.Signer(), Contact: record.Contact{
		Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(term)}), 443),
		Salt: seed.Derive("salt"), Secret: seed.Derive("secret"), Public: record.Key(seed.Derive("pin")), Carrier: 1,
	}}
	r.Registration.Grant = record.Grant{
		Epoch: epoch, Region: region, Seat: seat, Term: term,
		Relay: r.Signer.Key(), Operator: c.Roster().Portals[0].Operator,
	}
	r.Regrant(c, home)
	return r
}

// Regrant has the council grant the seat to r.Contact as it now is, and seals that.
func (r *Relay) Regrant(c Council, home uint64) {
	reg := &r.Registration
	reg.Grant.Commitment, reg.Endorsements = r.Contact.Commitment(), nil
	reg.Grant.Home, reg.Grant.Council = Home(home).Name(), Key()
	for _, m := range c.Roster().Members {
		reg.Endorsements = append(reg.Endorsements, reg.Grant.Endorse(c.ID(), m.ID, MemberSeed(m.ID).Signer()))
	}
	reg.Sealed = must(r.Contact.Seal(c.ID(), reg.Grant))
}

// Register returns the relay's next registration.
func (r *Relay) Register(expires time.Time) []byte {
	r.Registration.Sequence++
	r.Registration.Expires = expires
	return r.Registration.Sign(r.network, r.Signer)
}

// Withdraw returns the relay's withdrawal.
func (r *Relay) Withdraw(expires time.Time) []byte {
	r.Registration.Sealed = nil
	return r.Register(expires)
}

// Countersign has the council agree on the fronts that its gateways have signed, and returns that.
func (c Council) Countersign() *record.Countersigned {
	s := &record.Countersigned{Roster: c.Roster().Version}
	if last := c.Countersigned(); last != nil {
		s.Serial = last.Serial + 1
	}
	for _, f := range c.Fronts() {
		s.Lists = append(s.Lists, record.AgreedFronts{Of: f.Of, Serial: f.Serial, Now: f.Now})
	}
	s.Votes = c.Votes(s.Statement(c.Roster()))
	c.AddCountersigned(s)
	return s
}
