package hostile

import (
	"context"
	"sync"
	"time"

	"example.com/hopscotch/internal/gateway"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/varnia/scenario"
)

// A meddler gives each of a node's behaviours its meaning for a gateway.
type meddler struct {
	Conduct
	params record.Params
	dice   *dice
	honest gateway.Answerer

	mu  sync.Mutex
	old map[message.Kind]message.Reply // the first good reply of each kind
}

func (m *meddler) answer(ctx context.Context, req *message.RawRequest) message.Reply {
	m.see(req.Body)
	behaviour := m.draw(m.dice, time.Now())
	switch behaviour {
	case scenario.Drop:
		sleep(ctx, 4*Never)
		fallthrough
	case scenario.Refuse:
		return message.Later(longestHint, "overloaded")
	case scenario.Misroute:
		req = misdirect(req)
	}
	reply := m.honest(ctx, req)
	m.see(reply.Body)
	first := m.first(req.Kind, reply)

	switch behaviour {
	case scenario.Stall:
		sleep(ctx, stall)
	case scenario.Mistime:
		reply.Time = FalseTime(m.params, time.Now())
	case scenario.Replay:
		return first
	case scenario.Omit:
		return tamper(req, reply, nil, func(o *message.Outcome) { *o = message.Outcome{Delivery: message.Unreachable} })
	case scenario.Inject:
		return tamper(req, reply, m.dice.bytes(len(reply.Body)), func(o *message.Outcome) {
			*o = message.Outcome{Delivery: message.Busy, RetryAfter: longestHint}
		})
	case scenario.Forge:
		reply = tamper(req, reply, m.dice.garble(reply.Body), func(o *message.Outcome) { o.Reply = m.dice.garble(o.Reply) })
		reply.Time = time.Now().Add(time.Duration(m.dice.roll(49)-24) * time.Hour)
	}
	return reply
}

func (m *meddler) first(kind message.Kind, reply message.Reply) message.Reply {
	m.mu.Lock()
	defer m.mu.Unlock()
	if old, ok := m.old[kind]; ok {
		return old
	}
	if reply.Status == message.OK {
		reply.Time = time.Now()
		m.old[kind] = reply
	}
	return reply
}

// tamper changes each outcome of a batch, or replaces any other answer with body.
func tamper(req *message.RawRequest, reply message.Reply, body []byte, change func(*message.Outcome)) message.Reply {
	var d message.Delivered
	if req.Kind != message.KindBatch || reply.Decode(&d) != nil {
		return message.Reply{Body: body}
	}
	for i := range d.Outcomes {
		change(&d.Outcomes[i])
	}
	return message.Answer(&d)
}

// misdirect sends a whole batch to one of its servers, or asks for the wrong shard.
func misdirect(req *message.RawRequest) *message.RawRequest {
	if b := new(message.Batch); req.Kind == message.KindBatch && req.Decode(b) == nil {
		for i := range b.SealedRequests {
			b.SealedRequests[i].To = b.SealedRequests[0].To
		}
		return message.Encode(b)
	}
	if q := new(message.AskShard); req.Kind == message.KindShard && req.Decode(q) == nil {
		q.Index ^= 1
		return message.Encode(q)
	}
	return req
}
