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

func (m *meddler) answer(ctx context.Context, post *message.Post) message.Reply {
	m.see(post.Body)
	behaviour := m.draw(m.dice, time.Now())
	switch behaviour {
	case scenario.Drop:
		sleep(ctx, 4*Never)
		fallthrough
	case scenario.Refuse:
		return message.Later(longestHint, "overloaded")
	case scenario.Misroute:
		post = misdirect(post)
	}
	reply := m.honest(ctx, post)
	m.see(reply.Body)
	first := m.first(post.Kind, reply)

	switch behaviour {
	case scenario.Stall:
		sleep(ctx, stall)
	case scenario.Mistime:
		reply.Time = FalseTime(m.params, time.Now())
	case scenario.Replay:
		return first
	case scenario.Omit:
		return tamper(post, reply, nil, func(o *message.Outcome) { *o = message.Outcome{Delivery: message.Unreachable} })
	case scenario.Inject:
		return tamper(post, reply, m.dice.bytes(len(reply.Body)), func(o *message.Outcome) {
			*o = message.Outcome{Delivery: message.Busy, RetryAfter: longestHint}
		})
	case scenario.Forge:
		reply = tamper(post, reply, m.dice.garble(reply.Body), func(o *message.Outcome) { o.Reply = m.dice.garble(o.Reply) })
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
func tamper(post *message.Post, reply message.Reply, body []byte, change func(*message.Outcome)) message.Reply {
	var d message.Delivered
	if post.Kind != message.KindBatch || reply.Decode(&d) != nil {
		return message.Reply{Body: body}
	}
	for i := range d.Outcomes {
		change(&d.Outcomes[i])
	}
	return message.Answer(&d)
}

// misdirect sends a whole batch to one of its servers, or asks for the wrong row.
func misdirect(post *message.Post) *message.Post {
	if b := new(message.Batch); post.Kind == message.KindBatch && post.Decode(b) == nil {
		for i := range b.SealedRequests {
			b.SealedRequests[i].To = b.SealedRequests[0].To
		}
		return message.NewPost(b)
	}
	if q := new(message.AskRow); post.Kind == message.KindRow && post.Decode(q) == nil {
		q.Index ^= 1
		return message.NewPost(q)
	}
	return post
}
