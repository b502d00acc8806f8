package nameserver

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

var (
	box  = record.Seed{1}.Box()
	zone = record.Zone{Name: "z.gateway.example", Box: box.Key()}
)

// tripling answers each request with three copies of it, after some work.
func tripling(work time.Duration, served *atomic.Int32) Config {
	return Config{Box: box, Zone: func() string { return zone.Name }, OnShed: func() {}, Answer: func(ctx context.Context, request []byte) []byte {
		served.Add(1)
		host.Sleep(ctx, work)
		return bytes.Repeat(request, 3)
	}}
}

func queryFor(name string) []byte {
	m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name), Type: dnsmessage.TypeTXT, Class: dnsmessage.ClassINET}}}
	query, _ := m.Pack()
	return query
}

var resolver = &net.UDPAddr{IP: net.IPv4(198, 51, 100, 53)}

// lookup is a resolver that changes the case of names, passes at most 512 bytes, and has no TCP.
func (s *server) lookup(ctx context.Context, name string) ([]string, error) {
	return s.lookupFrom(ctx, name, resolver)
}

var errTruncated = errors.New("truncated")

func (s *server) lookupFrom(ctx context.Context, name string, from net.Addr) ([]string, error) {
	var m dnsmessage.Message
	const edns = 11
	query := queryFor(strings.ToUpper(name))
	answer := s.respond(context.WithoutCancel(ctx), query, from)
	if answer == nil && host.Sleep(ctx, 400*time.Millisecond) {
		answer = s.respond(context.WithoutCancel(ctx), query, from)
	}
	switch {
	case len(answer)+edns > 512 || m.Unpack(answer) != nil:
		return nil, errors.New("no answer")
	case m.Truncated:
		return nil, errTruncated
	}
	return m.Answers[0].Body.(*dnsmessage.TXTResource).TXT, nil
}

func TestARequestIsServedOnceThroughASlowResolverThatLosesAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served, queries atomic.Int32
		s, limit := newServer(tripling(time.Second, &served)), rate.NewLimiter(5, 5)
		channel := gatewaydns.NewChannel(record.Hash{}, func(ctx context.Context, name string) ([]string, error) {
			if !limit.Allow() || !host.Sleep(ctx, 300*time.Millisecond) {
				return nil, errors.New("refused")
			}
			texts, err := s.lookup(ctx, name)
			if queries.Add(1)%10 == 0 {
				return nil, errors.New("lost")
			}
			return texts, err
		})
		sizes := []int{0, 1, 64, 70, 500, 2000} // The third has a reply of exactly one piece.
		for _, size := range sizes {
			request := make([]byte, size)
			rand.NewChaCha8([32]byte{}).Read(request)
			if reply, err := channel.Post(t.Context(), zone, request, time.Second); err != nil || !bytes.Equal(reply, bytes.Repeat(request, 3)) {
				t.Errorf("%d bytes brought %d: %v", size, len(reply), err)
			}
		}
		if int(served.Load()) != len(sizes) {
			t.Errorf("%d requests were served", served.Load())
		}
	})
}

func TestAResolverCanNeitherReadNorAlter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, secret := newServer(tripling(0, new(atomic.Int32))), []byte("swordfish")
		channel := gatewaydns.NewChannel(record.Hash{}, func(ctx context.Context, name string) ([]string, error) {
			texts, err := s.lookup(ctx, name)
			if err != nil || gatewaydns.State(texts[0][0]) == gatewaydns.Unproved {
				return texts, err
			}
			text := []byte(texts[0])
			if q, _ := gatewaydns.ParseName(name, zone.Name); bytes.Contains(q.Part, secret) || bytes.Contains(text, secret) {
				t.Error("it read the message")
			}
			text[len(text)-1]++
			return []string{string(text)}, err
		})
		if reply, err := channel.Post(t.Context(), zone, secret, 0); err == nil {
			t.Errorf("the client took %q", reply)
		}
	})
}

