package check

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/internal/varnia/history"
)

// A ledger is the signed objects of a run, verified and indexed.
type ledger struct {
	records map[history.Ref]*verified[*registration]
	headers map[history.Ref]*verified[*header]
	epochs  map[uint32]*header
	shards  map[shardID][]member
	homes   map[uint64]*home
	homeAt  map[place]*home
	writes  map[place][]write // in order of their end
	// withdrew is when each relay first began to withdraw from a place.
	withdrew map[seated]time.Time
}

type verified[T any] struct {
	value T
	err   error
}

type shardID struct{ epoch, index uint32 }

type seated struct {
	place
	relay hash
}

// A write is a Write of a valid record.
type write struct {
	*history.Write
	record *registration
	// saved means that a majority acknowledged it, whatever the relay believed.
	saved bool
}

type home struct {
	id      uint64
	secret  []byte
	clients int       // at time zero
	tenants []*tenant // in order of their first sighting
}

// A tenant is a relay that has been granted one of a home's seats.
type tenant struct {
	who   member
	key   hash
	since time.Time
	proof any
	left  time.Time // when it first withdrew, or never
	// withdrawals each last until it saves a registration for the home again.
	withdrawals []span
}

func newLedger(h *history.History, n *network, w *world) *ledger {
	l := &ledger{
		records: map[history.Ref]*verified[*registration]{}, headers: map[history.Ref]*verified[*header]{},
		epochs: map[uint32]*header{}, shards: map[shardID][]member{}, homes: map[uint64]*home{}, homeAt: map[place]*home{},
		writes: map[place][]write{}, withdrew: map[seated]time.Time{},
	}
	for _, e := range h.Writes {
		l.records[e.Record] = nil
	}
	for _, e := range h.Lookups {
		l.headers[e.Header] = nil
		for _, f := range e.Found {
			l.records[f.Record] = nil
		}
	}
	verifyAll(h, l.records, n.verifyRegistration)
	verifyAll(h, l.headers, n.verifyHeader)
	l.indexShards(h, w)
	l.indexHomes(h)
	l.indexWrites(h)
	l.indexTenants(h, w)
	return l
}

// verifyAll fills in the decision on every Ref in a map, on all cores.
func verifyAll[T any](h *history.History, into map[history.Ref]*verified[T], verify func([]byte) (T, error)) {
	refs := sortedKeys(into)
	for _, ref := range refs {
		into[ref] = &verified[T]{}
	}
	var workers sync.WaitGroup
	for part := range slices.Chunk(refs, len(refs)/runtime.GOMAXPROCS(0)+1) {
		workers.Go(func() {
			for _, ref := range part {
				into[ref].value, into[ref].err = verify(h.Bytes(ref))
			}
		})
	}
	workers.Wait()
}

// directory returns the valid header that a lookup used, or nil.
func (l *ledger) directory(e *history.Lookup) *header {
	if v := l.headers[e.Header]; v.err == nil {
		return v.value
	}
	return nil
}

func (l *ledger) indexShards(h *history.History, w *world) {
	done := map[[2]history.Ref]bool{}
	for i := range h.Lookups {
		e := &h.Lookups[i]
		d := l.directory(e)
		if d == nil || done[[2]history.Ref{e.Header, e.Shard}] {
			continue
		}
		done[[2]history.Ref{e.Header, e.Shard}] = true
		if l.epochs[d.epoch] == nil {
			l.epochs[d.epoch] = d
		}
		if r, err := d.verifyShard(h.Bytes(e.Shard)); err == nil {
			var nodes []member
			for _, key := range r.replicas {
				nodes = append(nodes, w.byKey[history.KeyOf(key[:])])
			}
			l.shards[shardID{d.epoch, r.index}] = nodes
		}
	}
}

// replicasOf returns the nodes that store a place, or nil if no lookup showed them.
func (l *ledger) replicasOf(p place) []member {
	if d := l.epochs[p.epoch]; d != nil {
		return l.shards[shardID{p.epoch, d.shardOf(p)}]
	}
	return nil
}

