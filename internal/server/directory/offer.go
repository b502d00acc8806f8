package directory

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/keyspace/placement"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/server/blocklog"
)

// A gateway cannot call a portal. So while the council is down, portals offer gateways what they lack.

// Supply gives a gateway the rosters and directories that it lacks, the soonest needed first. Any goroutine may call it.
func (m *Mirror) Supply(ctx context.Context, g record.Gateway, portal record.Signer) error {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	s := m.source
	c := s.Gateway(g)
	defer c.Close()
	offer := func(q message.Request) error {
		reply, err := c.Ask(ctx, q)
		return errors.Join(err, reply.Decode(nil))
	}

	first, end := s.window()
	var has message.Update
	reply, err := c.Ask(ctx, message.AskHeaders(s.Network, first, uint8(end-first)))
	if err := errors.Join(err, reply.Decode(&has)); err != nil {
		return err
	}
	for _, roster := range s.Network.Rosters(reply.Roster + 1) {
		if err := offer(&control.OfferRoster{Roster: roster}); err != nil {
			return err
		}
	}
	for epoch := s.Network.Params().EpochAt(s.Clock.Now()); epoch < end; epoch++ {
		t := m.Table(epoch)
		i := slices.IndexFunc(has.Headers, func(h keyspace.Header) bool { return h.Epoch == epoch })
		if t == nil || i >= 0 && s.certified(has.Headers[i]) || !s.certified(t.Header()) {
			continue
		}
		d := t.Directory()
		part := &control.OfferDirectory{Header: d.Header, Prefix4: d.Prefix4, Prefix6: d.Prefix6, Total: uint32(len(d.Nodes))}
		for part.Nodes = range slices.Chunk(d.Nodes, control.MaxOfferedNodes) {
			if err = offer(control.Sign(s.Network.ID(), portal, s.Clock.Now(), part)); err != nil {
				break // Another portal may have finished it.
			}
			part.From += uint32(len(part.Nodes))
		}
	}
	return err
}

// Gateway is [Source.Gateway].
func (m *Mirror) Gateway(g record.Gateway) *gatewayhttp.Client { return m.source.Gateway(g) }

// OfferLog answers the questions that a restore has left at a gateway for a portal. Any goroutine may call it.
func (m *Mirror) OfferLog(ctx context.Context, g record.Gateway, portal record.Signer, log blocklog.Reader) error {
	c := m.source.Gateway(g)
	defer c.Close()
	return log.Offer(ctx, c.Ask, portal)
}

// NextRoster returns the first roster that the sender of a reply lacks, or nil. A server that has gone back asks only
// those in its old roster, who may have gone back with it, so it must be told. One at a time is all that a liar can cost.
func NextRoster(n *record.Network, reply message.Reply) *control.OfferRoster {
	if reply.Roster >= n.Roster().Version {
		return nil
	}
	for _, next := range n.Rosters(reply.Roster + 1) {
		return &control.OfferRoster{Roster: next}
	}
	return nil
}

// Offers takes what portals offer to a gateway's Mirror. For each listed portal it holds
// parts only of the directories that the Mirror lacks, and no more nodes than their certified headers allow.
type Offers struct {
	mirror *Mirror

	mu    sync.Mutex
	nodes map[offered][]record.Peer
}

type offered struct {
	portal record.Key
	epoch  uint32
}

// TakeOffers returns Offers that add to m.
func (m *Mirror) TakeOffers() *Offers { return &Offers{mirror: m, nodes: map[offered][]record.Peer{}} }

var errUnwanted = errors.New("that is not the next part of a directory that this gateway lacks")

// Answer answers OfferRoster or OfferDirectory. It is safe for concurrent use.
func (o *Offers) Answer(req *message.RawRequest) message.Reply {
	take := o.takePart
	if req.Kind == message.KindOfferRoster {
		take = o.takeRoster
	}
	if err := take(req); err != nil {
		return message.Decline(message.Refused, err.Error())
	}
	return message.Answer(nil)
}

// takeRoster asks for no portal's signature, since that portal may be listed only in a later roster.
func (o *Offers) takeRoster(req *message.RawRequest) error {
	var q control.OfferRoster
	if err := req.Decode(&q); err != nil {
		return err
	}
	if q.Roster.Version <= o.mirror.source.Network.Roster().Version { // Only the council may say that one era replaces another.
		return nil
	}
	return o.mirror.source.Network.Extend(q.Roster) // WatchRosters saves it.
}

func (o *Offers) takePart(req *message.RawRequest) error {
	var signed control.Signed
	var part control.OfferDirectory
	if err := req.Decode(&signed); err != nil {
		return err
	}
	s := o.mirror.source
	if _, listed := s.Network.Roster().Portal(signed.From); !listed || signed.Verify(s.Network.ID(), &part) != nil {
		return record.ErrForged
	}
	h := part.Header
	if first, end := s.window(); h.Epoch < first || h.Epoch >= end || !o.mirror.lacks(h.Epoch) {
		return errUnwanted
	}
	if uint64(part.Total) > uint64(h.Shards)*record.Replicas || !s.certified(h) {
		return record.ErrForged
	}
	nodes, err := o.add(offered{signed.From, h.Epoch}, &part)
	if nodes == nil {
		return err
	}
	t, err := (&placement.Directory{Header: h, Nodes: nodes, Prefix4: part.Prefix4, Prefix6: part.Prefix6}).Verify(s.Network)
	if err != nil {
		return err
	}
	o.mirror.keep(t)
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.nodes, func(at offered, _ []record.Peer) bool { return at.epoch == h.Epoch })
	return nil
}

// add returns a directory's nodes once it has them all. A part that comes again changes
// nothing, so another gateway gains nothing by passing on what it was offered.
func (o *Offers) add(at offered, part *control.OfferDirectory) ([]record.Peer, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	first, _ := o.mirror.source.window()
	maps.DeleteFunc(o.nodes, func(at offered, _ []record.Peer) bool { return at.epoch < first })
	nodes := o.nodes[at]
	if held := uint32(len(nodes)); part.From > held {
		return nil, errUnwanted
	} else if part.From < held {
		return nil, nil
	}
	if nodes = append(nodes, part.Nodes...); uint32(len(nodes)) < part.Total {
		o.nodes[at] = nodes
		return nil, nil
	}
	delete(o.nodes, at)
	return nodes, nil
}
