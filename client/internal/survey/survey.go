// Package survey finds out whether a line is strict: whether it may pass nothing but TLS to port 443.
// A client asks before it spends a voucher, since most other relays would be of no use to it.
//
// It tries only a front that the client has just used, so it shows the client's address to nobody
// new. Silence proves nothing, and counts as strict: that costs some choice, and never a voucher.
// It trusts nothing, but a border or a front can fake either answer.
package survey

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/hopscotch/internal/host/line"
)

const (
	webPort = "443"
	// otherPort is one that browsers use too, and that some fronts serve.
	otherPort = "8443"

	// A refusal may be the border's. It is believed only of a front so far away that a nearer sender would show.
	leastDistance = 10 * time.Millisecond
)

var errTooSoon = errors.New("the refusal came from nearer than the front")

// Patience returns how long a survey may take. It needs two round trips.
func Patience(rtt time.Duration) time.Duration { return 3*rtt + 300*time.Millisecond }

// IsStrict tries the front at addr, until ctx ends.
func IsStrict(ctx context.Context, dial line.Dialer, addr string) bool {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return true
	}
	tests, ctx := errgroup.WithContext(ctx)
	began, distance := time.Now(), make(chan time.Duration, 1)
	tests.Go(func() error {
		conn, err := dial(ctx, addr)
		if distance <- time.Since(began); err != nil {
			return err
		}
		return provoke(ctx, conn)
	})
	if port == webPort {
		tests.Go(func() error {
			conn, err := dial(ctx, net.JoinHostPort(host, otherPort))
			if err == nil {
				return provoke(ctx, conn)
			}
			if took, front := time.Since(began), <-distance; front < leastDistance || took < front*3/4 {
				return errTooSoon
			}
			if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
				return err
			}
			return ctx.Err()
		})
	}
	return tests.Wait() != nil
}

// provoke sends what is in no known protocol, and waits for the web server to complain or to close.
// A reset is what a border would send, so the bytes are few enough for a server to read at once.
func provoke(ctx context.Context, conn net.Conn) error {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	opening, text := make([]byte, 100+rand.IntN(300)), 6+rand.IntN(42) // as the tcp carrier begins
	for i := range opening {
		if opening[i] = byte(rand.Uint32()); i < text {
			opening[i] = ' ' + rand.N[byte]('~'-' '+1)
		}
	}
	opening[text+rand.IntN(len(opening)-text)] = '\n' // A server that takes it for plain HTTP waits for one.
	if _, err := conn.Write(opening); err != nil {
		return err
	}
	if _, err := conn.Read(make([]byte, 1024)); err != io.EOF {
		return err
	}
	return nil
}
