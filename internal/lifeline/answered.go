package lifeline

import (
	"crypto/sha256"
	"sync"
)

// maxAnswered calls are remembered at least. To push one out costs 4 GiB of allowances, and lets it be charged once more.
const maxAnswered = 1 << 18

// answered has the calls that have lately opened a stream. Its zero value is ready, and it is safe for concurrent use.
type answered struct {
	mu           sync.Mutex
	newer, older map[callName]struct{}
}

type callName [12]byte

func nameOf(call []byte) callName {
	sum := sha256.Sum256(call)
	return callName(sum[:])
}

// claim reports whether a call is new. It then counts as answered, unless undo is called.
func (a *answered) claim(name callName) (undo func(), ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, newer := a.newer[name]
	if _, older := a.older[name]; newer || older {
		return nil, false
	}
	if a.newer == nil || len(a.newer) >= maxAnswered {
		a.older, a.newer = a.newer, map[callName]struct{}{}
	}
	a.newer[name] = struct{}{}
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.newer, name)
	}, true
}
