package sim

import (
	"fmt"
	"sync"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/standin"
)

// A fixture is all that is signed, made once and shared by every schedule.
type fixture struct {
	*standin.Council
	params   record.Params
	shards   []*keyspace.Shard // by epoch
	script   [homes][]cue
	verified map[record.Hash]*record.Entry
}

// A cue is a moment at which a relay renews or withdraws.
type cue struct {
	at              time.Duration
	renew, withdraw *record.Entry
}

var sharedFixture = sync.OnceValue(func() *fixture {
	p := record.DefaultParams(time.Unix(1e9, 0))
	p.Epoch, p.Lease = epoch, lease
	var nodes []string
	for i := range record.Replicas {
		nodes = append(nodes, fmt.Sprintf("127.0.%d.1:1", i))
	}
	council, err := standin.NewCouncil(p, []string{"council:1"}, nodes, record.Gateway{URL: "https://gateway/"})
	if err != nil {
		panic(err)
	}
	f := &fixture{Council: council, params: p, verified: make(map[record.Hash]*record.Entry)}
	for e := range uint32(duration/epoch + 2) {
		f.shards = append(f.shards, f.Shard(e, 0))
	}
	for home := range homes {
		for at := time.Duration(home) * renewal / homes; at < duration; at += renewal {
			now := p.Genesis.Add(at)
			e := p.EpochAt(now)
			f.addCue(home, at, e, now.Add(min(lease, p.End(e).Sub(now))))
			if p.End(e).Sub(now) <= renewal {
				f.addCue(home, at, e+1, p.End(e).Add(lease))
			}
		}
	}
	return f
})

func (f *fixture) addCue(home int, at time.Duration, epoch uint32, expires time.Time) {
	sequence := uint64(len(f.script[home]) + 1)
	f.script[home] = append(f.script[home], cue{at, f.entry(f.Register(home, sequence, expires)), f.entry(f.Withdraw(home, sequence, epoch))})
}

func (f *fixture) entry(raw []byte) *record.Entry {
	e, err := record.VerifyRegistration(f.Network, raw)
	if err != nil {
		panic(err)
	}
	f.verified[e.Digest()] = e
	return e
}

// verify is record.VerifyRegistration, with the genuine cases worked out beforehand.
func (f *fixture) verify(n *record.Network, raw []byte) (*record.Entry, error) {
	if e := f.verified[record.Digest(raw)]; e != nil {
		return e, nil
	}
	return record.VerifyRegistration(n, raw)
}
