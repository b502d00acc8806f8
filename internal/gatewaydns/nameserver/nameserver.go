// Package nameserver is a gateway's end of package gatewaydns: the name server of its zone.
// It bounds the memory, the work and the answers that strangers can cause, and sends a forged source no more than the forger sent.
//
// It trusts nobody. It sees resolvers' addresses and not clients', and keeps and logs none.
package nameserver

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/gatewaydns"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/listener"
)

const (
	maxMessage = 512
	// So many datagrams are being answered at once. So many connections are open, and each has so many queries.
	maxQueries, maxConns, maxPipelined = 4096, 1024, 8
	idleTimeout                        = 10 * time.Second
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
	sources *sources
}

func newServer(cfg Config) *server { return &server{newExchanges(cfg), newSources()} }

// Serve answers queries until ctx ends, and closes both sockets.
func Serve(ctx context.Context, udp net.PacketConn, tcp net.Listener, cfg Config) {
	s := newServer(cfg)
	defer s.workers.Wait()
	var streams errgroup.Group
	defer streams.Wait()
	streams.Go(func() error { // Exchanges outlast connections, so they get the server's context.
		return host.Serve(ctx, listener.New(tcp, min(maxConns, carrier.MaxOpenFiles()/16)), func(_ context.Context, conn net.Conn) { s.serveStream(ctx, conn) })
	})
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
		queries.Go(func() error {
			if answer := s.respond(ctx, query, from); answer != nil {
				socket.WriteTo(answer, from)
			}
			return nil
		})
	}
}

func (s *server) serveStream(ctx context.Context, conn net.Conn) {
	var queries errgroup.Group
	defer queries.Wait()
	queries.SetLimit(maxPipelined)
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
		queries.Go(func() error {
			answer := s.respond(ctx, query, conn.RemoteAddr())
			if answer == nil {
				return conn.Close()
			}
			if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)); err != nil {
				return conn.Close()
			}
			return nil
		})
	}
}

// respond returns the answer to a DNS message, or nil.
func (s *server) respond(ctx context.Context, query []byte, from net.Addr) []byte {
	var parser dnsmessage.Parser
	header, err := parser.Start(query)
	if err != nil || header.Response || header.OpCode != 0 {
		return nil
	}
	question, err := parser.Question()
	if err != nil {
		return nil
	}
	name, zone := question.Name.String(), s.Zone()
	apex := len(name) - len(zone) - 1
	addr, _ := netip.ParseAddrPort(from.String())
	source := addr.Addr()
	proved := from.Network() == "tcp" || s.sources.proves(source, gatewaydns.CookieOf(name, zone))

	m := dnsmessage.Message{Questions: []dnsmessage.Question{question}}
	m.ID, m.Response, m.Authoritative, m.RecursionDesired = header.ID, true, true, header.RecursionDesired
	switch q, ok := gatewaydns.ParseName(name, zone); {
	case zone == "" || apex < 0 || !strings.EqualFold(("." + name)[apex:], "."+zone+"."):
		m.RCode, m.Authoritative = dnsmessage.RCodeRefused, false
	case !ok || question.Type != dnsmessage.TypeTXT: // Every name exists, since resolvers ask for the ends of one before the whole (RFC 9156).
		if proved {
			m.Authorities = startOfAuthority(dnsmessage.MustNewName(name[apex:]))
		}
	case proved:
		m.Answers = text(question.Name, s.answer(ctx, quota.ByAddress(source), q))
	case q.Cookie == gatewaydns.OnCredit: // Its source may be forged, so all such have one share between them.
		m.Answers = text(question.Name, s.answer(ctx, quota.Owner{"unproved"}, q))
	case q.Cookie == gatewaydns.Cookie{}:
		cookie := s.sources.cookie(source, time.Now())
		m.Answers = text(question.Name, gatewaydns.Answer{State: gatewaydns.Unproved, Piece: cookie[:]})
	default: // Most likely the resolver has many addresses. It will ask again by TCP.
		m.Truncated = true
	}
	answer, _ := m.Pack()
	if !proved && !s.sources.covers(source, len(query), len(answer)) {
		return nil
	}
	return answer
}

func text(name dnsmessage.Name, a gatewaydns.Answer) []dnsmessage.Resource {
	return []dnsmessage.Resource{{
		Header: dnsmessage.ResourceHeader{Name: name, Class: dnsmessage.ClassINET},
		Body:   &dnsmessage.TXTResource{TXT: []string{string(wire.Marshal(&a))}},
	}}
}

func startOfAuthority(apex dnsmessage.Name) []dnsmessage.Resource {
	return []dnsmessage.Resource{{
		Header: dnsmessage.ResourceHeader{Name: apex, Class: dnsmessage.ClassINET, TTL: emptyTTL},
		Body:   &dnsmessage.SOAResource{NS: apex, MBox: apex, MinTTL: emptyTTL},
	}}
}
