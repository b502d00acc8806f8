package main

import (
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/connmgr"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
)

// anyValue spares Kademlia the signatures that a lookup has to check.
type anyValue struct{}

func (anyValue) Validate(string, []byte) error        { return nil }
func (anyValue) Select(string, [][]byte) (int, error) { return 0, nil }

// kademlia starts go-libp2p-kad-dht with its default bucket size and
// concurrency, stores one value for each client, and returns their lookups. No
// connection is ever trimmed and no table refreshed, so once warm it pays for
// nothing but lookups.
func kademlia(nodes, clients int) (lookups []func(), stop func()) {
	ctx := context.Background()
	var all []*dht.IpfsDHT
	for i := range nodes + clients {
		h := must(libp2p.New(libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.Transport(tcp.NewTCPTransport),
			libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.ConnectionManager(must(connmgr.NewConnManager(1<<20, 1<<21))),
			libp2p.DisableRelay(), libp2p.DisableMetrics()))
		mode := dht.ModeServer
		if i >= nodes {
			mode = dht.ModeClient
		}
		d := must(dht.New(h, dht.Mode(mode), dht.ProtocolPrefix("/bench"), dht.NamespacedValidator("r", anyValue{}), dht.DisableAutoRefresh()))
		for range min(i, 3) {
			known := all[mathrand.N(min(i, nodes))].Host()
			check(h.Connect(ctx, peer.AddrInfo{ID: known.ID(), Addrs: known.Addrs()}))
		}
		all = append(all, d)
	}
	for range 2 {
		for _, d := range all {
			<-d.RefreshRoutingTable()
		}
	}
	for i, d := range all[nodes:] {
		key, value := fmt.Sprint("/r/", i), make([]byte, 1500) // about a registration's size
		rand.Read(value)
		check(all[mathrand.N(nodes)].PutValue(ctx, key, value))
		lookups = append(lookups, func() { must(d.GetValue(ctx, key, dht.Quorum(1))) })
	}
	return lookups, func() {
		for _, d := range all {
			d.Close()
			d.Host().Close()
		}
	}
}
