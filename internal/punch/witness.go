package punch

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"tailscale.com/net/stun"
)

const (
	// stunWait is under half of any client's, so servers that are only slow fail a witness first.
	stunWait = 500 * time.Millisecond
	// stunLife is how long a result stands. It bounds what callers can make a witness send.
	stunLife = time.Second
)

// A Witness tells a client that hears no STUN server whether the fault is its line's.
type Witness struct {
	// Check reports whether STUN works: see [STUNWorks].
	Check func(context.Context) bool

	once     singleflight.Group // guards the rest
	asked    time.Time
	answered bool
}

// Hears returns what Check says, or said within the last second.
func (w *Witness) Hears(ctx context.Context) bool {
	answered, _, _ := w.once.Do("", func() (any, error) {
		if time.Since(w.asked) >= stunLife {
			w.asked = time.Now()
			w.answered = w.Check(ctx)
		}
		return w.answered, nil
	})
	return answered.(bool)
}

// STUNWorks reports whether a [Quorum] of STUN servers answer one request each, promptly. Unlike Locate, it can go through a proxy.
func STUNWorks(ctx context.Context, dialUDP func(context.Context, string) (net.Conn, error), servers []string) bool {
	if dialUDP == nil {
		return false
	}
	quorum := int32(max(Quorum(servers, netip.IPv4Unspecified()), Quorum(servers, netip.IPv6Unspecified())))
	var answers atomic.Int32
	var tasks sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, stunWait)
	defer cancel()
	for _, server := range servers {
		tasks.Go(func() {
			conn, err := dialUDP(ctx, server)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			sent, buf := stun.NewTxID(), make([]byte, 1500)
			conn.Write(append([]byte(bindingRequest), sent[:]...)) // A failure is a lost datagram.
			n, _ := conn.Read(buf)
			if got, _, err := stun.ParseResponse(buf[:n]); err == nil && got == sent && answers.Add(1) == quorum {
				cancel()
			}
		})
	}
	tasks.Wait()
	return answers.Load() >= quorum
}
