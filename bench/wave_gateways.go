package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A waveGateway takes a copy of a post to the members, and tells the band what came of it at each.
type waveGateway interface {
	send(*post) // is called with the band locked
	withdraw(id uint64)
}

func (b *band) newGateway(ctx context.Context, i int) waveGateway {
	if b.through {
		g := &shippedGateway{ctx: ctx, band: b}
		for range frontConnections {
			g.conns = append(g.conns, gatewayhttp.New(b.roster.Gateways[i%len(b.roster.Gateways)], dialAs(rand.IntN(1<<14))))
		}
		return g
	}
	g := &playedGateway{band: b, sent: map[uint64]sentCopy{}, links: make([]playedLink, len(b.members))}
	for member, m := range b.roster.Members {
		go g.keepLink(ctx, dialAs(i), member, m.Peer)
	}
	return g
}

// dialAs returns a dialer that has a network of its own if it can, since servers share their room by address.
func dialAs(i int) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		var from host.Host
		if strings.HasPrefix(addr, "127.") {
			from.Bind = netip.AddrFrom4([4]byte{127, byte(128 + i%128), byte(i / 128), 1})
		}
		return from.Dial(ctx, addr)
	}
}

// frontConnections is how many a band keeps to a shipped gateway, as a CDN would.
const frontConnections = 64

type shippedGateway struct {
	ctx   context.Context
	band  *band
	conns []*gatewayhttp.Client
}

func (g *shippedGateway) send(p *post) {
	go func() {
		var reply message.Reply
		var d message.Delivered
		raw, err := g.conns[rand.IntN(len(g.conns))].Post(g.ctx, wire.Marshal(message.Encode(&p.batch)), message.MaxDeadline)
		delivered := err == nil && wire.Unmarshal(raw, &reply) == nil && reply.Decode(&d) == nil && len(d.Outcomes) == len(p.to)
		failed := message.Outcome{Delivery: message.Busy, RetryAfter: reply.RetryAfter}
		if busy, ok := errors.AsType[*gatewayhttp.BusyError](err); ok {
			failed.RetryAfter = busy.RetryAfter
		}
		g.band.mu.Lock()
		defer g.band.mu.Unlock()
		for i := range p.to {
			outcome := failed
			if delivered {
				outcome = d.Outcomes[i]
				outcome.Reply = d.Reply(i)
			}
			g.band.heard(p, i, outcome, time.Now())
		}
	}()
}

func (g *shippedGateway) withdraw(uint64) {}

// A playedGateway has no limit of its own, and writes package rpc's frames itself, so that it needs no goroutine for a call.
type playedGateway struct {
	band  *band
	sent  map[uint64]sentCopy // by the frames' id; guarded by the band
	count uint64
	links []playedLink
}

type sentCopy struct {
	*post
	open uint64 // the members who have yet to answer
}

type playedLink struct {
	up     bool // guarded by the band
	mu     sync.Mutex
	unsent []byte
}

// See rpc/frame.go.
const (
	frameVersion, frameHeader   = 0xc1, 14
	frameRequest, frameBusy     = 1, 3
	frameRefused, frameWithdraw = 4, 6
)

func (l *playedLink) queue(id uint64, head, payload []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsent = binary.BigEndian.AppendUint64(append(l.unsent, frameVersion, frameRequest), id)
	l.unsent = append(append(binary.BigEndian.AppendUint32(l.unsent, uint32(len(head)+len(payload))), head...), payload...)
}

func (g *playedGateway) send(p *post) {
	g.count++
	id, sent := rand.Uint64()<<48|g.count, sentCopy{post: p} // It begins with the rank.
	for i, member := range p.to {
		if l := &g.links[member]; l.up {
			sent.open |= 1 << member
			l.queue(id, p.batch.SealedRequests[i].SealedRequest, p.batch.SharedPayload)
		} else {
			g.band.heard(p, i, message.Outcome{Delivery: message.Unreachable}, time.Now())
		}
	}
	if sent.open != 0 {
		g.sent[id], p.sent = sent, append(p.sent, sentBy{g, id})
	}
}

