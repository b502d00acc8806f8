package host

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

const (
	// nextServerAfter is within the shortest time that any caller gives a lookup. Package net would wait 5 s.
	nextServerAfter = 500 * time.Millisecond
	maxUDPAnswer    = 4096
)

// A query is the socket on which package net asks one name server one question. While
// that is silent the others are asked too, and a good answer of theirs is taken in its place.
type query struct {
	*net.UDPConn
	host   *Host
	ctx    context.Context
	end    context.CancelFunc
	others []netip.AddrPort
	prefer func(netip.AddrPort) // is told which server stood in, or zero if the first has failed
	spare  chan []byte          // holds that one's answer
}

func (h *Host) newQuery(ctx context.Context, first *net.UDPConn, others []netip.AddrPort, prefer func(netip.AddrPort)) *query {
	ctx, end := context.WithCancel(ctx)
	return &query{first, h, ctx, end, others, prefer, make(chan []byte, 1)}
}

func (q *query) Write(question []byte) (int, error) {
	question = slices.Clone(question)
	for i, server := range q.others {
		go func() {
			if Sleep(q.ctx, time.Duration(i+1)*nextServerAfter) {
				q.ask(server, question)
			}
		}()
	}
	return q.UDPConn.Write(question)
}

func (q *query) ask(server netip.AddrPort, question []byte) {
	answer := q.exchange(server, question)
	if !isGood(answer) && !(isEmpty(answer) && q.hasOtherFamily(server, question)) {
		return
	}
	select {
	case q.spare <- answer:
		q.prefer(server)
		q.UDPConn.Close() // which wakes Read
	default:
	}
}

// exchange returns nil if it fails.
func (q *query) exchange(server netip.AddrPort, question []byte) []byte {
	conn, err := q.host.DialNameServer(q.ctx, "udp", server.String())
	if err != nil {
		return nil
	}
	context.AfterFunc(q.ctx, func() { conn.Close() })
	conn.Write(question) // If that fails, no answer comes.
	answer := make([]byte, maxUDPAnswer)
	if n, _ := conn.Read(answer); slices.Equal(answer[:2], question[:2]) {
		return answer[:n]
	}
	return nil
}

// hasOtherFamily reports whether a question is for addresses of one family, and server gives the name some of the other.
// It then knows the name and does not hide it, so its empty answer can be believed.
func (q *query) hasOtherFamily(server netip.AddrPort, question []byte) bool {
	var m dnsmessage.Message
	if m.Unpack(question) != nil || len(m.Questions) != 1 {
		return false
	}
	switch kind := &m.Questions[0].Type; *kind {
	case dnsmessage.TypeA:
		*kind = dnsmessage.TypeAAAA
	case dnsmessage.TypeAAAA:
		*kind = dnsmessage.TypeA
	default:
		return false
	}
	other, err := m.Pack()
	return err == nil && isGood(q.exchange(server, other))
}

// isEmpty reports whether an answer that is not good says that the name has no such records, as a referral does not.
func isEmpty(answer []byte) bool {
	head, err := new(dnsmessage.Parser).Start(answer)
	return err == nil && head.Response && head.RCode == dnsmessage.RCodeSuccess && (head.RecursionAvailable || head.Authoritative)
}

// isGood reports whether an answer has records, or had too many. An empty one may only be a referral.
func isGood(answer []byte) bool {
	var p dnsmessage.Parser
	head, err := p.Start(answer)
	if err != nil || !head.Response || head.RCode != dnsmessage.RCodeSuccess || p.SkipAllQuestions() != nil {
		return false
	}
	_, err = p.AnswerHeader()
	return err == nil || head.Truncated
}

func (q *query) Read(p []byte) (int, error) {
	n, err := q.UDPConn.Read(p)
	if err != nil && len(q.spare) > 0 {
		return copy(p, <-q.spare), nil
	}
	if !isGood(p[:n]) {
		q.prefer(netip.AddrPort{})
	}
	return n, err
}

func (q *query) Close() error {
	q.end()
	return q.UDPConn.Close()
}
