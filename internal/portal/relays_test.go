package portal

import (
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/portal/enrolment"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/record/recordtest"
)

func TestAMemberCannotFillThePortalWithGrantsForMadeUpRelays(t *testing.T) {
	council := recordtest.New(recordtest.Roster(4, time.Now()))
	p := &portal{
		Config: Config{Network: council.Network, MaxRelays: 8}, signer: record.NewSeed().Signer(), backups: enrolment.ContactBackups(record.NewSeed()),
		relays: map[record.Key]*relay{}, unsaved: map[record.Key]bool{},
	}
	m := p.setMembers(t.Context(), council.Roster())[0]
	held := func(key record.Key, backup []byte) int {
		status := control.RelayStatus{Relay: key, RelayState: control.RelayState{State: message.Serving, Here: true}, ContactBackup: backup}
		var grants control.Grants
		for term := range uint32(10 * maxGrants) {
			grants.Endorsed = append(grants.Endorsed, control.Endorsed{
				Grant: record.Grant{Relay: key, Term: term}, Endorsement: record.Vote{Member: m.ID},
			})
		}
		p.learn(m, &control.Changes{Relays: []control.RelayStatus{status}, Grants: []control.Grants{grants}}, true)
		if p.relays[key] == nil {
			return 0
		}
		return len(p.relays[key].grants)
	}
	if n := held(record.Key{1}, nil); n > 0 || len(p.relays) > 0 {
		t.Errorf("an entry, with %d grants, is held for a relay that no enroller admitted", n)
	}
	if n := held(record.Key{2}, p.backups.Seal(record.Key{2}, record.Contact{})); n != maxGrants {
		t.Errorf("%d grants are held for a relay with a contact backup, want %d", n, maxGrants)
	}
}

// The portal's lock is held meanwhile, and a relay may have hundreds of grants to go through.
func TestARelayThatAMemberNamesManyTimesIsLookedAtOnce(t *testing.T) {
	r := &relay{statusChanged: make(chan struct{}, 100), grants: []grant{{endorsements: []record.Vote{{Member: 2}}}}}
	p := &portal{relays: map[record.Key]*relay{r.key: r}, unsaved: map[record.Key]bool{}}
	p.learnGrants(&member{Member: record.Member{ID: 1}}, &control.Grants{Relays: slices.Repeat([]record.Key{r.key}, 100)}, true)
	if len(r.statusChanged) != 1 {
		t.Errorf("it was looked at %d times", len(r.statusChanged))
	}
}

// A council of one grew to four. The founder is down when the others take a grant back, and then one of those stops too.
func TestARefusedGrantStaysRefusedWhenTheQuorumGoes(t *testing.T) {
	council := recordtest.New(recordtest.Roster(1, time.Now()))
	open := func(dir string) *portal {
		p := &portal{Config: Config{Network: council.Network, Dir: dir}, relays: map[record.Key]*relay{}, unsaved: map[record.Key]bool{}}
		p.loadCache()
		return p
	}
	p, key := open(t.TempDir()), record.Key{1}
	r, g := p.entry(key), record.Grant{Relay: key, Council: recordtest.Key()}
	r.contact, p.informed = new(record.Contact), true
	if err := p.saveInformed(); err != nil { // as it has once a council has answered
		t.Fatal(err)
	}
	say := func(m *member, endorses bool) {
		said := control.Grants{Relays: []record.Key{key}}
		if endorses {
			said.Endorsed = []control.Endorsed{{Grant: g, Endorsement: record.Vote{Member: m.ID}}}
		}
		p.learnGrants(m, &said, true)
	}
	say(p.setMembers(t.Context(), council.Roster())[0], true)

	grown := recordtest.Roster(4, time.Now())
	grown.Version, grown.Params = 1, council.Params()
	grown.Signatures = council.Votes(grown.Statement(council.ID()))
	if err := council.Extend(grown); err != nil {
		t.Fatal(err)
	}
	members := p.setMembers(t.Context(), council.Roster())
	usable := func(p *portal) bool {
		return p.relays[key] != nil && slices.ContainsFunc(p.relays[key].grants, p.usable)
	}
	afterRestart := func() *portal {
		if err := p.save([]record.Key{key}); err != nil {
			t.Fatal(err)
		}
		again := open(p.Dir)
		again.setMembers(t.Context(), council.Roster())
		return again
	}
	if say(members[0], true); !usable(p) || !usable(afterRestart()) {
		t.Error("the grant is lost while only the founder is up")
	}
	for _, m := range members[1:] {
		say(m, false)
	}
	if usable(p) || usable(afterRestart()) {
		t.Error("the founder's endorsement outweighs the council's refusal")
	}
}
