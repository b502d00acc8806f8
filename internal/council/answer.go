package council

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"example.com/hopscotch/internal/council/ledger"
	"example.com/hopscotch/internal/council/member"
	"example.com/hopscotch/internal/limit/admission"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/server/directory"
)

const (
	// maxInFlight bounds the requests in progress, most of which wait for a block.
	maxInFlight = 1 << 17
	// maxWaiting of those places are divided fairly among the kinds of request, so a flood of one
	// kind leaves room for the others. It is under half, which is the most that one caller gets.
	maxWaiting = 3 * maxInFlight / 8
	// shardsPerSecond bounds the sending of whole directories, at about 30 MB/s.
	shardsPerSecond = 50_000
)

// waveRoom lets a burst of requests, as when many relays are blocked at once, wait for a processor nearly as long as a gateway waits for them.
var waveRoom = admission.Room{Jobs: 80_000, Wait: 8 * time.Second}

// firstQuestionSize tells a signed question that is not held, before it is opened.
var firstQuestionSize = message.RequestHeadSize + len(wire.Marshal(message.Encode(new(message.Question)))) + 16

// answer handles one request, from a client (through a gateway), a node, a portal or another member.
func (m *server) answer(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	reply := m.dispatch(ctx, from, req)
	if reply.Status == message.OK {
		m.Backlog.Served()
	}
	return reply
}

func (m *server) dispatch(ctx context.Context, from netip.AddrPort, req *message.RawRequest) message.Reply {
	if req.Kind == message.KindHandover { // which has its own bounds, and no gateway to wait for it
		return m.rosters.AnswerHandover(ctx, req)
	}
	ctx, cancel := context.WithTimeout(ctx, member.AnswerTimeout)
	defer cancel()
	place := m.waiting.Take(quota.Owner{string(rune(req.Kind))}, cancel)
	if place == nil {
		return m.Busy()
	}
	defer place.Close()

	// These need an up-to-date state, so a member that is catching up does not answer them.
	if slices.Contains([]message.Kind{message.KindVouch, message.KindHome, message.KindReadmit, message.KindHomeKey, message.KindCouncilKeys, message.KindQuestion, message.KindTicket, message.KindJoin, message.KindTag, message.KindSearch}, req.Kind) {
		m.Ledger.AwaitReady(ctx)
		if _, ready := m.ID(); !ready {
			return m.Failed(ledger.ErrNotReady)
		}
	}
	switch req.Kind {
	case message.KindVouch:
		return m.clients.Vouch(ctx, req)
	case message.KindHome:
		return m.clients.Home(ctx, req)
	case message.KindReadmit:
		return m.clients.Readmit(ctx, req)
	case message.KindHomeKey:
		return m.clients.HomeKey(ctx, req)
	case message.KindCouncilKeys:
		return m.clients.CouncilKeys()
	case message.KindQuestion:
		return m.clients.Question(ctx, from, req)
	case message.KindTicket:
		return m.clients.Ticket(ctx, req)
	case message.KindJoin:
		return m.nodes.Join(ctx, from, req)
	case message.KindTag:
		return m.portals.Tag(req)
	case message.KindSTUN:
		return m.portals.HearsSTUN(ctx, req)
	case message.KindSearch:
		return m.portals.Search(req)
	case message.KindPass:
		return m.clients.SignPass(ctx, req)
	case message.KindRevocations:
		return m.portals.Revocations(ctx, req)
	case message.KindRevoked:
		return m.portals.AllRevoked(ctx, from, req)
	case message.KindPrivate:
		return m.portals.Private(req)
	case message.KindSole:
		return m.nodes.Sole(ctx, from, req)
	case message.KindCopies:
		return m.nodes.Copies(ctx, from, req)
	case message.KindPoll:
		return m.portals.Poll(ctx, req)
	case message.KindGuests:
		return m.portals.Guests(ctx, req)
	case message.KindCountersign:
		return m.countersign(ctx, req)
	case message.KindParcel:
		return m.giveParcel(req)
	case message.KindReport:
		return m.portals.TakeReport(req)
	case message.KindEnroller:
		return m.portals.Enrollers(req)
	case message.KindDeclaration:
		return m.rosters.Declaration()
	case message.KindOfferRoster:
		return m.rosters.TakeRoster(req)
	case message.KindDrafts, message.KindDraft:
		return m.offerDrafts(ctx, from, req)
	case message.KindUpdate:
		if q := new(message.AskUpdate); req.Decode(q) == nil && q.Began != nil {
			m.rosters.ShowRival(q.Began)
		}
	case message.KindPing:
		return message.Answer(nil)
	case message.KindDirectory:
		var q control.AskDirectory
		if err := req.Decode(&q); err != nil {
			return m.Failed(err)
		}
		if t := m.Table(q.Epoch); t != nil && !m.directories.Take(ctx, from, int(t.Header().Shards)) {
			return m.Busy()
		}
	}
	// Rosters and directories are signed, so they are valid however old this member's state is.
	return directory.Answer(m.Network, m.Table, req)
}