func TestAForgedSourceIsSentNoMoreThanTheForgerSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		sealed, _, _ := zone.Box.Seal(record.Hash{}, gatewaydns.SealLabel, make([]byte, 60))
		// The forger has a reply waiting, a cookie of the victim's neighbour, and a stale one of the victim's.
		victim := &net.UDPAddr{IP: net.IP{192, 0, 2, 1}}
		stale := s.sources.cookie(victim.AddrPort().Addr(), time.Now().Add(-2*cookiePeriod))
		neighbours := s.sources.cookie(victim.AddrPort().Addr().Next(), time.Now())
		if a := s.answer(t.Context(), nil, gatewaydns.Query{Parts: 1, Part: sealed}); a.State != gatewaydns.Ready {
			t.Fatal("the forger has no reply")
		}
		names := []string{zone.Name + ".", "a." + zone.Name + ".", "."}
		for _, cookie := range []gatewaydns.Cookie{stale, neighbours, {}} {
			names = append(names, gatewaydns.Query{Cookie: cookie}.Name(zone.Name), gatewaydns.Query{Cookie: cookie, Exchange: 1, Parts: 1, Part: sealed}.Name(zone.Name))
		}
		for _, name := range names {
			s.sources.credit = [maxAccounts]int16{}
			for sent, reflected := 0, 0; sent < 20_000; {
				query := queryFor(name)
				if sent, reflected = sent+len(query), reflected+len(s.respond(t.Context(), query, victim)); reflected > sent {
					t.Fatalf("%d bytes brought %d, for %s", sent, reflected, name)
				}
			}
		}
		if len(s.byID) > 1 {
			t.Error("a forged query was kept")
		}
	})
}

func TestAResolverWithManyAddressesIsServedByTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		var queries atomic.Int32
		channel := gatewaydns.NewChannel(record.Hash{}, func(ctx context.Context, name string) (texts []string, err error) {
			ip := net.IPv4(198, 18, byte(queries.Add(1)), 1)
			if texts, err = s.lookupFrom(ctx, name, &net.UDPAddr{IP: ip}); err == errTruncated {
				return s.lookupFrom(ctx, name, &net.TCPAddr{IP: ip})
			}
			return texts, err
		})
		if reply, err := channel.Post(t.Context(), zone, make([]byte, 1000), 0); len(reply) != 3000 {
			t.Errorf("it got %d bytes, and %v", len(reply), err)
		}
	})
}

func TestAClientGetsANewCookieOnceItsOwnHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		channel := gatewaydns.NewChannel(record.Hash{}, newServer(tripling(0, new(atomic.Int32))).lookup)
		for range 30 {
			if _, err := channel.Post(t.Context(), zone, []byte("ping"), 0); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * cookiePeriod)
		}
	})
}

// A client pays to leave a blocked relay only while its pings are steady: none may be later than a lost packet of TCP would make it.
func TestALostQueryDoesNotMakeALineSeemUnsteady(t *testing.T) { pingAfterLosing(t, 1) }

func TestTwoLostQueriesDoNotMakeALineSeemUnsteady(t *testing.T) {
	knownbug.Open(t, 443, "delayed a ping")
	pingAfterLosing(t, 2)
}

func pingAfterLosing(t *testing.T, queries int32) {
	synctest.Test(t, func(t *testing.T) {
		const rtt = 100 * time.Millisecond
		var lose atomic.Int32
		s := newServer(tripling(0, new(atomic.Int32)))
		channel := gatewaydns.NewChannel(record.Hash{}, func(ctx context.Context, name string) ([]string, error) {
			if time.Sleep(rtt); lose.Add(-1) >= 0 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return s.lookup(ctx, name)
		})
		ping := func() time.Duration {
			time.Sleep(time.Second)
			began := time.Now()
			if _, err := channel.Post(t.Context(), zone, []byte("ping"), 0); err != nil {
				t.Fatal(err)
			}
			return time.Since(began)
		}
		ping() // for the cookie
		usual := ping()
		lose.Store(queries)
		if late := ping() - usual; late > 2*usual+600*time.Millisecond {
			t.Errorf("the loss delayed a ping of %v by %v", usual, late)
		}
	})
}

