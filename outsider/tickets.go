package main

// "Short moves" and "Tickets" in section 8 of docs/protocol.md.

import (
	"bytes"
	"crypto/cipher"

	"golang.org/x/crypto/chacha20poly1305"
)

const ticketSize, nonceSize = 136, chacha20poly1305.NonceSizeX

// A ticket is one member's: the bytes that it is shown, and the key that they stand for.
type ticket struct {
	member     peer
	key, shown []byte
}

type tickets []ticket

func (id *identity) heldTickets() tickets {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.tickets
}

func (n *roster) arming(spare, voucher, from []byte, at int64) []byte {
	body := cat(voucher, from, u64(at))
	return cat(body, n.sign(spare, "arming", body))
}

// ticketRequest takes the seeds of the two keys that sign it.
func (n *roster) ticketRequest(arming, box, from, spare []byte) []byte {
	body := cat(arming, box)
	return cat(body, n.sign(from, "ticket request", body), n.sign(spare, "ticket request", body))
}

func shortMoveBody(from, spare []byte, m move) []byte {
	return cat(from, spare[:16], u16(revision), u64(m.Time), m.Relay[:8], u8(m.Reason), count(0))
}

// shortMove takes the seed of the identity that is left, and the spare's key.
func (n *roster) shortMove(from, spare []byte, m move) []byte {
	body := shortMoveBody(keyOf(from), spare, m)
	return cat(body, n.sign(from, "short move", body))
}

// arm has spare armed for from, and returns the tickets that members gave. From keeps them for its questions.
func (c *client) arm(spare, from *identity, at int64) (tickets, event) {
	box := random(32)
	held, ev := c.fetchTickets(c.ticketRequest(c.arming(spare.seed, spare.voucher, keyOf(from.seed), at), boxOf(box), from.seed, spare.seed), box)
	ev.Who, ev.From = spare.name, from.name
	c.rec.add(ev)
	if ev.OK {
		from.mu.Lock()
		from.tickets = held
		from.mu.Unlock()
	}
	return held, ev
}

// fetchTickets sends every member a TicketRequest, and opens the answers with the seed of its reply box.
func (c *client) fetchTickets(request, box []byte) (held tickets, ev event) {
	ev.Kind = "arming"
	c.batch(&ev, c.epochAt(now()), c.quorum, c.members, kindTicket, func(int) []byte { return request })
	for i := range ev.Answers {
		a := &ev.Answers[i]
		if !a.ok() {
			continue
		}
		t, ok := c.openTicket(c.members[i], box, a.body)
		if !ok {
			a.Status, a.Reason = -2, "bad ticket"
			continue
		}
		held = append(held, t)
	}
	ev.OK = len(held) >= c.quorum
	return held, ev
}

func (n *roster) openTicket(member peer, box, sealed []byte) (ticket, bool) {
	plain, _ := n.unseal(box, "ticket", sealed)
	r := &reader{b: plain}
	named := r.take(32)
	t := ticket{member, r.take(32), r.take(ticketSize)}
	return t, r.done() && bytes.Equal(named, member.key)
}

func xchacha(key []byte) cipher.AEAD { return must(chacha20poly1305.NewX(key)) }

func ticketedPayload(nonce, secret, body []byte) []byte {
	return cat(nonce, xchacha(secret).Seal(nil, make([]byte, nonceSize), body, nil))
}

func (t ticket) head(kind int, secret, payload []byte) []byte {
	return cat(u8(kind), t.shown, xchacha(t.key).Seal(nil, payload[:nonceSize], secret, cat(u8(kind), payload)))
}

// underTickets makes a batch of a Query or a ShortMove, for the members whose tickets these are.
func (n *roster) underTickets(held tickets, kind int, body []byte) *sealedBatch {
	return n.tamperedWith(held, kind, body, func(_, _ []byte) {})
}

// tamperedWith is underTickets, but lets a gateway change each head and its own copy of the payload.
func (n *roster) tamperedWith(held tickets, kind int, body []byte, change func(head, payload []byte)) *sealedBatch {
	nonce, secret := random(nonceSize), random(32)
	payload := ticketedPayload(nonce, secret, body)
	var to []peer
	var heads [][]byte
	var sent []byte
	for _, t := range held {
		head := t.head(kind, secret, payload)
		sent = bytes.Clone(payload)
		change(head, sent)
		to, heads = append(to, t.member), append(heads, head)
	}
	want, linger := n.quorum, int64(300)
	if lacking := len(n.members) - len(held); lacking > 0 {
		want, linger = max(1, want-lacking), 500
	}
	open := func(i int, reply []byte) answer { return held[i].openReply(nonce, secret, reply) }
	return &sealedBatch{to, batchOf(n.epochAt(now()), want, linger, batchDeadline+1000, to, heads, sent), open}
}

// openReply opens the reply to a request that had this nonce and secret, and joins the two parts of its body.
func (t ticket) openReply(nonce, secret, reply []byte) answer {
	malformed := answer{Delivery: 1, Status: -2, Reason: "not a reply under this ticket"}
	r := &reader{b: reply}
	head := r.take(min(r.u32(), len(reply)))
	if r.bad || len(head) < nonceSize {
		return malformed
	}
	plain, err := xchacha(t.key).Open(nil, head[:nonceSize], head[nonceSize:], nonce)
	if err != nil {
		return malformed
	}
	var tail []byte
	if payload := reply[r.at:]; len(payload) > 0 {
		if len(plain) < 32 {
			return malformed
		}
		digest := plain[len(plain)-32:]
		tail, err = xchacha(secret).Open(nil, digest[:nonceSize], payload, nil)
		if err != nil || !bytes.Equal(sum("payload", tail), digest) {
			return malformed
		}
		plain = plain[:len(plain)-32]
	}
	a := parseReply(plain)
	a.body, a.Ticketed = cat(a.body, tail), true
	return a
}
