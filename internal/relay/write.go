package relay

import (
	"context"
	"time"

	"example.com/hopscotch/internal/proto/keyspace"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/uplink"
)

const (
	writeLinger   = 300 * time.Millisecond // for the rest, once a majority has answered
	writeDeadline = 3 * time.Second
	// maxRepairRetry spaces the tries at a replica that stays down.
	maxRepairRetry = 20 * time.Second
)

// A pendingWrite is a signed record on its way to a shard's replicas.
type pendingWrite struct {
	entry   *record.Entry
	shard   *keyspace.Shard
	renewAt time.Time // by the network's clock

	acknowledged map[record.Key]bool
	superseded   bool // a successor now holds the seat
	retry        backoff
	retryAt      time.Time
}

func newPendingWrite(entry *record.Entry, shard *keyspace.Shard, renewAt time.Time) *pendingWrite {
	return &pendingWrite{entry: entry, shard: shard, renewAt: renewAt, acknowledged: make(map[record.Key]bool)}
}

func (pending *pendingWrite) saved() bool {
	return len(pending.acknowledged) >= pending.shard.Majority()
}
func (pending *pendingWrite) complete() bool {
	return len(pending.acknowledged) == len(pending.shard.Replicas())
}

// settled reports whether a relay that is leaving may stop writing. Once a majority
// has the withdrawal, the other replicas fetch it from them.
func (pending *pendingWrite) settled() bool {
	if pending == nil {
		return false
	}
	return pending.superseded || (pending.entry.Withdrawn() && pending.saved())
}

// write sends the pending record to the replicas that lack it. Each request is sealed
// here to its replica, so the portal cannot forge an acknowledgement.
func (s *seat) write(ctx context.Context, u *uplink.Uplink) {
	pending, p := s.pending, s.network.Params()
	w := &uplink.Write{
		Registration: pending.entry.Bytes(),
		Batch:        message.Batch{Epoch: s.grant.Epoch, Linger: writeLinger, Deadline: writeDeadline},
	}
	var replyKeys []*message.ReplyKey
	for _, replica := range s.shard.Replicas() {
		if pending.acknowledged[replica.Key] {
			continue
		}
		// A replica with an unusable key is as good as down.
		if sealedRequest, replyKey, err := message.Seal(s.network.ID(), replica.Box, &message.Store{Registration: w.Registration}); err == nil {
			w.Batch.SealedRequests = append(w.Batch.SealedRequests, message.Addressed{To: replica.Key, SealedRequest: sealedRequest})
			replyKeys = append(replyKeys, replyKey)
		}
	}
	w.Batch.Want = uint8(len(replyKeys))
	if !pending.saved() {
		w.Batch.Want = uint8(s.shard.Majority() - len(pending.acknowledged))
	}

	var delivered message.Delivered
	s.sentOn = u
	if err := u.Call(ctx, uplink.Register, w, &delivered); err != nil || len(delivered.Outcomes) != len(replyKeys) {
		delivered.Outcomes = nil
	}
	var (
		hint          time.Duration
		mustSignAgain bool
	)
	for i, outcome := range delivered.Outcomes {
		reply, err := replyKeys[i].Open(outcome.Reply)
		hint = max(hint, outcome.RetryAfter, reply.RetryAfter)
		if err == nil {
			mustSignAgain = s.handleReply(w.Batch.SealedRequests[i].To, reply) || mustSignAgain
		}
	}
	s.callHook()

	limit := maxRetry
	if pending.saved() {
		s.savedUntil = pending.entry.Expires()
		limit = min(p.Lease/4, maxRepairRetry)
	}
	pending.retryAt = time.Now().Add(max(pending.retry.next(limit), min(hint, limit)))
	if mustSignAgain {
		s.pending = nil
	}
}

// handleReply takes in one replica's answer, and reports whether it showed a record of
// the relay's own that the pending record must be signed again to supersede.
func (s *seat) handleReply(replica record.Key, reply message.Reply) (mustSignAgain bool) {
	pending := s.pending
	var stored message.Stored
	if reply.Decode(&stored) != nil {
		return false
	}
	if stored.Newer == nil || record.Digest(stored.Newer) == pending.entry.Digest() {
		pending.acknowledged[replica] = true
		return false
	}
	newer, err := record.VerifyRegistration(s.network, stored.Newer)
	if err != nil || !newer.Supersedes(pending.entry) {
		return false
	}
	switch g := newer.Grant(); {
	case g == s.grant:
		s.sequence = max(s.sequence, newer.Sequence())
		return true
	case g.Epoch == s.grant.Epoch && g.Region == s.grant.Region && g.Seat == s.grant.Seat:
		pending.superseded = true
	}
	return false
}

func (s *seat) callHook() {
	hook, pending := s.instance.Hooks.Write, s.pending
	if hook == nil {
		return
	}
	w := Write{Registration: pending.entry.Bytes(), Withdrawal: pending.entry.Withdrawn(), Saved: pending.saved()}
	for _, replica := range s.shard.Replicas() {
		w.Replicas = append(w.Replicas, replica.Key)
		if pending.acknowledged[replica.Key] {
			w.Acknowledged = append(w.Acknowledged, replica.Key)
		}
	}
	hook(w)
}
