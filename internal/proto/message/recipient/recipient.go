// Package recipient is the servers' half of package message: it opens sealed requests,
// seals replies, and gathers the replies to a batch. It has no network, disk or clock.
//
// It trusts nothing: anyone can seal a request, and can send one again.
package recipient

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

// A Replier seals the reply to one request.
type Replier struct {
	head cipher.AEAD
	seed record.Seed
}

// Open opens a request that was sealed to box.
func Open(network record.Hash, box record.Box, sealed []byte) (*message.RawRequest, *Replier, error) {
	if len(sealed) < message.RequestHeadSize || sealed[0] != wire.Version {
		return nil, nil, fmt.Errorf("%w: not a sealed request of protocol version %d", wire.ErrMalformed, wire.Version)
	}
	var key message.PayloadKey
	plain, context, err := box.Open(network, "sealed request", sealed[1:message.RequestHeadSize])
	if err != nil || wire.Unmarshal(plain, &key) != nil {
		return nil, nil, record.ErrSealed
	}
	content, err := key.Open(sealed[message.RequestHeadSize:])
	if err != nil {
		return nil, nil, err
	}
	request := new(message.RawRequest)
	return request, &Replier{message.ReplyCipher(context), key.Seed}, wire.Unmarshal(content, request)
}

// Seal returns the sealed reply.
func (r *Replier) Seal(reply message.Reply) []byte {
	own := len(reply.Body) - reply.Common
	key, payload := message.SealPayload(r.seed, reply.Body[own:])
	reply.Body = reply.Body[:own]
	// A body can take megabytes, so it is copied once, and sealed where it lies.
	const length, otherFields = 4, 128
	head := make([]byte, length, length+len(reply.Reason)+own+otherFields+len(payload))
	head = append(wire.Append(head, &reply), key.Digest[:]...)
	head = r.head.Seal(head[:length], nil, head[length:], nil)
	binary.BigEndian.PutUint32(head, uint32(len(head)-length))
	return append(head, payload...)
}

// Gather returns the answer to a batch. If that had a shared payload, equal payloads in
// the replies appear once.
func Gather(b *message.Batch, outcomes []message.Outcome) *message.Delivered {
	d := &message.Delivered{Outcomes: outcomes}
	for i := range outcomes {
		head, payload := message.SplitReply(outcomes[i].Reply)
		if head == nil || len(b.SharedPayload) == 0 {
			continue
		}
		at := slices.IndexFunc(d.SharedPayloads, func(p []byte) bool { return bytes.Equal(p, payload) })
		if at < 0 {
			at, d.SharedPayloads = len(d.SharedPayloads), append(d.SharedPayloads, payload)
		}
		outcomes[i].Reply, outcomes[i].SharedPayload = head, uint8(at+1)
	}
	return d
}
