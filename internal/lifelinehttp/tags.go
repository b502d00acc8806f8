package lifelinehttp

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The front sees every request, and each is charged to a pass. So each ends with a
// number and a tag, under a key that the front lacks, and each number is served once.
const (
	numberSize, tagSize = 8, 16
	// freeOpens is how often the first request may be doubled on its way. Any other is told to try again, but an open is not repeated then.
	freeOpens = 2
)

func tag(key, numbered []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(numbered)
	return mac.Sum(nil)[:tagSize]
}

// Tagging returns a Poster for the one stream whose call has a key.
func Tagging(p Poster, key []byte) Poster { return &tagger{Poster: p, key: key} }

type tagger struct {
	Poster
	key  []byte
	sent atomic.Uint64
}

func (t *tagger) Post(ctx context.Context, body []byte, hold time.Duration) ([]byte, error) {
	body = binary.BigEndian.AppendUint64(slices.Clip(body), t.sent.Add(1))
	return t.Poster.Post(ctx, append(body, tag(t.key, body)...), hold)
}

// numbers are those that a stream has served. It is safe for concurrent use.
type numbers struct {
	mu      sync.Mutex
	highest uint64
	seen    uint64 // bit i is for highest-i
	doubled int
}

// admit reports whether to serve a request, and whether to charge for it. Without a key, all are served and charged.
func (n *numbers) admit(key, body []byte, q *request) (serve, charge bool) {
	if key == nil {
		return true, true
	}
	end := len(body) - tagSize
	if end < numberSize || !hmac.Equal(body[end:], tag(key, body[:end])) {
		return false, false
	}
	number := binary.BigEndian.Uint64(body[end-numberSize:])
	n.mu.Lock()
	defer n.mu.Unlock()
	if number > n.highest {
		n.highest, n.seen = number, n.seen<<(number-n.highest)
	}
	if bit := uint64(1) << (n.highest - number); bit&^n.seen != 0 {
		n.seen |= bit
		return true, true
	}
	if q.Verb != open || q.Most > minPull || len(q.Data) > minPull || n.doubled == freeOpens {
		return false, false
	}
	n.doubled++
	return true, false
}
