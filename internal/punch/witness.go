package punch

import (
	"context"
	"net"
	"net/netip"
	"sync"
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

// STUNWorks reports whether a quorum of STUN servers answer one request each, promptly, in each family that is listed.
// It leaves out a family that this machine seems to lack. Unlike Locate, it can go through a proxy.
func STUNWorks(ctx context.Context, dialUDP func(context.Context, string) (net.Conn, error), servers []string) bool {
	if dialUDP == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, stunWait)
	defer cancel()
	var v4, v6 hearing
	var both sync.WaitGroup
	both.Go(func() { v4 = hear(ctx, dialUDP, servers, netip.IPv4Unspecified()) })
	both.Go(func() { v6 = hear(ctx, dialUDP, servers, netip.IPv6Unspecified()) })
	both.Wait()
	// A route for IPv6 often leads nowhere, so only an answer shows that the machine has it.
	return (v4.enough || v6.enough) && (v4.enough || !v4.asked) && (v6.enough || !v6.answered)
}

// A hearing is what came of asking the servers of one family.
type hearing struct{ asked, answered, enough bool }

func hear(ctx context.Context, dialUDP func(context.Context, string) (net.Conn, error), servers []string, like netip.Addr) (h hearing) {
	if !CanLocate(servers, like) {
		return h
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	voters, heard := &quorum{listed: listed(servers, like)}, map[netip.Addr]bool{}
	var mu sync.Mutex
	var tasks sync.WaitGroup
	for _, server := range servers {
		if isOnIPv6(server) != like.Is6() {
			continue
		}
		tasks.Go(func() {
			conn, err := dialUDP(ctx, server)
			if err != nil {
				return
			}
			context.AfterFunc(ctx, func() { conn.Close() })
			at, err := netip.ParseAddrPort(server) // A proxy's socket has another.
			if err != nil {
				at = addrOf(conn.RemoteAddr())
			}
			voters.found(at.Addr())
			sent, buf := stun.NewTxID(), make([]byte, 1500)
			conn.Write(append([]byte(bindingRequest), sent[:]...)) // A failure is a lost datagram.
			n, _ := conn.Read(buf)
			got, _, err := stun.ParseResponse(buf[:n])
			mu.Lock()
			defer mu.Unlock()
			if h.asked = true; err == nil && got == sent {
				heard[at.Addr()] = true
			}
			if len(heard) >= voters.size() {
				cancel()
			}
		})
	}
	tasks.Wait()
	return hearing{h.asked, len(heard) > 0, len(heard) >= voters.size()}
}
