// Package nameserver is a gateway's end of package gatewaydns: the name server of its zone.
// It bounds the memory, the work and the answers that strangers can cause.
//
// It trusts nobody. It sees resolvers' addresses and not clients', and keeps and logs none.
package nameserver

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/listener"
)

const (
	maxMessage = 512
	// So many datagrams are being answered at once, and so many connections are open.
	maxQueries, maxConns = 4096, 1024
	idleTimeout          = 10 * time.Second
	// surplusRate is by how many bytes a second the datagrams sent to one network may exceed those that claim to
	// be from it. Beyond that they are truncated, and a real resolver asks again by TCP. Networks share surplusShares limits.
	surplusRate, surplusShares = 32 << 10, 1024
	// emptyTTL is for how many seconds a resolver may remember that a name has no record.
	emptyTTL = 60
)

// Config sets up a name server.
type Config struct {
	Network record.Hash
	Box     record.Box
	Zone    func() string // its name at present, or ""
	// Answer returns the encoded reply to an encoded request.
	Answer func(ctx context.Context, request []byte) []byte
	OnShed func() // is called for each request that is turned away
}

type server struct {
	*exchanges
	seed    maphash.Seed
	surplus [surplusShares]*rate.Limiter
}

func newServer(cfg Config) *server {
	s := &server{exchanges: newExchanges(cfg), seed: maphash.MakeSeed()}
	for i := range s.surplus {
		s.surplus[i] = rate.NewLimiter(surplusRate, surplusRate)
	}
	return s
}

// Serve answers queries until ctx ends, and closes both sockets.
func Serve(ctx context.Context, udp net.PacketConn, tcp net.Listener, cfg Config) {
	s := newServer(cfg)
	defer s.serving.Wait()
	var streams errgroup.Group
	defer streams.Wait()
	streams.Go(func() error { return host.Serve(ctx, listener.New(tcp, maxConns), s.serveStream) })
	s.serveDatagrams(ctx, udp)
}

func (s *server) serveDatagrams(ctx context.Context, socket net.PacketConn) {
	context.AfterFunc(ctx, func() { socket.Close() })
	var queries errgroup.Group
	defer queries.Wait()
	queries.SetLimit(maxQueries)
	for buffer := make([]byte, maxMessage); ; {
		n, from, err := socket.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			host.Sleep(ctx, time.Millisecond)
			continue
		}
		query := slices.Clone(buffer[:n])
		queries.TryGo(func() error {
			if answer := s.respond(ctx, query, func(surplus int) bool { return s.mayExceed(from, surplus) }); answer != nil {
				socket.WriteTo(answer, from)
			}
			return nil
		})
	}
}

func (s *server) mayExceed(to net.Addr, bytes int) bool {
	addr, _ := netip.ParseAddrPort(to.String())
	ip, bits := addr.Addr().Unmap(), 48
	if ip.Is4() {
		bits = 24
	}
	network, _ := ip.Prefix(bits)
	return s.surplus[maphash.Comparable(s.seed, network)%surplusShares].AllowN(time.Now(), bytes)
}

func (s *server) serveStream(ctx context.Context, conn net.Conn) {
	for {
		conn.SetDeadline(time.Now().Add(idleTimeout))
		var size uint16
		if binary.Read(conn, binary.BigEndian, &size) != nil || size > maxMessage {
			return
		}
		query := make([]byte, size)
		if _, err := io.ReadFull(conn, query); err != nil {
			return
		}
		answer := s.respond(ctx, query, func(int) bool { return true })
		if answer == nil {
			return
		}
		if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)); err != nil {
			return
		}
	}
}

// respond returns the answer to a DNS message, or nil. That is longer than the message only by leave of mayExceed, and never twice as long.
func (s *server) respond(ctx context.Context, query []byte, mayExceed func(bytes int) bool) []byte {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil || header.Response || header.OpCode != 0 {
		return nil
	}
	question, err := parser.Question()
	if err != nil {
		return nil
	}
	m := dnsmessage.Message{Header: dnsmessage.Header{ID: header.ID, Response: true, RecursionDesired: header.RecursionDesired}, Questions: []dnsmessage.Question{question}}
	s.fill(ctx, &m, question)
	answer, _ := m.Pack()
	if surplus := len(answer) - len(query); surplus >= len(query) || surplus > 0 && !mayExceed(surplus) {
		m.Truncated, m.Answers, m.Authorities = true, nil, nil
		if answer, _ = m.Pack(); len(answer) > len(query) { // Its name was compressed.
			return nil
		}
	}
	return answer
}

// fill adds the records. Every name in the zone exists, since resolvers ask for the ends of a name before the whole (RFC 9156).
func (s *server) fill(ctx context.Context, m *dnsmessage.Message, question dnsmessage.Question) {
	name, zone := question.Name.String(), s.Zone()
	start := len(name) - len(zone) - 1
	if zone == "" || start < 0 || !strings.EqualFold(("." + name)[start:], "."+zone+".") {
		m.RCode = dnsmessage.RCodeRefused
		return
	}
	m.Authoritative = true
	if q, ok := gatewaydns.ParseName(name, zone); ok && question.Type == dnsmessage.TypeTXT {
		m.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: question.Name, Class: dnsmessage.ClassINET},
			Body:   &dnsmessage.TXTResource{TXT: []string{string(wire.Marshal(new(s.answer(ctx, q))))}},
		}}
		return
	}
	apex := dnsmessage.MustNewName(name[start:])
	m.Authorities = []dnsmessage.Resource{{
		Header: dnsmessage.ResourceHeader{Name: apex, Class: dnsmessage.ClassINET, TTL: emptyTTL},
		Body:   &dnsmessage.SOAResource{NS: apex, MBox: apex, MinTTL: emptyTTL},
	}}
}
