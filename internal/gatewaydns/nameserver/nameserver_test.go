package nameserver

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

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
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

func always(int) bool { return true }

// lookup is a resolver that changes the case of names, and passes at most 512 bytes.
func (s *server) lookup(ctx context.Context, name string) ([]string, error) {
	var m dnsmessage.Message
	const edns = 11
	if answer := s.respond(context.WithoutCancel(ctx), queryFor(strings.ToUpper(name)), always); len(answer)+edns > 512 || m.Unpack(answer) != nil || len(m.Answers) != 1 {
		return nil, errors.New("no answer")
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

func TestAForgedSourceIsSentLittleMoreThanTheForgerSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		sealed, _, _ := zone.Box.Seal(record.Hash{}, gatewaydns.SealLabel, make([]byte, 65))
		names := []string{gatewaydns.Query{Parts: 1, Part: sealed}.Name(zone.Name), zone.Name + ".", "a." + zone.Name + ".", "."}
		const seconds, each = 2, 1000
		surplus := 0
		for i := range seconds * each {
			query, victim := queryFor(names[i%len(names)]), &net.UDPAddr{IP: net.IPv4(192, 0, 2, byte(i)), Port: i}
			answer := s.respond(t.Context(), query, func(bytes int) bool { return s.mayExceed(victim, bytes) })
			if surplus += len(answer) - len(query); len(answer) >= 2*len(query) {
				t.Fatalf("%d bytes brought %d", len(query), len(answer))
			}
			time.Sleep(time.Second / each)
		}
		if surplus < surplusRate || surplus > (seconds+1)*surplusRate {
			t.Errorf("the victim was sent %d bytes more", surplus)
		}
	})
}

func TestAFloodTakesBoundedMemoryAndLeavesRoomForAClient(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(tripling(0, new(atomic.Int32)))
		var flood sync.WaitGroup
		flood.Go(func() { // 20,000 a second, of requests that are never finished
			for i := range uint64(300_000) {
				if s.answer(t.Context(), gatewaydns.Query{Exchange: i, Parts: 255, Part: make([]byte, 110)}); i%1000 == 0 {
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
		if runtime.ReadMemStats(&memory); memory.HeapAlloc > maxHeld*5/4 || s.held > maxHeld {
			t.Errorf("it holds %d bytes, and counts %d", memory.HeapAlloc, s.held)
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

func FuzzNoAnswerIsTwiceItsQuery(f *testing.F) {
	f.Add(queryFor(gatewaydns.Query{Parts: 1}.Name(zone.Name)))
	f.Add(queryFor(zone.Name + "."))
	s := newServer(tripling(0, new(atomic.Int32)))
	f.Fuzz(func(t *testing.T, query []byte) {
		if answer := s.respond(t.Context(), query, always); answer != nil && len(answer) >= 2*len(query) {
			t.Errorf("%d bytes brought %d", len(query), len(answer))
		}
	})
}

func BenchmarkAQueryOfAFlood(b *testing.B) {
	s := newServer(tripling(0, new(atomic.Int32)))
	for b.Loop() {
		s.respond(b.Context(), queryFor(gatewaydns.Query{Exchange: rand.Uint64(), Parts: 1, Part: make([]byte, 100)}.Name(zone.Name)), always)
	}
}
