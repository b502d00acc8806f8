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
	seeds     [][]byte // of each request's payload
}

func postOf(kind int, body []byte) []byte { return cat(u8(1), u8(kind), blob(body)) }

func payloadCipher(seed, digest []byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(derive(seed, "payload", digest)))))
}

var zeroNonce = make([]byte, 12)

func sealPayload(seed, content []byte) (digest, payload []byte) {
	digest = sum("payload", content)
	return digest, payloadCipher(seed, digest).Seal(nil, zeroNonce, content, nil)
}

// seal makes a batch. If it is shared, every server gets post(0), and that is sent once.
func (n *roster) seal(epoch, want int, to []peer, post func(i int) []byte, shared bool) *sealedBatch {
	b := &sealedBatch{to: to, request: cat(u32(epoch), u8(want), u64(300), u64(4000), count(len(to)))}
	var seed, digest, own, sharedPayload []byte
	if shared {
		seed = random(32)
		digest, sharedPayload = sealPayload(seed, post(0))
	}
	for i, p := range to {
		if !shared {
			seed = random(32)
			digest, own = sealPayload(seed, post(i))
		}
		head, k := n.sealedRequest(p.box, cat(seed, digest))
		b.request, b.replyKeys, b.seeds = cat(b.request, p.key, blob(cat(head, own))), append(b.replyKeys, k), append(b.seeds, seed)
	}
	b.request = cat(b.request, blob(sharedPayload))
	return b
}

// sealForCouncil makes a batch of one post to every member, in a shared payload or in each sealed request.
func (n *roster) sealForCouncil(post []byte, shared bool) *sealedBatch {
	return n.seal(n.epochAt(now()), n.quorum, n.members, func(int) []byte { return post }, shared)
}

// batch sends body(i) to peer i, and fills in the event's times and answers.
func (c *client) batch(ev *event, epoch, want int, to []peer, kind int, body func(i int) []byte) {
	c.send(ev, c.seal(epoch, want, to, func(i int) []byte { return postOf(kind, body(i)) }, false))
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
	outcomes := make([]outcome, r.count(24))
	for i := range outcomes {
		outcomes[i] = outcome{answer{Delivery: r.u8(), Hint: r.u64()}, r.blob(24576), r.u8()}
	}
	sharedPayloads := append([][]byte{nil}, r.blobs(24, 24576)...) // they count from 1
	for i, p := range b.to {
		a := answer{Delivery: -1}
		if len(outcomes) == len(b.to) {
			a = outcomes[i].answer
		}
		if a.Delivery == 1 {
			sealed := outcomes[i].sealed
			if at := outcomes[i].sharedPayload; at < len(sharedPayloads) {
				sealed = cat(sealed, sharedPayloads[at])
			}
			a = openReply(b.replyKeys[i], b.seeds[i], sealed)
		}
		a.To, a.member = p.addr, p.id
		ev.Answers = append(ev.Answers, a)
	}
}

// openReply opens a sealed reply's head and payload, and joins the two parts of its body.
func openReply(key, seed, sealed []byte) answer {
	r := &reader{b: sealed}
	plain, _ := gcmOpen(key, r.take(min(r.u32(), len(sealed))))
	at := max(0, len(plain)-32)
	a, digest := parseReply(plain[:at]), plain[at:]
	tail, err := payloadCipher(seed, digest).Open(nil, zeroNonce, sealed[r.at:], nil)
	if err != nil || !bytes.Equal(sum("payload", tail), digest) {
		return answer{Delivery: 1, Status: -2, Reason: "not the payload that the reply names"}
	}
	a.body = cat(a.body, tail)
	return a
}