// withdraw does what a shipped gateway does once it no longer waits for some members.
func (g *playedGateway) withdraw(id uint64) {
	for member := range g.links {
		if l := &g.links[member]; g.sent[id].open&(1<<member) != 0 {
			l.mu.Lock()
			l.unsent = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(append(l.unsent, frameVersion, frameWithdraw), id), 0)
			l.mu.Unlock()
		}
	}
}

type sentBy struct {
	gateway waveGateway
	id      uint64
}

// settle is called with the band locked.
func (g *playedGateway) settle(id uint64, member int, outcome message.Outcome, now time.Time) {
	sent := g.sent[id]
	if sent.open&(1<<member) == 0 {
		return
	}
	sent.open &^= 1 << member
	if sent.open == 0 {
		delete(g.sent, id)
	} else {
		g.sent[id] = sent
	}
	for i, to := range sent.to {
		if to == member {
			g.band.heard(sent.post, i, outcome, now)
		}
	}
}

func (g *playedGateway) keepLink(ctx context.Context, dial func(context.Context, string) (net.Conn, error), member int, peer record.Peer) {
	l, b := &g.links[member], g.band
	for ; ctx.Err() == nil; host.Sleep(ctx, 250*time.Millisecond) {
		conn, err := dial(ctx, peer.Addr)
		if err != nil {
			continue
		}
		b.mu.Lock()
		l.up = true
		b.mu.Unlock()
		ping, _, _ := message.Seal(b.network.ID(), peer.Box, new(message.Ping))
		go l.write(ctx, conn, ping)
		g.read(conn, member)
		conn.Close()

		b.mu.Lock()
		l.up = false
		for id := range g.sent {
			g.settle(id, member, message.Outcome{Delivery: message.Unreachable}, time.Now())
		}
		b.mu.Unlock()
		l.mu.Lock()
		l.unsent = nil
		l.mu.Unlock()
	}
}

// write sends what has gathered at each tick. It pings too, so that the member knows the gateway before the wave.
func (l *playedLink) write(ctx context.Context, conn net.Conn, ping []byte) {
	defer conn.Close()
	var frames []byte
	var err error
	for ticks := 0; err == nil && ctx.Err() == nil; ticks++ {
		if ticks%int(time.Second/tick) == 0 {
			l.queue(0, ping, nil)
		}
		l.mu.Lock()
		frames, l.unsent = l.unsent, frames[:0]
		l.mu.Unlock()
		if len(frames) > 0 {
			_, err = conn.Write(frames)
		}
		time.Sleep(tick)
	}
}

func (g *playedGateway) read(conn net.Conn, member int) {
	r := bufio.NewReaderSize(conn, 256<<10)
	for {
		header, err := r.Peek(frameHeader)
		if err == nil {
			_, err = r.Peek(frameSize(header))
		}
		if err != nil {
			return
		}
		frames, _ := r.Peek(r.Buffered())
		g.band.mu.Lock()
		for now := time.Now(); len(frames) >= frameHeader && len(frames) >= frameSize(frames); frames = frames[frameSize(frames):] {
			id, body := binary.BigEndian.Uint64(frames[2:]), frames[frameHeader:frameSize(frames)]
			outcome := message.Outcome{Delivery: message.Answered, Reply: body}          // A refusal's will not open.
			if frames[1] == frameRefused && g.sent[id].post != nil && g.sent[id].ended { // It was withdrawn.
				outcome = message.Outcome{Delivery: message.Late}
			} else if frames[1] == frameBusy {
				outcome = message.Outcome{Delivery: message.Busy, RetryAfter: time.Duration(binary.BigEndian.Uint32(body)) * time.Millisecond}
			}
			g.settle(id, member, outcome, now)
		}
		g.band.mu.Unlock()
		must(r.Discard(r.Buffered() - len(frames)))
	}
}

func frameSize(header []byte) int { return frameHeader + int(binary.BigEndian.Uint32(header[10:])) }
