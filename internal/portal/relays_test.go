package portal

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/record/recordtest"
	"example.com/hopscotch/internal/trunk"
)

func TestAMemberCannotFillThePortalWithGrantsForMadeUpRelays(t *testing.T) {
	council := recordtest.New(recordtest.Roster(4, time.Now()))
	p := &portal{
		Config: Config{Network: council.Network, MaxRelays: 8}, signer: record.NewSeed().Signer(), locators: trunk.Locators(record.NewSeed()),
		relays: map[record.Key]*relay{}, unsaved: map[record.Key]bool{},
	}
	m := p.seatMembers(council.Roster())[0]
	held := func(key record.Key, locator []byte) int {
		said := &message.Seated{Standing: message.Serving, Portal: p.signer.Key(), Locator: locator}
		for term := range uint32(maxGrants) {
			said.Grants = append(said.Grants, message.Endorsed{
				Grant: record.Grant{Relay: key, Term: term}, Endorsement: record.Vote{Member: m.ID},
			})
		}
		p.learn(m, key, said, new(message.AskGrants), 1, time.Now())
		return len(p.relays[key].grants)
	}
	if n := held(record.Key{1}, nil); n > 0 {
		t.Errorf("%d grants are held for a relay that no desk admitted", n)
	}
	if held(record.Key{2}, p.locators.Seal(record.Key{2}, record.Contact{})) == 0 {
		t.Error("no grants are held for a relay with a locator")
	}
}
