package check

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/varnia/history"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A story is a short, faultless run that a test then spoils. Its records are
// made by the shipped packages, so the two readings of the formats must agree.
type story struct {
	history.History
	network record.Hash
	table   *placement.Table
}

var (
	genesis = time.UnixMilli(1_800_000_000_000)
	ingress = netip.MustParseAddrPort("10.9.9.9:443")
	gateway = member{Role: scenario.Gateway}
	portal  = member{Role: scenario.Portal}
)

const homes = 6

func at(seconds int) time.Time { return genesis.Add(time.Duration(seconds) * time.Second) }
func relay(i int) member       { return member{Role: scenario.Relay, Index: i} }
func client(i int) member      { return member{Role: scenario.Client, Index: i} }
func seed(of any) record.Seed  { return record.Seed(record.Sum(fmt.Sprint(of))) }
func key(m member) []byte      { return new(seed(m).Signer().Key())[:] }

func address(m member) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, m.Role[0], 0, byte(m.Index)}), 443)
}

func newStory(t *testing.T) *story {
	s := &story{}
	roster := record.Roster{
		Params: record.DefaultParams(genesis), Threshold: 1,
		Members:  []record.Member{{ID: 1, Peer: seed("council").Peer("10.0.0.1:1")}},
		Gateways: []record.Gateway{{URL: "https://example.com/"}}, Portals: []record.Portal{{}},
	}
	s.network = roster.Hash()
	s.Run = history.Run{Start: genesis, Network: wire.Marshal(&roster), Scenario: `mode = "live"
seed = 1
duration = "20m"
population = {nodes = 40, relays = 12, clients = 6}
demand = {rate = 0}`}

	join := func(m member) {
		s.Add(history.Joined{At: genesis, Who: m, Key: key(m), Addrs: map[string]netip.AddrPort{"listen": address(m)}})
	}
	join(gateway)
	s.Add(history.Joined{At: genesis, Who: portal, Addrs: map[string]netip.AddrPort{"ingress": ingress}})
	var nodes []record.Peer
	for i := range 40 {
		m := member{Role: scenario.Node, Index: i}
		join(m)
		nodes = append(nodes, seed(m).Peer(address(m).String()))
	}
	table, err := placement.NewTable(0, record.Sum("beacon"), nodes, record.Params{Prefix4: 32})
	if err != nil {
		t.Fatal(err)
	}
	s.table = table.Signed([]record.Vote{{Member: 1, Signature: seed("council").Signer().Sign(new(table.Header()).Statement(s.network))}})
	for i := range homes {
		join(relay(i))
		join(relay(homes + i))
		join(client(i))
		s.Add(history.Home{ID: uint64(i), Secret: new(seed(i))[:], Relay: relay(i), Clients: 1})
		s.save(i, 0, s.registration(i, i, 0))
		for second := range 4 {
			s.Add(s.lookup(i, 1+second, i))
		}
	}
	s.Add(history.Searched{By: gateway, Bytes: 1})
	return s
}

func (s *story) regionSecret(home int) keyspace.RegionSecret {
	return keyspace.NewRegionSecret(seed(home), s.table.Header().Beacon)
}

func (s *story) shard(home int) keyspace.Proof {
	proof, _ := s.table.Proof(keyspace.ShardOf(s.regionSecret(home).Region(), s.table.Header().Shards))
	return proof
}

// holders returns the first n replicas of home 0.
func (s *story) holders(n int) (nodes []member) {
	for _, e := range s.Joined {
		if slices.ContainsFunc(s.shard(0).Replicas[:n], func(p record.Peer) bool { return string(p.Key[:]) == string(e.Key) }) {
			nodes = append(nodes, e.Who)
		}
	}
	return nodes
}

func (s *story) corrupt(nodes []member) {
	for i, e := range s.Joined {
		s.Joined[i].Hostile = slices.Contains(nodes, e.Who)
	}
}

func (s *story) registration(home, r int, seat uint8) history.Ref {
	g := record.Grant{Region: s.regionSecret(home).Region(), Seat: seat, Relay: seed(relay(r)).Signer().Key()}
	reg := record.Registration{
		Grant: g, Expires: at(600), Sealed: new(record.Sealed),
		Endorsements: []record.Vote{g.Endorse(s.network, 1, seed("council").Signer())},
	}
	return s.Intern(reg.Sign(s.network, seed(relay(r)).Signer()))
}

