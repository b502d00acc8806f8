package bls

import (
	"hash/crc32"
	"sync/atomic"
)

// A Cache remembers partial signatures, for messages that are signed many times over.
// Each message has one slot, and displaces what was there. It is safe for concurrent use.
type Cache [4096]atomic.Pointer[cached]

type cached struct {
	share   *Share
	message string
	part    Partial
}

// Sign is share.Sign.
func (c *Cache) Sign(share *Share, message []byte) Partial {
	slot := &c[crc32.ChecksumIEEE(message)%uint32(len(c))]
	held := slot.Load()
	if held == nil || held.share != share || held.message != string(message) {
		held = &cached{share, string(message), share.Sign(message)}
		slot.Store(held)
	}
	return held.part
}
