package main

// What a minority of the council can do with its own keys, and with what portals have sent it.

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	bls "github.com/cloudflare/circl/ecc/bls12381"
)

const kindPoll, kindTag = 36, 40

// asPortal signs a request for one member in the first era: section 5 of docs/protocol-relay.md.
func (n *roster) asPortal(seed []byte, to peer, kind int, request []byte) []byte {
	recipient := sum("recipient", sum("era", n.net, u32(0)), to.key)
	body := cat(keyOf(seed), u64(now()), postOf(kind, request))
	return cat(body, ed25519.Sign(signer(seed), cat(label("request"), recipient, body)))
}

// askAll sends body(i) to member i, and waits for every answer.
func (c *client) askAll(kind int, body func(i int) []byte) []answer {
	var ev event
	c.batch(&ev, c.epochAt(now()), len(c.members), c.members, kind, body)
	return ev.Answers
}

// redRestore has as many members as may be hostile try to bring about a restore. They pass on
// a portal's request that was meant for one of them, and they declare one. Meanwhile the
// portals are paused, and an honest member restarts.
func redRestore(w *world) {
	council, f := w.roles["council"], w.tolerated()
	ids, spare := w.ordinary(5)
	w.backUp(council[0])
	time.Sleep(12 * sec)
	var paused sync.WaitGroup
	paused.Go(func() { w.faultAll(w.roles["portal"], "stop", 20*sec) })
	w.fault(council[f], "kill", 3*sec)

	c, portal, taken := w.newClient(), seedOf(w.roles["portal"][0]), false
	for range 10 {
		watch := c.asPortal(portal, c.members[0], kindPoll, cat(u64(0), blob(nil), count(0), u8(0), u32(0), u64(0)))
		spoilt := slices.Clone(watch)
		spoilt[len(spoilt)-1] ^= 1
		controls := c.askAll(kindPoll, func(int) []byte { return spoilt })
		answers := c.askAll(kindPoll, func(int) []byte { return watch })
		for i, a := range answers {
			// A member that takes it sends blocks of its log, which are too long for a gateway to carry. A refusal is not.
			if a.Delivery == 3 && controls[i].Delivery == 1 {
				answers[i].Delivery, answers[i].Status = 1, statusOK
			}
		}
		taken = taken || answers[0].ok()
		w.refused("a portal's request that was meant for another member", event{Answers: answers[1:]})
		time.Sleep(sec)
	}
	w.require(taken, "the member that the request was meant for takes it")
	w.declareRestore(council[0], council[:f])
	paused.Wait()
	time.Sleep(20 * sec)
	w.requireService("after a minority has declared a restore")
	w.requireNothingLost(ids[0], spare)
	w.require(c.newestEra().number == 0, "no era has begun")
}

// redTags gets every member's part of an address's tag, which is all that the member's
// seed could give a thief. Every threshold of parts must make the tag, and no fewer.
func redTags(w *world) {
	w.ordinary(5)
	c, portal := w.newClient(), seedOf(w.roles["portal"][0])
	var address bls.G1
	address.Hash([]byte("an address"), nil)
	answers := c.askAll(kindTag, func(i int) []byte {
		return c.asPortal(portal, c.members[i], kindTag, address.BytesCompressed())
	})
	if slices.ContainsFunc(answers, func(a answer) bool { return !a.ok() }) {
		w.require(false, "every member gives its part of a tag: %+v", answers)
		return
	}
	for subset := 1; subset < 1<<len(answers); subset++ {
		var key bls.G2
		parts := map[int][]byte{}
		for i, a := range answers {
			if subset&(1<<i) != 0 {
				r := &reader{b: a.body}
				must(0, key.SetBytes(r.take(96 * r.count(16))[:96]))
				parts[a.member] = r.take(48)
			}
		}
		var tag bls.G1
		must(0, tag.SetBytes(combine(parts)))
		made := bls.Pair(&tag, bls.G2Generator()).IsEqual(bls.Pair(&address, &key))
		w.require(made == (len(parts) >= c.quorum), "%d members of %d make a tag: %v", len(parts), len(answers), made)
	}
	time.Sleep(20 * sec) // for the checker to have lookups to judge
}