func (s *story) save(home, second int, ref history.Ref) {
	w := history.Write{Start: at(second), End: at(second), Record: ref, Saved: true}
	for _, p := range s.shard(home).Replicas {
		w.Acks = append(w.Acks, history.KeyOf(p.Key[:]))
	}
	s.Add(w)
}

// lookup is a complete lookup that finds the relays, in seat 0.
func (s *story) lookup(home, second int, relays ...int) history.Lookup {
	e := history.Lookup{
		Client: client(home), Start: at(second), End: at(second), Identity: history.KeyOf(key(client(home))), Complete: true,
		Home: uint64(home), Secret: s.Intern(new(seed(home))[:]),
		Header: s.Intern(wire.Marshal(new(s.table.Header()))), Shard: s.Intern(wire.Marshal(new(s.shard(home)))),
	}
	for _, r := range relays {
		e.Found = append(e.Found, history.Found{Record: s.registration(home, r, 0), Addr: address(relay(r))})
	}
	return e
}

// refuse adds home 0's failed lookups, every five seconds.
func (s *story) refuse(from, until int, hint time.Duration) {
	for second := from; second < until; second += 5 {
		e := s.lookup(0, second)
		e.Complete, e.Retry = false, hint
		s.Add(e)
	}
}

func (s *story) fail(kind scenario.Kind, from, until int, who ...member) {
	s.Add(history.Fault{Kind: kind, Who: who, From: at(from), Until: at(until)})
}

