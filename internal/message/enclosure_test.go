package message_test

import (
	"bytes"
	"slices"
	"testing"

	"example.com/hopscotch/internal/message"
	"example.com/hopscotch/internal/proto/bls"
	"example.com/hopscotch/internal/record"
	"example.com/hopscotch/internal/wire"
)

func TestEnclosuresCrossOnce(t *testing.T) {
	var network record.Hash
	request := &message.Vouch{Solution: bytes.Repeat([]byte{7}, 200)}
	records := [][]byte{bytes.Repeat([]byte{9}, 1500)}
	enclosed, enclosure := message.Enclose(request)
	batch := &message.Batch{Enclosure: enclosure}

	var receipts []*message.Receipt
	var outcomes []message.Outcome
	for i := range 7 {
		box := record.NewSeed().Box()
		parcel, receipt, _ := message.Seal(network, box.Key(), enclosed)
		batch.Parcels, receipts = append(batch.Parcels, message.Addressed{Parcel: parcel}), append(receipts, receipt)

		post, replyTo, err := message.Open(network, box, batch.Parcel(i))
		if err != nil || !bytes.Equal(wire.Marshal(post), wire.Marshal(message.NewPost(request))) {
			t.Fatalf("got %+v, %v", post, err)
		}
		answer := &message.Decision{Finding: message.HasHome, Home: record.Home{ID: uint64(i)}, Sharing: make(bls.Sharing, 5), Records: records}
		outcomes = append(outcomes, message.Outcome{Reply: replyTo.Seal(answer.Reply())})

		// A server knows the key, but cannot put another request under it.
		other := &message.Enclosed{Key: enclosed.Key}
		parcel, _, _ = message.Seal(network, box.Key(), other)
		if _, _, err := message.Open(network, box, message.Attach(parcel, enclosure)); err == nil {
			t.Error("an enclosure with the wrong digest was opened")
		}
	}

	delivered := batch.Deliver(outcomes)
	if len(delivered.Enclosures) != 1 || bytes.Contains(wire.Marshal(delivered), records[0][:32]) {
		t.Fatalf("%d enclosures came back, or one is in the clear", len(delivered.Enclosures))
	}
	for i, receipt := range receipts {
		var got message.Decision
		reply, err := receipt.Open(delivered.Reply(i))
		if err != nil || reply.Decode(&got) != nil || got.Home.ID != uint64(i) || !slices.EqualFunc(got.Records, records, bytes.Equal) {
			t.Errorf("answer %d is %+v, %v", i, got.Home, err)
		}
	}
	delivered.Enclosures[0][0] ^= 1
	if _, err := receipts[0].Open(delivered.Reply(0)); err == nil {
		t.Error("an altered enclosure was opened")
	}
}