func TestAFloodDoesNotDelayThoseOfAnotherResolver(t *testing.T) {
	tier.Slow(t)
	sealed, _, _ := zone.Box.Seal(record.Hash{}, gatewaydns.SealLabel, nil)
	for name, query := range map[string]func(i uint64) gatewaydns.Query{
		"whole requests":      func(i uint64) gatewaydns.Query { return gatewaydns.Query{Exchange: i, Parts: 1, Part: sealed} },
		"junk":                func(i uint64) gatewaydns.Query { return gatewaydns.Query{Exchange: i, Parts: 1} },
		"polls that are held": func(i uint64) gatewaydns.Query { return gatewaydns.Query{Exchange: i / 1000, Parts: 1, Part: sealed} },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newServer(tripling(time.Second, new(atomic.Int32)))
				ctx, stop := context.WithCancel(t.Context())
				var flood sync.WaitGroup
				flood.Go(func() { // 10,000 a second, from ten networks
					for i := uint64(0); i%100 > 0 || host.Sleep(ctx, 10*time.Millisecond); i++ {
						flood.Go(func() {
							s.answer(ctx, quota.ByAddress(netip.AddrFrom4([4]byte{10, byte(i % 10), byte(i), 1})), query(i))
						})
					}
				})
				time.Sleep(time.Second)
				var clients sync.WaitGroup
				for range 20 {
					clients.Go(func() {
						began := time.Now()
						if _, err := gatewaydns.NewChannel(record.Hash{}, s.lookup).Post(ctx, zone, make([]byte, 300), time.Second); err != nil || time.Since(began) > 6*time.Second {
							t.Errorf("after %v: %v", time.Since(began), err)
						}
					})
				}
				clients.Wait()
				stop()
				flood.Wait()
			})
		})
	}
}

func TestAFloodTakesBoundedMemoryAndLeavesRoomForAClient(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		var flood sync.WaitGroup
		same := quota.ByAddress(resolver.AddrPort().Addr())
		flood.Go(func() { // 20,000 a second, of requests that are never finished, by the client's own resolver
			for i := range uint64(300_000) {
				if s.answer(t.Context(), same, gatewaydns.Query{Exchange: i, Parts: 255, Part: make([]byte, 110)}); i%1000 == 0 {
					time.Sleep(50 * time.Millisecond)
				}
			}
		})
		time.Sleep(10 * time.Second)
		if _, err := gatewaydns.NewChannel(record.Hash{}, s.lookup).Post(t.Context(), zone, make([]byte, 1000), 0); err != nil {
			t.Error(err)
		}
		flood.Wait()
		var memory runtime.MemStats
		runtime.GC()
		if runtime.ReadMemStats(&memory); memory.HeapAlloc > maxHeld*5/4 || s.memory.Held() > maxHeld {
			t.Errorf("it holds %d bytes, and counts %d", memory.HeapAlloc, s.memory.Held())
		}
	})
}

func TestItAnswersByUDPAndByTCP(t *testing.T) {
	udp, err := net.ListenPacket("udp", "127.0.0.1:0")
	tcp, tcpErr := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(err, tcpErr); err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { Serve(t.Context(), udp, tcp, tripling(0, new(atomic.Int32))) })
	for _, addr := range []net.Addr{udp.LocalAddr(), tcp.Addr()} {
		resolver := net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial(addr.Network(), addr.String())
		}}
		if reply, err := gatewaydns.NewChannel(record.Hash{}, resolver.LookupTXT).Post(t.Context(), zone, []byte("\x00\xff."), 0); string(reply) != "\x00\xff.\x00\xff.\x00\xff." {
			t.Errorf("by %s it got %q, %v", addr.Network(), reply, err)
		}
	}
}

func FuzzNoFirstAnswerIsLongerThanItsQuery(f *testing.F) {
	f.Add(queryFor(gatewaydns.Query{Parts: 1}.Name(zone.Name)))
	f.Add(queryFor(zone.Name + "."))
	f.Fuzz(func(t *testing.T, query []byte) {
		if answer := newServer(tripling(0, new(atomic.Int32))).respond(t.Context(), query, resolver); len(answer) > len(query) {
			t.Errorf("%d bytes brought %d", len(query), len(answer))
		}
	})
}

func BenchmarkAQueryOfAFlood(b *testing.B) {
	for name, from := range map[string]net.Addr{"forged": resolver, "proved": &net.TCPAddr{IP: resolver.IP}} {
		b.Run(name, func(b *testing.B) {
			s := newServer(tripling(0, new(atomic.Int32)))
			for b.Loop() {
				s.respond(b.Context(), queryFor(gatewaydns.Query{Exchange: rand.Uint64(), Parts: 1, Part: make([]byte, 100)}.Name(zone.Name)), from)
			}
		})
	}
}
