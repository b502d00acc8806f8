package main

// Batches and shared payloads: section 4 of docs/protocol.md.

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
)

// A sealedBatch can be held back, and sent any number of times, as a gateway could.
type sealedBatch struct {
	to        []peer
	request   []byte
	replyKeys [][]byte
	seed      []byte // of its shared payload, if it has one
}

func postOf(kind int, body []byte) []byte { return cat(u8(1), u8(kind), blob(body)) }

func sharedPayloadCipher(seed, digest []byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(derive(seed, "shared payload", digest)))))
}

var zeroNonce = make([]byte, 12)

func (n *roster) seal(epoch, want int, to []peer, post func(i int) []byte, sharedPayload []byte) *sealedBatch {
	b := &sealedBatch{to: to, request: cat(u32(epoch), u8(want), u64(300), u64(4000), count(len(to)))}
	for i, p := range to {
		sealedRequest, k := n.sealedRequest(p.box, post(i))
		b.request, b.replyKeys = cat(b.request, p.key, blob(sealedRequest)), append(b.replyKeys, k)
	}
	b.request = cat(b.request, blob(sharedPayload))
	return b
}

// sealForCouncil makes a batch of one post to every member, in a shared payload or in each sealed request.
func (n *roster) sealForCouncil(post []byte, enclosed bool) *sealedBatch {
	var seed, sharedPayload []byte
	if enclosed {
		digest := sum("shared payload", post)
		seed = random(32)
		sharedPayload = sharedPayloadCipher(seed, digest).Seal(nil, zeroNonce, post, nil)
		post = postOf(kindEnclosed, cat(seed, digest))
	}
	b := n.seal(n.epochAt(now()), n.quorum, n.members, func(int) []byte { return post }, sharedPayload)
	b.seed = seed
	return b
}

// batch sends body(i) to peer i, and fills in the event's times and answers.
func (c *client) batch(ev *event, epoch, want int, to []peer, kind int, body func(i int) []byte) {
	c.send(ev, c.seal(epoch, want, to, func(i int) []byte { return postOf(kind, body(i)) }, nil))
}

func (c *client) send(ev *event, b *sealedBatch) {
	ev.T0 = now()
	g := c.post(5, b.request)
	ev.T1, ev.Gateway = now(), &g

	type outcome struct {
		answer
		sealed        []byte
		sharedPayload int
	}
	r := &reader{b: g.body}
	outcomes := make([]outcome, r.count(23))
	for i := range outcomes {
		outcomes[i] = outcome{answer{Delivery: r.u8(), Hint: r.u64()}, r.blob(24576), r.u8()}
	}
	sharedPayloads := append([][]byte{nil}, r.blobs(23, 24576)...) // they count from 1
	for i, p := range b.to {
		a := answer{Delivery: -1}
		if len(outcomes) == len(b.to) {
			a = outcomes[i].answer
		}
		if a.Delivery == 1 {
			plain, _ := gcmOpen(b.replyKeys[i], outcomes[i].sealed)
			if at := outcomes[i].sharedPayload; b.seed != nil && at < len(sharedPayloads) {
				a = parseEnclosedReply(plain, b.seed, sharedPayloads[at])
			} else {
				a = parseReply(plain)
			}
		}
		a.To, a.member = p.addr, p.id
		ev.Answers = append(ev.Answers, a)
	}
}

// parseEnclosedReply joins a reply's body to its tail.
func parseEnclosedReply(plain, seed, sharedPayload []byte) answer {
	at := max(0, len(plain)-32)
	a, digest := parseReply(plain[:at]), plain[at:]
	tail, err := sharedPayloadCipher(seed, digest).Open(nil, zeroNonce, sharedPayload, nil)
	if err != nil || !bytes.Equal(sum("shared payload", tail), digest) {
		return answer{Delivery: 1, Status: -2, Reason: "not the shared payload that the reply names"}
	}
	a.body = cat(a.body, tail)
	return a
}
