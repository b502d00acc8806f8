package message_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"testing"

	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/recipient"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
)

func TestSharedPayloadsCrossOnce(t *testing.T) {
	var network record.Hash
	request := &message.Vouch{Solution: bytes.Repeat([]byte{7}, 200)}
	records := [][]byte{bytes.Repeat([]byte{9}, 1500)}
	var boxes []record.Box
	var servers []record.Peer
	for range 7 {
		seed := record.NewSeed()
		boxes, servers = append(boxes, seed.Box()), append(servers, seed.Peer(""))
	}
	batch := new(message.Batch)
	replyKeys := batch.Seal(network, request, servers)

	var outcomes []message.Outcome
	for i, box := range boxes {
		req, replyTo, err := recipient.Open(network, box, batch.SealedRequest(i))
		if err != nil || !bytes.Equal(wire.Marshal(req), wire.Marshal(message.Encode(request))) {
			t.Fatalf("got %+v, %v", req, err)
		}
		answer := &message.Decision{Result: message.HasHome, Home: record.Home{ID: uint64(i)}, Sharing: make(bls.Sharing, 5), Records: records}
		outcomes = append(outcomes, message.Outcome{Reply: replyTo.Seal(answer.Reply())})

		// A server knows the key, but cannot put another request under it.
		head := batch.SealedRequests[i].SealedRequest
		plain, _, _ := box.Open(network, "sealed request", head[1:])
		derived := record.Seed(plain).Derive("payload", plain[32:])
		block, _ := aes.NewCipher(derived[:])
		aead, _ := cipher.NewGCM(block)
		if same := aead.Seal(nil, make([]byte, 12), wire.Marshal(req), nil); !bytes.Equal(same, batch.SharedPayload) {
			t.Fatal("the test has not found the payload's key")
		}
		other := aead.Seal(nil, make([]byte, 12), wire.Marshal(message.Encode(new(message.Ping))), nil)
		if _, _, err := recipient.Open(network, box, slices.Concat(head, other)); err == nil {
			t.Error("a shared payload with the wrong digest was opened")
		}
	}

	delivered := recipient.Gather(batch, outcomes)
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