func TestDecisions(t *testing.T) {
	for name, c := range map[string]struct {
		spoil    func(*story)
		violated []string
		apart    bool
	}{
		"nothing wrong": {spoil: func(*story) {}},
		"missed":        {func(s *story) { s.Add(s.lookup(0, 9)) }, []string{"P1", recovery}, false},
		"saved by four": {
			func(s *story) { s.Writes[0].Acks = s.Writes[0].Acks[:4] }, []string{"P1"}, false},
		"missed with three hostile": {
			func(s *story) { s.corrupt(s.holders(3)); s.Add(s.lookup(0, 40)) }, []string{"P1", recovery}, false},
		"missed with five hostile": {
			func(s *story) { s.corrupt(s.holders(5)); s.Add(s.lookup(0, 40)) }, nil, true},
		"stalled": {func(s *story) { s.refuse(10, 50, time.Second) }, []string{"P1"}, false},
		"refused while four are down": {spoil: func(s *story) {
			s.fail(scenario.Pause, 10, 70, s.holders(4)...)
			s.refuse(10, 90, time.Second)
		}},
		"stalled under mild faults": {func(s *story) {
			s.fail(scenario.Degrade, 5, 70, gateway, client(0))
			s.fail(scenario.DiskFull, 5, 70, s.holders(8)...)
			s.fail(scenario.Split, 5, 70, s.holders(5)...)
			s.refuse(10, 50, time.Second)
		}, []string{"P1"}, false},
		"stalled without a directory": {func(s *story) {
			s.Add(history.Joined{At: genesis, Who: councillor})
			const nextWeek = 7 * 24 * 3600
			s.refuse(nextWeek, nextWeek+40, time.Second)
		}, []string{"P1"}, false},
		"missed in the lease's last second": {
			func(s *story) { s.fail(scenario.Pause, 5, 8, relay(0)); s.Add(s.lookup(0, 599)) }, []string{"P1"}, false},
		"refilled for a slow line": {
			func(s *story) { s.fail(scenario.Degrade, 5, 8, relay(0)); s.save(0, 9, s.registration(0, 6, 1)) }, []string{"P5"}, false},
		"expired": {func(s *story) { s.Add(s.lookup(0, 640, 0)) }, []string{"P2"}, false},
		"altered": {func(s *story) {
			raw := slices.Clone(s.Bytes(s.Lookups[0].Found[0].Record))
			raw[len(raw)-70]++
			s.Lookups[0].Found = append(s.Lookups[0].Found, history.Found{Record: s.Intern(raw), Addr: address(relay(0))})
		}, []string{"P2"}, false},
		"another region's": {
			func(s *story) { s.Lookups[0].Found = append(s.Lookups[0].Found, s.lookup(1, 1, 1).Found...) }, []string{"P2"}, false},
		"six relays": {func(s *story) {
			s.fail(scenario.Pause, 5, 8, relay(0), relay(6), relay(7), relay(8), relay(9))
			s.Add(s.lookup(0, 9, 0, 6, 7, 8, 9, 10))
		}, []string{"P3"}, false},
		"six relays from two epochs' records": {func(s *story) {
			e := s.lookup(0, 9, 6, 7, 8, 9, 10)
			for i := range e.Found {
				e.Found[i].Record = s.Intern([]byte("of another epoch"))
			}
			e.Greedy, e.Complete, e.Epoch = true, false, 1
			s.Add(e)
		}, []string{"P3"}, false},
		"a sixth seat": {
			func(s *story) { s.fail(scenario.Pause, 5, 8, relay(0)); s.save(0, 9, s.registration(0, 6, k)) }, []string{"P3"}, false},
		"no hint": {func(s *story) { s.refuse(10, 11, 0) }, []string{"P4"}, false},
		"complete without a majority": {
			func(s *story) { s.fail(scenario.Partition, 10, 70, s.holders(4)...); s.Add(s.lookup(0, 40, 0)) }, []string{"P4"}, false},
		"refilled for nothing": {func(s *story) { s.save(0, 9, s.registration(0, 6, 1)) }, []string{"P5"}, false},
		"two homes":            {func(s *story) { s.Lookups[0].Identity = s.Lookups[5].Identity }, []string{"P5"}, false},
		"identity lost":        {func(s *story) { s.Add(history.Redeemed{Identity: "aa", Unknown: true}) }, []string{identities}, false},
		"a node is dialled by a relay": {func(s *story) {
			s.Add(history.Learned{By: s.holders(1)[0], Addr: netip.AddrPortFrom(address(relay(0)).Addr(), 0)})
		}, []string{"P6"}, false},
		"a gateway sees a region secret": {
			func(s *story) { s.Searched[0].Sample = s.Intern(new(s.regionSecret(0))[:]) }, []string{"P6"}, false},
		"a gateway sees an ingress": {
			func(s *story) { s.Add(history.Learned{By: gateway, Addr: ingress}) }, []string{"P7"}, false},
		"a relay reads": {
			func(s *story) { s.Add(history.Searched{By: relay(0), Bytes: 9, Canaries: 1}) }, []string{"P7"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			c.spoil(s)
			s.Sort()
			r, err := Judge(&s.History)
			if err != nil {
				t.Fatal(err)
			}
			violated := slices.DeleteFunc(sortedKeys(r.Promises), func(p string) bool { return r.Promises[p].Violations == 0 })
			if !slices.Equal(violated, c.violated) || (r.Promises["P1"].Apart > 0) != c.apart || len(r.Void) > 0 {
				t.Errorf("want %v violated, got\n%v%v", c.violated, r, r.Void)
			}
			if err := r.Write(t.TempDir()); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestVoid(t *testing.T) {
	for name, spoil := range map[string]func(*story){
		"too little": func(s *story) { s.Lookups = s.Lookups[:3] },
		"a slow flood": func(s *story) {
			s.Add(history.Flooded{Sent: 50})
			s.Add(history.Flooded{Sent: 44, Skipped: 6})
		},
		"lag": func(s *story) { s.Add(history.Ask{Due: at(1), Start: at(3), End: at(4)}) },
	} {
		s := newStory(t)
		spoil(s)
		if r, err := Judge(&s.History); err != nil || len(r.Void) == 0 || r.Err() == nil {
			t.Errorf("%s: the run stands: %v", name, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte{1, 0, 0})
	f.Fuzz(func(t *testing.T, b []byte) {
		parseNetwork(b)
		parseHeader(b)
		parseShard(b)
		parseVoucher(b)
		_, ours := parseRegistration(b)
		if _, theirs := record.ParseRegistration(b); theirs == nil && ours != nil {
			t.Error("the shipped decoder takes a registration that the checker cannot read")
		}
	})
}

func TestARunThatBeginsUnsettledIsVoid(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*story)
		void  bool
	}{
		"all ready":            {func(*story) {}, false},
		"registered too late":  {func(s *story) { s.Writes[0].End = at(1) }, true},
		"never saved":          {func(s *story) { s.Writes[0].Saved = false }, true},
		"in reserve too late":  {func(s *story) { s.Statuses[0].At = at(1) }, true},
		"one of two homes":     {func(s *story) { s.Add(history.Home{ID: 77, Relay: relay(0)}) }, true},
		"serving, but is idle": {func(s *story) { s.Writes[0].Saved, s.Statuses[0].Relay = false, relay(0) }, true},
		"its home was empty": {func(s *story) {
			s.Writes[0].Saved, s.Homes[0].Clients = false, 0
			s.Add(history.Status{At: at(-1), Relay: relay(0), Reserve: true})
		}, false},
		"its home had people": {func(s *story) {
			s.Writes[0].Saved = false
			s.Add(history.Status{At: at(-1), Relay: relay(0), Reserve: true})
		}, true},
		"empty, and not heard of": {func(s *story) { s.Writes[0].Saved, s.Homes[0].Clients = false, 0 }, true},
	} {
		s := newStory(t)
		for i := range s.Joined {
			s.Joined[i].At = at(-10)
		}
		for i := range homes {
			s.Writes[i].Relay = relay(i)
			s.Add(history.Status{At: at(-1), Relay: relay(homes + i), Reserve: true})
		}
		c.spoil(s)
		if r := s.judge(t); (len(r.Void) > 0) != c.void {
			t.Errorf("%s: void for %q", name, r.Void)
		}
	}
}

// A stall with a well majority is a breach, unless lost disks force it.
func TestOnlyAForcedRefusalIsCountedApart(t *testing.T) {
	wipe := func(s *story, from int, who ...member) { s.fail(scenario.RestartEmpty, from, from+1, who...) }
	restart := func(s *story, from int, who ...member) { s.fail(scenario.Restart, from, from+1, who...) }
	for name, c := range map[string]struct {
		spoil       func(s *story, n []member)
		relayDead   bool
		from, apart int
	}{
		"three are down":             {func(s *story, n []member) { s.fail(scenario.Pause, 5, 900, n[5:]...) }, true, 100, 0},
		"and the home is vacant":     {func(s *story, n []member) { s.fail(scenario.Pause, 5, 900, n[5:]...) }, true, 700, 0},
		"three down, then a restart": {func(s *story, n []member) { s.fail(scenario.Pause, 5, 900, n[5:]...); restart(s, 50, n[0]) }, true, 100, 0},
		"or a lost disk":             {func(s *story, n []member) { s.fail(scenario.Pause, 5, 900, n[5:]...); wipe(s, 50, n[0]) }, true, 100, 1},
		"but the relay is well":      {func(s *story, n []member) { s.fail(scenario.Pause, 5, 900, n[5:]...); wipe(s, 50, n[0]) }, false, 100, 0},
		"and so is a threshold": {func(s *story, n []member) {
			away := member{Role: scenario.Council, Index: 1}
			s.Add(history.Joined{At: genesis, Who: away})
			s.fail(scenario.Pause, 5, 900, n[4], n[5], n[6], away)
			wipe(s, 50, n[0])
		}, false, 100, 0},
		"four disks are lost together": {func(s *story, n []member) { wipe(s, 10, n[:4]...) }, true, 100, 0},
		"five disks are lost together": {func(s *story, n []member) { wipe(s, 10, n[:5]...) }, true, 100, 1},
		"or in turn": {func(s *story, n []member) {
			for i := range 5 {
				s.fail(scenario.RestartEmpty, 10+8*i, 11+8*i, n[i])
			}
		}, true, 100, 0},
		"five restart beside a full disk": {func(s *story, n []member) { s.fail(scenario.DiskFull, 5, 900, n[6]); restart(s, 50, n[:5]...) }, true, 100, 0},
		"a restart, then three down":      {func(s *story, n []member) { restart(s, 10, n[0]); s.fail(scenario.Pause, 50, 900, n[5:]...) }, true, 100, 0},
		"restarts in turn, one down": {func(s *story, n []member) {
			s.fail(scenario.Pause, 5, 900, n[6])
			for i := range 6 {
				restart(s, 10+30*i, n[i])
			}
		}, true, 200, 0},
	} {
		s := newStory(t)
		s.Writes[0].Relay = relay(0)
		s.Add(history.Joined{At: genesis, Who: councillor})
		if c.spoil(s, s.holders(8)); c.relayDead {
			s.fail(scenario.Pause, 5, 900, relay(0))
		}
		s.refuse(c.from, c.from+60, time.Second)
		s.Sort()
		r, err := Judge(&s.History)
		if err != nil {
			t.Fatal(err)
		}
		if p := r.Promises["P1"]; p.Apart != c.apart || p.Violations != 1-c.apart {
			t.Errorf("%s: want %d apart, got\n%v", name, c.apart, r)
		}
	}
}
