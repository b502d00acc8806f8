package nameserver

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"sync"
	"time"

	"example.com/hopscotch/internal/gatewaydns"
)

const (
	// A cookie is taken in the period in which it was made, and in the next.
	cookiePeriod = 10 * time.Minute
	// There are so many accounts, of so many bytes at most.
	maxAccounts, maxCredit = 1 << 18, 2 * maxMessage
)

// sources keeps the server from amplifying traffic. A datagram's source may be forged, so until an
// address has brought back its cookie, it is sent no more bytes than have claimed to come from it.
//
// An answer repeats its question, so even one with only a cookie is a little longer than its query.
// A new address's first query therefore goes unanswered, which pays for the next ten.
type sources struct {
	key  [32]byte
	seed maphash.Seed

	mu sync.Mutex
	// An address has the account that its secret hash names, and empties it if that was another's.
	credit [maxAccounts]int16
	owner  [maxAccounts]uint64
}

func newSources() *sources {
	s := &sources{seed: maphash.MakeSeed()}
	rand.Read(s.key[:])
	return s
}

func (s *sources) cookie(addr netip.Addr, at time.Time) gatewaydns.Cookie {
	mac := hmac.New(sha256.New, s.key[:])
	mac.Write(binary.BigEndian.AppendUint64(addr.AsSlice(), uint64(at.Truncate(cookiePeriod).Unix())))
	return gatewaydns.Cookie(mac.Sum(nil))
}

// proves reports whether a cookie was lately sent to addr.
func (s *sources) proves(addr netip.Addr, shown gatewaydns.Cookie) bool {
	now := time.Now()
	fresh, old := s.cookie(addr, now), s.cookie(addr, now.Add(-cookiePeriod))
	return hmac.Equal(shown[:], fresh[:]) || hmac.Equal(shown[:], old[:])
}

// covers counts the bytes of an unproved query, and reports whether those of its answer may be sent.
func (s *sources) covers(addr netip.Addr, query, answer int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	hash := maphash.Comparable(s.seed, addr)
	account, owner := &s.credit[hash%maxAccounts], &s.owner[hash%maxAccounts]
	if *owner != hash {
		*account, *owner = 0, hash
	}
	credit := int(*account) + query
	covered := credit >= answer
	if covered {
		credit -= answer
	}
	*account = int16(min(credit, maxCredit))
	return covered
}
