package check

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"time"
)

func labelled(label string, parts ...[]byte) []byte {
	return slices.Concat([]byte("hopscotch/1 "+label+"\x00"), slices.Concat(parts...))
}

func sum(label string, parts ...[]byte) hash { return sha256.Sum256(labelled(label, parts...)) }

// passOf is the first block of HKDF-Expand.
func passOf(secret []byte, beacon hash) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(labelled("region secret", beacon[:], []byte{1}))
	return mac.Sum(nil)
}

func (h *header) placeOf(secret []byte) place {
	return place{h.epoch, sum("region", passOf(secret, h.beacon))}
}

func (h *header) shardOf(p place) uint32 {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(p.region[:]), uint64(h.shards))
	return uint32(index)
}

func (n *network) start(epoch uint32) time.Time { return n.genesis.Add(time.Duration(epoch) * n.epoch) }

func (n *network) epochAt(t time.Time) uint32 { return uint32(max(t.Sub(n.genesis)/n.epoch, 0)) }

// slack is the error that the protocol allows in an honest member's time.
func (n *network) slack() time.Duration { return min(max(n.lease/10, time.Second), 30*time.Second) }

// signed reports whether a threshold of distinct members signed body.
func (n *network) signed(label string, body []byte, votes []vote) bool {
	signers := map[uint16]bool{}
	for _, v := range votes {
		key, listed := n.members[v.member]
		if listed && ed25519.Verify(key[:], labelled(label, n.id[:], body), v.signature) {
			signers[v.member] = true
		}
		if len(signers) == n.threshold {
			return true
		}
	}
	return false
}

var errUnsigned = errors.New("lacks the council's signatures")

func (n *network) verifyRegistration(raw []byte) (*registration, error) {
	g, err := parseRegistration(raw)
	switch {
	case err != nil:
		return nil, err
	case !ed25519.Verify(g.relay[:], labelled("registration", n.id[:], g.body), g.signature):
		return nil, errors.New("is not signed by its relay")
	case !n.signed("grant", g.grant, g.endorsements):
		return nil, errUnsigned
	case g.expires.After(n.start(g.epoch + 1)):
		return nil, errors.New("outlasts its epoch")
	}
	return g, nil
}

func (n *network) verifyHeader(raw []byte) (*header, error) {
	h, err := parseHeader(raw)
	if err == nil && !n.signed("directory", h.body, h.votes) {
		err = errUnsigned
	}
	return h, err
}

func (n *network) verifyVoucher(raw []byte) (*voucher, error) {
	v, err := parseVoucher(raw)
	if err == nil && !n.signed("voucher", v.body, v.votes) {
		err = errUnsigned
	}
	return v, err
}

// verifyShard checks an inclusion proof by RFC 9162, section 2.1.3.2.
func (h *header) verifyShard(raw []byte) (*shard, error) {
	w, err := parseShard(raw)
	if err != nil || w.index >= h.shards {
		return nil, errMalformed
	}
	index, last := w.index, h.shards-1
	node := sha256.Sum256(slices.Concat([]byte{0}, w.leaf))
	for _, sibling := range w.path {
		if index%2 == 1 || index == last {
			node = sha256.Sum256(slices.Concat([]byte{1}, sibling[:], node[:]))
			for index%2 == 0 && index != 0 {
				index, last = index/2, last/2
			}
		} else {
			node = sha256.Sum256(slices.Concat([]byte{1}, node[:], sibling[:]))
		}
		index, last = index/2, last/2
	}
	if last != 0 || node != h.root {
		return nil, errors.New("is not in the signed directory")
	}
	return w, nil
}
