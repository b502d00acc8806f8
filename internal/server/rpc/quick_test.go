package rpc

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/testbed/memnet"
)

// oneProcessor takes a millisecond over each request, whose only byte is its lane.
type oneProcessor chan struct{}

func (oneProcessor) Lane(request []byte) Lane { return Lane(request[0]) }

func (p oneProcessor) Answer(_ context.Context, calls []Call, requests [][]byte) {
	p <- struct{}{}
	time.Sleep(time.Duration(len(calls)) * time.Millisecond)
	<-p
	for i, call := range calls {
		call.Reply(requests[i])
	}
}

// An offer is a steady load, and what came of it.
type offer struct {
	from      string
	lane      Lane
	perSecond int

	served, hinted, ranks atomic.Int64
}

const (
	offerFor = 20 * time.Second
	capacity = 1000 // a second
)

// overload makes some offers to one server. A reply counts only if it comes while a gateway would wait for it.
func overload(t *testing.T, offers ...*offer) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(time.Millisecond)
		ln, err := network.Host("10.0.0.1").Listen("10.0.0.1:1")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var server, callers sync.WaitGroup
		server.Go(func() { Serve(ctx, ln, ServerConfig{Quick: make(oneProcessor, 1)}, echo) })
		pools, end := map[string]*Pool{}, time.Now().Add(offerFor)
		for _, o := range offers {
			if pools[o.from] == nil {
				pools[o.from] = newPool(t, PoolConfig{Dial: network.Host(o.from).Dial})
			}
			pool := pools[o.from]
			callers.Go(func() {
				for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
					for range o.perSecond / 10 {
						callers.Go(func() { o.call(t, pool, end) })
					}
				}
			})
		}
		callers.Wait()
		stop()
		server.Wait()
	})
}

func (o *offer) call(t *testing.T, pool *Pool, end time.Time) {
	rank, began := uint16(rand.Uint32()), time.Now()
	_, err := pool.call(t.Context(), "10.0.0.1:1", call{kind: kindRequest, rank: rank, body: []byte{byte(o.lane)}, limit: smallBody})
	switch busy, _ := errors.AsType[*BusyError](err); {
	case err == nil && time.Since(began) < 10*time.Second && time.Now().Before(end):
		o.served.Add(1)
		o.ranks.Add(int64(rank))
	case busy != nil && busy.RetryAfter >= time.Second:
		o.hinted.Add(1)
	case err != nil:
		t.Errorf("a refusal has no hint: %v", err)
	}
}

func (o *offer) rate() int { return int(o.served.Load()) / int(offerFor.Seconds()) }

func TestAtFiveTimesCapacityQuickRequestsAreStillServedAndAModestGatewayInFull(t *testing.T) {
	greedy, modest := &offer{from: "10.1.0.1", perSecond: 5 * capacity}, &offer{from: "10.2.0.1", perSecond: capacity / 5}
	overload(t, greedy, modest)
	if greedy.rate()+modest.rate() < capacity*9/10 || modest.hinted.Load() > 0 || modest.rate() < modest.perSecond*9/10 {
		t.Errorf("the greedy gateway got %d a second, and the modest one %d, with %d refused", greedy.rate(), modest.rate(), modest.hinted.Load())
	}
	if mean := greedy.ranks.Load() / greedy.served.Load(); mean > 1<<16/3 {
		t.Errorf("the mean rank of those served is %d, so other servers would serve others", mean)
	}
}

func TestAnOverloadedServerFinishesBeforeItBegins(t *testing.T) {
	finishing, beginning := &offer{from: "10.1.0.1", lane: Finishing, perSecond: capacity / 2}, &offer{from: "10.1.0.1", lane: Beginning, perSecond: 5 * capacity}
	overload(t, finishing, beginning)
	if finishing.hinted.Load() > 0 || beginning.rate() < capacity/3 {
		t.Errorf("%d were refused that would finish, and %d began each second", finishing.hinted.Load(), beginning.rate())
	}
}

// amplifier answers each request with a kilobyte.
type amplifier struct{}

func (amplifier) Lane([]byte) Lane { return Finishing }

func (amplifier) Answer(_ context.Context, calls []Call, _ [][]byte) {
	for _, call := range calls {
		call.Reply(make([]byte, 1<<10))
	}
}

// slowReaders has the network 10.1 read nothing, and others take a moment.
type slowReaders struct{ net.Listener }

func (l slowReaders) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &slowReader{Conn: conn, takes: 50 * time.Millisecond}
	c.open, c.close = context.WithCancel(context.Background())
	if strings.HasPrefix(conn.RemoteAddr().String(), "10.1.") {
		c.takes = writeTimeout
	}
	return c, nil
}

type slowReader struct {
	net.Conn
	takes time.Duration
	open  context.Context
	close func()
}

func (c *slowReader) Write(b []byte) (int, error) {
	host.Sleep(c.open, c.takes)
	return c.Conn.Write(b)
}

func (c *slowReader) Close() error {
	c.close()
	return c.Conn.Close()
}

func TestCallersThatDoNotReadCannotCostAGatewayItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const addr, unsent = "10.0.0.1:1", 16 << 20
		network := memnet.New(time.Millisecond)
		ln, err := network.Host("10.0.0.1").Listen(addr)
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		var server, callers sync.WaitGroup
		defer server.Wait()
		defer stop()
		server.Go(func() { Serve(ctx, slowReaders{ln}, ServerConfig{Quick: amplifier{}, MaxUnsent: unsent}, echo) })
		for range 64 { // Together they ask for far more than there is room for, and those that last nearly fill it.
			conn, err := network.Host("10.1.0.1").Dial(ctx, addr)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Write(bytes.Repeat(appendFrame(nil, kindRequest, 1, []byte{0}), unsent/8>>10))
			time.Sleep(100 * time.Millisecond)
		}
		var dials atomic.Int32
		gateway := newPool(t, PoolConfig{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			dials.Add(1)
			return network.Host("10.2.0.1").Dial(ctx, addr)
		}})
		for range unsent / 4 >> 10 {
			callers.Go(func() { gateway.Call(ctx, addr, []byte{0}) })
		}
		if callers.Wait(); dials.Load() != 1 {
			t.Errorf("the gateway dialled %d times", dials.Load())
		}
	})
}

// Otherwise each idle connection would keep the memory of the deepest queue that it ever had.
func TestALaneThatIsEmptiedKeepsNoMemory(t *testing.T) {
	const depth = 100_000
	var l lane
	for range depth {
		l.add(quickRequest{})
	}
	array := weak.Make(&l.bands[0][0])
	l.take(nil, depth, time.Now())
	runtime.GC()
	if l.len != 0 || array.Value() != nil {
		t.Errorf("it has %d requests, and their room has been freed: %v", l.len, array.Value() == nil)
	}
	runtime.KeepAlive(&l)
}
