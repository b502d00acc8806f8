package gateway

import (
	"context"
	"time"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
	"example.com/hopscotch/internal/server/frontdoor"
)

// parse takes a message.RawRequest, whose job returns a message.Reply.
func (g *gateway) parse(body []byte) (frontdoor.Job, error) {
	req := new(message.RawRequest)
	if err := wire.Unmarshal(body, req); err != nil {
		return nil, err
	}
	job := g.job(req)
	return func(ctx context.Context) []byte {
		if !g.plain && !frontdoor.ViaCDN(ctx) && req.Kind != message.KindClaim { // Its connection is its own.
			return job(ctx)
		}
		return g.parking.Serve(ctx, frontdoor.CallerOf(ctx).Addr(), frontdoor.OwnerOf(ctx), req, job)
	}, nil
}

func (g *gateway) job(req *message.RawRequest) frontdoor.Job {
	received := time.Now()
	g.callers.called.note()
	return func(ctx context.Context) []byte {
		g.served.Inc()
		reply := g.answer(ctx, req)
		g.latency.ObserveSince(received)
		return g.encode(reply)
	}
}

func (g *gateway) encode(reply message.Reply) []byte {
	if reply.Time.IsZero() {
		reply.Time, reply.Roster = g.clock.Now(), g.network.Roster().Version
	}
	return wire.Marshal(&reply)
}

func (g *gateway) noteShed() {
	g.shed.Inc()
	g.callers.crowded.note()
}

func (g *gateway) dispatch(ctx context.Context, req *message.RawRequest) message.Reply {
	var batch message.Batch
	switch {
	case req.Kind == message.KindBatch && req.Decode(&batch) == nil:
		return message.Answer(g.forwarder.Deliver(ctx, &batch))
	case req.Kind == message.KindCall || req.Kind == message.KindCollect:
		return g.calls.Answer(ctx, req)
	case asksForWhole(req) && !g.directories.Take(ctx, frontdoor.CallerOf(ctx), directoryCost):
		return message.Later(5*time.Second, "too many are asking for whole directories")
	case req.Kind == message.KindDrafts || req.Kind == message.KindDraft:
		return g.drafts.Answer(req)
	case req.Kind == message.KindDeposit || req.Kind == message.KindRosterDrafts:
		return g.vault.Answer(req)
	case req.Kind == message.KindLog || req.Kind == message.KindOfferLog:
		return g.logs.Answer(ctx, req)
	case req.Kind == message.KindOfferRoster || req.Kind == message.KindOfferDirectory:
		return g.offers.Answer(req)
	case req.Kind == message.KindPulse:
		return g.pulses.Answer(req)
	}
	return directory.Answer(g.network, g.mirror.Table, req)
}

// asksForWhole reports whether a request is a well-formed one for a whole directory or draft.
func asksForWhole(req *message.RawRequest) bool {
	return req.Kind == message.KindDirectory && req.Decode(new(control.AskDirectory)) == nil ||
		req.Kind == message.KindDraft && req.Decode(new(control.AskDraft)) == nil
}
