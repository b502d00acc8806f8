package survey

import (
	"context"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

const rtt = 100 * time.Millisecond

// A port is what a dial meets.
type port func(ctx context.Context) (net.Conn, error)

func dropped(ctx context.Context) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func refusedAfter(d time.Duration) port {
	return func(context.Context) (net.Conn, error) {
		time.Sleep(d)
		return nil, syscall.ECONNREFUSED
	}
}

func accepts(then func(net.Conn)) port {
	return func(context.Context) (net.Conn, error) {
		time.Sleep(rtt)
		near, far := net.Pipe()
		go func() {
			far.Read(make([]byte, 512))
			time.Sleep(rtt)
			then(far)
		}()
		return near, nil
	}
}

type resetting struct{ net.Conn }

func (resetting) Read([]byte) (int, error) { return 0, syscall.ECONNRESET }

func TestALineIsOpenOnlyIfTheFrontIsHeard(t *testing.T) {
	complains, closes := accepts(func(c net.Conn) { c.Write([]byte("HTTP/1.1 400")) }), accepts(func(c net.Conn) { c.Close() })
	swallows := accepts(func(net.Conn) {})
	reset := func(ctx context.Context) (net.Conn, error) {
		conn, err := swallows(ctx)
		return resetting{conn}, err
	}
	for name, c := range map[string]struct {
		web, other port
		strict     bool
	}{
		"a front with both ports":           {complains, complains, false},
		"a front with one port":             {closes, refusedAfter(rtt), false},
		"other ports are dropped":           {complains, dropped, true},
		"other ports are refused nearby":    {complains, refusedAfter(rtt / 5), true},
		"a middlebox takes every port":      {complains, swallows, true},
		"streams that are not TLS stall":    {swallows, refusedAfter(rtt), true},
		"streams that are not TLS are torn": {reset, refusedAfter(rtt), true},
		"the front has gone":                {dropped, refusedAfter(rtt), true},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), Patience(rtt))
			defer cancel()
			dial := func(ctx context.Context, addr string) (net.Conn, error) {
				return map[string]port{"front.test:443": c.web, "front.test:8443": c.other}[addr](ctx)
			}
			began := time.Now()
			if strict := IsStrict(ctx, dial, "front.test:443"); strict != c.strict || !strict && time.Since(began) > 2*rtt {
				t.Errorf("%s: strict is %v after %v", name, strict, time.Since(began))
			}
			time.Sleep(time.Second)
		})
	}
}

func TestASurveySendsAFrontNothingThatABrowserWouldNot(t *testing.T) {
	knownbug.Open(t, 441, "does not begin like TLS")
	IsStrict(t.Context(), func(_ context.Context, addr string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			opening := make([]byte, 4096)
			if n, _ := far.Read(opening); n > 0 && string(opening[:2]) != "\x16\x03" {
				t.Errorf("a connection to %s does not begin like TLS", addr)
			}
		}()
		return near, nil
	}, "front.test:443")
}