func (l *ledger) indexHomes(h *history.History) {
	for _, e := range h.Homes {
		l.homes[e.ID] = &home{id: e.ID, secret: e.Secret, clients: e.Clients}
	}
	meet := func(id uint64, secret history.Ref) {
		if l.homes[id] == nil && secret != "" {
			l.homes[id] = &home{id: id, secret: h.Bytes(secret)}
		}
	}
	for _, e := range h.Redeemed {
		meet(e.Home, e.Secret)
	}
	for _, e := range h.Lookups {
		meet(e.Home, e.Secret)
	}
	for _, d := range l.epochs {
		for _, hm := range l.homes {
			l.homeAt[d.placeOf(hm.secret)] = hm
		}
	}
}

func majority(replicas int) int { return replicas/2 + 1 }

func (l *ledger) indexWrites(h *history.History) {
	for i := range h.Writes {
		e := &h.Writes[i]
		v := l.records[e.Record]
		if v.err != nil {
			continue
		}
		g, size := v.value, replicas
		if nodes := l.replicasOf(g.place); nodes != nil {
			size = len(nodes)
		}
		acks := slices.Compact(slices.Sorted(slices.Values(e.Acks)))
		l.writes[g.place] = append(l.writes[g.place], write{e, g, len(acks) >= majority(size)})
		if s := (seated{g.place, g.relay}); g.withdrawn && (l.withdrew[s].IsZero() || e.Start.Before(l.withdrew[s])) {
			l.withdrew[s] = e.Start
		}
	}
}

func (l *ledger) indexTenants(h *history.History, w *world) {
	for _, e := range h.Homes {
		if joined := w.joined[e.Relay]; joined != nil && len(joined.Key) == len(hash{}) {
			l.homes[e.ID].tenants = []*tenant{{who: e.Relay, key: hash(joined.Key), proof: "seated at time zero", left: never}}
		}
	}
	sight := func(ref history.Ref, at time.Time, proof any) *tenant {
		v := l.records[ref]
		if v.err != nil || l.homeAt[v.value.place] == nil {
			return nil
		}
		g, hm := v.value, l.homeAt[v.value.place]
		i := slices.IndexFunc(hm.tenants, func(t *tenant) bool { return t.key == g.relay })
		if i < 0 {
			i, hm.tenants = len(hm.tenants), append(hm.tenants, &tenant{who: w.byKey[history.KeyOf(g.relay[:])], key: g.relay, since: never, left: never})
		}
		t := hm.tenants[i]
		if at.Before(t.since) {
			t.since, t.proof = at, proof
		}
		if g.withdrawn && at.Before(t.left) {
			t.left = at
		}
		return t
	}
	for i, e := range h.Writes {
		if t := sight(e.Record, e.Start, &h.Writes[i]); t != nil {
			t.wrote(&h.Writes[i], l.records[e.Record].value)
		}
	}
	for i, e := range h.Lookups {
		for _, f := range e.Found {
			sight(f.Record, e.End, &h.Lookups[i])
		}
	}
	for _, hm := range l.homes {
		slices.SortStableFunc(hm.tenants, func(a, b *tenant) int { return a.since.Compare(b.since) })
	}
}

// wrote follows a tenant's withdrawals and returns, given its writes in order.
func (t *tenant) wrote(e *history.Write, g *registration) {
	last := len(t.withdrawals) - 1
	away := last >= 0 && t.withdrawals[last].until.Equal(never)
	switch {
	case g.withdrawn && !away:
		t.withdrawals = append(t.withdrawals, span{e.Start, never})
	case !g.withdrawn && away && e.Saved && e.Start.After(t.withdrawals[last].from):
		t.withdrawals[last].until = e.End
	}
}

// found returns the valid records that a lookup gave.
func (l *ledger) found(e *history.Lookup) (records []*registration) {
	for _, f := range e.Found {
		if v := l.records[f.Record]; v.err == nil {
			records = append(records, v.value)
		}
	}
	return records
}
