package e2e

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/server/rpc"
)

// A forger makes bad records from a good one. It has the relay's key and even
// the council's, so that each record is wrong in one way only.
type forger struct {
	*network
	good  *record.Entry
	shard *keyspace.Shard
	relay record.Signer
}

func newForger(t *testing.T) *forger { return forgerIn(startDemo(t)) }

func forgerIn(n *network) *forger {
	f, t := &forger{network: n}, n.t
	m := f.network.relay()
	kind, err := kinds.Parse(m.Args[slices.Index(m.Args, "--carrier")+1])
	check(t, err)
	f.relay = relay.NewIdentity(f.seed(m), netip.MustParseAddrPort(m.Addrs["listen"]), kind, "").Signer
	f.good, f.shard = f.registration()
	f.healthy(f.all("node")...)
	f.kill(f.client) // It would notice the tampering, and ask for another relay.
	return f
}

// next returns a change to the good record, with a higher sequence number.
func (f *forger) next(change func(*record.Registration)) []byte {
	r, err := record.ParseRegistration(f.good.Bytes())
	check(f.t, err)
	r.Sequence++
	change(r)
	return r.Sign(f.rosters().ID(), f.relay)
}

// regranted is next, with the council's signatures on the changed grant.
func (f *forger) regranted(change func(*record.Registration)) []byte {
	return f.next(func(r *record.Registration) {
		change(r)
		for i, e := range r.Endorsements {
			signer := f.seed(f.all("council")[e.Member-1]).Signer()
			r.Endorsements[i] = r.Grant.Endorse(f.rosters().ID(), e.Member, signer)
		}
	})
}

func (f *forger) badRecords() map[string][]byte {
	altered, err := record.ParseRegistration(f.good.Bytes())
	check(f.t, err)
	altered.Sequence++
	params := f.rosters().Params()
	return map[string][]byte{
		"junk":            []byte("junk"),
		"cut short":       f.good.Bytes()[:100],
		"altered":         wire.Marshal(altered),
		"forged grant":    f.next(func(r *record.Registration) { r.Grant.Seat++ }),
		"too few members": f.next(func(r *record.Registration) { r.Endorsements = r.Endorsements[:2] }),
		"one member":      f.next(func(r *record.Registration) { r.Endorsements = slices.Repeat(r.Endorsements[:1], 4) }),
		"expired":         f.next(func(r *record.Registration) { r.Expires = params.Start(r.Grant.Epoch).Add(time.Millisecond) }),
		"past its epoch":  f.next(func(r *record.Registration) { r.Expires = params.End(r.Grant.Epoch).Add(time.Second) }),
		"wrong region":    f.regranted(func(r *record.Registration) { r.Grant.Region[0] ^= 0x80 }), // in the other shard
		"wrong epoch": f.regranted(func(r *record.Registration) {
			r.Grant.Epoch += 3
			r.Expires = r.Expires.Add(3 * params.Epoch)
		}),
	}
}

func TestNodesRefuseBadRecords(t *testing.T) {
	f := newForger(t)
	store := func(node record.Peer, raw []byte) (stored message.Stored, err error) {
		err = f.ask(node, &message.Store{Registration: raw}).Decode(&stored)
		return stored, err
	}
	bad, renewal := f.badRecords(), f.regranted(func(*record.Registration) {})
	for _, node := range f.shard.Replicas() {
		for name, raw := range bad {
			if _, err := store(node, raw); err == nil {
				t.Errorf("%s: stored", name)
			}
		}
		_, err := store(node, renewal)
		check(t, err)
		if stored, err := store(node, f.good.Bytes()); err == nil && stored.Newer == nil {
			t.Error("a replayed record replaced a newer one")
		}
		regionSecret := f.shard.Epoch().RegionSecret(f.wallet().Identity.Home.Secret)
		if f.ask(node, &message.Lookup{Epoch: f.shard.Epoch().Number() + 1, RegionSecret: regionSecret}).Status == message.OK {
			t.Error("a lookup for another epoch was answered")
		}
	}
	if found, _ := f.registration(); !found.Supersedes(f.good) {
		t.Error("the replayed record is served")
	}
}

func TestClientsRefuseBadRecords(t *testing.T) {
	f := newForger(t)
	theRelay := f.network.relay()
	// Every replica is replaced by a liar with the same key.
	var serving [record.Replicas]atomic.Pointer[[]byte]
	serve := func(raw []byte, replicas int) {
		for i := range replicas {
			serving[i].Store(&raw)
		}
	}
	serve(f.good.Bytes(), record.Replicas)
	for i, node := range f.replicas(f.shard) {
		f.kill(node)
		f.impersonate(node, &serving[i])
	}
	if f.network.relay() != theRelay {
		t.Fatal("the liars are not believed even when they tell the truth")
	}
	for name, raw := range f.badRecords() {
		serve(raw, record.Replicas)
		if region, err := f.lookup(); err == nil || len(region.Relays) > 0 {
			t.Errorf("%s: the lookup returned %v, %v", name, region, err)
		}
	}

	serve(f.next(func(r *record.Registration) { r.Sealed = nil }), record.Replicas)
	serve(f.good.Bytes(), record.Replicas/2)
	for range 10 {
		if region, _ := f.lookup(); len(region.Relays) > 0 {
			t.Fatal("a minority replayed a withdrawn record, and was believed")
		}
	}
}

func (f *forger) impersonate(node *member, serving *atomic.Pointer[[]byte]) {
	ln, err := net.Listen("tcp", node.Addrs["listen"])
	check(f.t, err)
	answer := func(_ context.Context, _ netip.AddrPort, req *message.RawRequest) message.Reply {
		var lookup message.Lookup
		if req.Kind != message.KindLookup || req.Decode(&lookup) != nil {
			return message.Decline(message.Refused, "")
		}
		return message.Answer(&message.Found{Records: [][]byte{*serving.Load()}})
	}
	go rpc.Serve(f.t.Context(), ln, rpc.ServerConfig{}, rpc.SealedRequests(f.rosters(), f.seed(node).Box(), time.Now, answer))
}
