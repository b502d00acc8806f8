package message_test

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func TestSharedPayloadsCrossOnce(t *testing.T) {
	var network record.Hash
	request := &message.Vouch{Solution: bytes.Repeat([]byte{7}, 200)}
	records := [][]byte{bytes.Repeat([]byte{9}, 1500)}
	enclosed, sharedPayload := message.Enclose(request)
	batch := &message.Batch{SharedPayload: sharedPayload}

	var replyKeys []*message.ReplyKey
	var outcomes []message.Outcome
	for i := range 7 {
		box := record.NewSeed().Box()
		sealedRequest, replyKey, _ := message.Seal(network, box.Key(), enclosed)
		batch.SealedRequests, replyKeys = append(batch.SealedRequests, message.Addressed{SealedRequest: sealedRequest}), append(replyKeys, replyKey)

		req, replyTo, err := message.Open(network, box, batch.SealedRequest(i))
		if err != nil || !bytes.Equal(wire.Marshal(req), wire.Marshal(message.Encode(request))) {
			t.Fatalf("got %+v, %v", req, err)
		}
		answer := &message.Decision{Result: message.HasHome, Home: record.Home{ID: uint64(i)}, Sharing: make(bls.Sharing, 5), Records: records}
		outcomes = append(outcomes, message.Outcome{Reply: replyTo.Seal(answer.Reply())})

		// A server knows the key, but cannot put another request under it.
		other := &message.Enclosed{Key: enclosed.Key}
		sealedRequest, _, _ = message.Seal(network, box.Key(), other)
		if _, _, err := message.Open(network, box, message.Attach(sealedRequest, sharedPayload)); err == nil {
			t.Error("a shared payload with the wrong digest was opened")
		}
	}

	delivered := batch.Deliver(outcomes)
	if len(delivered.SharedPayloads) != 1 || bytes.Contains(wire.Marshal(delivered), records[0][:32]) {
		t.Fatalf("%d shared payloads came back, or one is in the clear", len(delivered.SharedPayloads))
	}
	for i, replyKey := range replyKeys {
		var got message.Decision
		reply, err := replyKey.Open(delivered.Reply(i))
		if err != nil || reply.Decode(&got) != nil || got.Home.ID != uint64(i) || !slices.EqualFunc(got.Records, records, bytes.Equal) {
			t.Errorf("answer %d is %+v, %v", i, got.Home, err)
		}
	}
	delivered.SharedPayloads[0][0] ^= 1
	if _, err := replyKeys[0].Open(delivered.Reply(0)); err == nil {
		t.Error("an altered shared payload was opened")
	}
}
