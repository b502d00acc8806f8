package blocklog

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// Nobody can call a portal. So a restore leaves its questions at a gateway, which portals call while they lack the council.

const (
	// answerWait is how long a gateway holds a question for a portal. The asker then asks again.
	answerWait = 3 * time.Second
	// nextWait is how long a portal that has just answered waits for another question.
	nextWait = 2 * time.Second
	// maxQuestions is for each member, which asks each portal one thing at a time.
	maxQuestions = 2 * record.MaxPortals
)

// A Reader is a witness's own log, with its checkpoints.
type Reader struct {
	Network    *record.Network
	Log        *Log
	Checkpoint func(member uint16) (Checkpoint, error)
}

// verify returns the question that a member has signed. A replay learns nothing, since the answer is sealed.
func (r Reader) verify(signed *control.Signed) (*control.AskLog, error) {
	q := new(control.AskLog)
	if _, listed := r.Network.Roster().MemberByKey(signed.From); !listed {
		return nil, errors.New("the asker is not on the council")
	}
	if err := signed.Verify(r.Network.ID(), q); err != nil {
		return nil, err
	}
	if q.Limit == 0 { // So asks revision 4, which would replay later blocks by its own rules, and call that whole.
		return nil, errors.New("a restore needs a newer hopscotchd: update it")
	}
	return q, nil
}

func (r Reader) answer(q *control.AskLog) (*control.LogAnswer, error) {
	return r.Log.Read(q, r.Checkpoint).Seal(r.Network.ID(), q.ReplyTo)
}

// An Asker sends a request to one gateway.
type Asker func(context.Context, message.Request) (message.Reply, error)

// Offer answers, as a portal, the questions that wait for it at a gateway. It returns when there are no more.
func (r Reader) Offer(ctx context.Context, ask Asker, portal record.Signer) error {
	for offer := new(control.OfferLog); ; {
		var signed control.Signed
		reply, err := ask(ctx, control.Sign(r.Network.ID(), portal, time.Now(), offer))
		if err != nil || reply.Decode(&signed) != nil {
			return err
		}
		q, err := r.verify(&signed)
		if err != nil {
			return err
		}
		if q.Portal != portal.Key() || offer.Answer != nil && offer.Answer.To == q.ReplyTo {
			return errors.New("the gateway passed on a question that is not due")
		}
		if offer.Answer, err = r.answer(q); err != nil {
			return err
		}
		offer.Answer.Signature = portal.Sign(offer.Answer.Statement(r.Network.ID(), q))
	}
}

// A Desk answers for a gateway's log, and passes questions to portals. It is safe for concurrent use.
type Desk struct {
	Reader

	mu        sync.Mutex
	questions map[record.BoxKey]*question
	open      map[record.Key]int // how many of them each member has
	news      host.Notifier
}

type question struct {
	signed *control.Signed
	portal record.Key
	answer chan *control.LogAnswer
}

// NewDesk returns a gateway's Desk.
func NewDesk(own Reader) *Desk {
	return &Desk{Reader: own, questions: map[record.BoxKey]*question{}, open: map[record.Key]int{}}
}

// Answer answers AskLog or OfferLog.
func (d *Desk) Answer(ctx context.Context, req *message.RawRequest) message.Reply {
	signed := new(control.Signed)
	if err := req.Decode(signed); err != nil {
		return message.Decline(message.Refused, err.Error())
	}
	if req.Kind == message.KindOfferLog {
		return d.takeOffer(ctx, signed)
	}
	q, err := d.verify(signed)
	if err != nil {
		return message.Decline(message.Refused, err.Error())
	}
	if q.Portal != (record.Key{}) {
		return d.passOn(ctx, signed, q)
	}
	answer, err := d.answer(q)
	if err != nil {
		return message.Decline(message.Refused, err.Error())
	}
	return message.Answer(answer)
}

func (d *Desk) passOn(ctx context.Context, signed *control.Signed, q *control.AskLog) message.Reply {
	waiting := &question{signed, q.Portal, make(chan *control.LogAnswer, 1)}
	if !d.add(q.ReplyTo, waiting) {
		return message.Later(time.Second, "too many questions are waiting")
	}
	defer d.remove(q.ReplyTo)
	select {
	case answer := <-waiting.answer:
		return message.Answer(answer)
	case <-time.After(answerWait):
	case <-ctx.Done():
	}
	return message.Later(0, "that portal has not called")
}

func (d *Desk) add(id record.BoxKey, q *question) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.questions[id] != nil || d.open[q.signed.From] >= maxQuestions {
		return false
	}
	d.questions[id] = q
	d.open[q.signed.From]++
	d.news.Notify()
	return true
}

func (d *Desk) remove(id record.BoxKey) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.open[d.questions[id].signed.From]--
	delete(d.questions, id)
}

func (d *Desk) takeOffer(ctx context.Context, signed *control.Signed) message.Reply {
	var offer control.OfferLog
	if _, listed := d.Network.Roster().Portal(signed.From); !listed || signed.Verify(d.Network.ID(), &offer) != nil {
		return message.Decline(message.Refused, record.ErrForged.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, nextWait)
	defer cancel()
	for {
		news := d.news.Next()
		if next := d.exchange(signed.From, offer.Answer); next != nil {
			return message.Answer(next)
		}
		if offer.Answer == nil || !host.Await(ctx, nextWait, news, nil) {
			return message.Decline(message.Unknown, "no restore wants this portal's log")
		}
	}
}

// exchange delivers a portal's answer, which may be nil, and returns any other question for it.
func (d *Desk) exchange(portal record.Key, answer *control.LogAnswer) (next *control.Signed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, q := range d.questions {
		switch {
		case q.portal != portal:
		case answer != nil && answer.To == id:
			q.portal = record.Key{} // It is answered.
			q.answer <- answer
		default:
			next = q.signed
		}
	}
	return next
}
