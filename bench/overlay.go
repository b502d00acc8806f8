package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/hopscotch/client"
	"example.com/hopscotch/client/clienttest"
	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/node"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/frontdoor"
	"example.com/hopscotch/internal/server/rpc"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
	"example.com/hopscotch/internal/varnia/standin"
)

const councilSize = 7

// An overlay is a gateway and nodes as shipped, in this process. Its council,
// which has no part in a lookup, is a stand-in that signs 5 of 7.
type overlay struct {
	*standin.Council
	dir       string
	host      *host.Host
	listeners map[string]net.Listener
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup
}

// newOverlay lists so many nodes. They start when a home needs them.
func newOverlay(nodes int) *overlay {
	o := &overlay{dir: must(os.MkdirTemp("", "bench")), listeners: map[string]net.Listener{}}
	o.ctx, o.cancel = context.WithCancel(context.Background())
	o.host = &host.Host{ListenFunc: func(addr string) (net.Listener, error) { return o.listeners[addr], nil }}
	addrs := make([]string, 1+councilSize+nodes)
	for i := range addrs {
		ln := must(net.Listen("tcp", fmt.Sprintf("127.%d.%d.1:0", 100+i/250, 1+i%250)))
		addrs[i], o.listeners[ln.Addr().String()] = ln.Addr().String(), ln
	}
	params := record.DefaultParams(time.Now())
	params.PuzzleKiB, params.NodeEffort = 8, 2
	seed := standin.Seed("gateway", 0)
	front := record.Gateway{URL: "https://gateway.example/", Addr: addrs[0], Pin: frontdoor.Pin(seed)}
	o.Council = must(standin.NewCouncil(params, addrs[1:][:councilSize], addrs[1+councilSize:], front))

	for i, m := range o.Network.Roster().Members {
		answer := rpc.SealedRequests(o.Network, standin.Seed("council", i).Box(), time.Now, o.Answer)
		o.running.Go(func() { check(rpc.Serve(o.ctx, o.listeners[m.Addr], rpc.ServerConfig{}, answer)) })
	}
	o.running.Go(func() {
		check(gateway.Run(o.ctx, gateway.Config{Dir: filepath.Join(o.dir, "gateway"), Seed: seed, Network: o.Network, Host: o.host, Listen: front.Addr}))
	})
	return o
}

// register starts a home's replicas, and saves a registration with all of them.
func (o *overlay) register(home int) {
	replicas := o.Shard(0, home).Replicas()
	for i, peer := range o.Nodes {
		dir := filepath.Join(o.dir, fmt.Sprint(i))
		if slices.Contains(replicas, peer) && os.Mkdir(dir, 0o700) == nil {
			o.running.Go(func() {
				check(node.Run(o.ctx, node.Config{Dir: dir, Seed: standin.Seed("node", i), NewKey: true, Network: o.Network, Host: o.host, Listen: peer.Addr}))
			})
		}
	}
	writer := rpc.NewClient(o.Network, rpc.PoolConfig{Dial: o.host.Dial})
	defer writer.Close()
	// The stand-in leaves the contact blank, and a client must have one to unseal.
	r := must(record.ParseRegistration(o.Register(home, 1, time.Now().Add(o.Network.Params().Lease))))
	r.Sealed = must(record.Contact{}.Seal(o.Network.ID(), r.Grant))
	store := &message.Store{Registration: r.Sign(o.Network.ID(), standin.Seed("relay", home).Signer())}
	for _, peer := range replicas {
		until(func() error {
			reply, err := writer.Ask(o.ctx, peer, store)
			if err != nil {
				return err
			}
			return reply.Decode(nil)
		})
	}
}

// state is what a client of a home has saved.
func (o *overlay) state(home int) saved {
	id := &clienttest.Identity{Seed: standin.Seed("client", home), Home: record.Home{Secret: standin.Seed("home", home)}}
	id.Key = o.HomeKey(home)
	w := clienttest.Wallet{Rosters: o.Network.Rosters(0), Identity: id}
	return w.Encode()
}

func open(state saved, dial tunnelserver.DialFunc) *client.Client {
	return must(client.New(client.Config{Store: state, Dial: dial}))
}

func (o *overlay) lookup(c *client.Client) error {
	_, err := c.Lookup(o.ctx)
	return err
}

func (o *overlay) stop() {
	o.cancel()
	o.running.Wait()
	for _, ln := range o.listeners {
		ln.Close()
	}
	os.RemoveAll(o.dir)
}

// saved is a client.Store that never changes.
type saved []byte

func (s saved) Load() ([]byte, error) { return s, nil }
func (saved) Save([]byte) error       { return nil }

// until tries for half a minute.
func until(try func() error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		if err := try(); err == nil || time.Since(began) > 30*time.Second {
			check(err)
			return
		}
	}
}
