package main

// Batches and enclosures: section 4 of docs/protocol.md.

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
	seed      []byte // of its enclosure, if it has one
}

func postOf(kind int, body []byte) []byte { return cat(u8(1), u8(kind), blob(body)) }

func enclosureCipher(seed, digest []byte) cipher.AEAD {
	return must(cipher.NewGCM(must(aes.NewCipher(derive(seed, "enclosure", digest)))))
}

var zeroNonce = make([]byte, 12)

func (n *roster) seal(epoch, want int, to []peer, post func(i int) []byte, enclosure []byte) *sealedBatch {
	b := &sealedBatch{to: to, request: cat(u32(epoch), u8(want), u64(300), u64(4000), count(len(to)))}
	for i, p := range to {
		parcel, k := n.parcel(p.box, post(i))
		b.request, b.replyKeys = cat(b.request, p.key, blob(parcel)), append(b.replyKeys, k)
	}
	b.request = cat(b.request, blob(enclosure))
	return b
}

// sealForCouncil makes a batch of one post to every member, in an enclosure or in each parcel.
func (n *roster) sealForCouncil(post []byte, enclosed bool) *sealedBatch {
	var seed, enclosure []byte
	if enclosed {
		digest := sum("enclosure", post)
		seed = random(32)
		enclosure = enclosureCipher(seed, digest).Seal(nil, zeroNonce, post, nil)
		post = postOf(kindEnclosed, cat(seed, digest))
	}
	b := n.seal(n.epochAt(now()), n.quorum, n.members, func(int) []byte { return post }, enclosure)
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
		sealed    []byte
		enclosure int
	}
	r := &reader{b: g.body}
	outcomes := make([]outcome, r.count(23))
	for i := range outcomes {
		outcomes[i] = outcome{answer{Fate: r.u8(), Hint: r.u64()}, r.blob(24576), r.u8()}
	}
	enclosures := append([][]byte{nil}, r.blobs(23, 24576)...) // they count from 1
	for i, p := range b.to {
		a := answer{Fate: -1}
		if len(outcomes) == len(b.to) {
			a = outcomes[i].answer
		}
		if a.Fate == 1 {
			plain, _ := gcmOpen(b.replyKeys[i], outcomes[i].sealed)
			if at := outcomes[i].enclosure; b.seed != nil && at < len(enclosures) {
				a = parseEnclosedReply(plain, b.seed, enclosures[at])
			} else {
				a = parseReply(plain)
			}
		}
		a.To, a.member = p.addr, p.id
		ev.Answers = append(ev.Answers, a)
	}
}

// parseEnclosedReply joins a reply's body to its tail.
func parseEnclosedReply(plain, seed, enclosure []byte) answer {
	at := max(0, len(plain)-32)
	a, digest := parseReply(plain[:at]), plain[at:]
	tail, err := enclosureCipher(seed, digest).Open(nil, zeroNonce, enclosure, nil)
	if err != nil || !bytes.Equal(sum("enclosure", tail), digest) {
		return answer{Fate: 1, Status: -2, Reason: "not the enclosure that the reply names"}
	}
	a.body = cat(a.body, tail)
	return a
}
