package discover

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/host/line"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/schedule"
)

// A crawl is 38 gateways whose handshakes advance, and never end.
type crawl struct {
	*Gateways
	open, begun atomic.Int32
}

func newCrawl(t *testing.T) *crawl {
	var listed []record.Gateway
	for i := range 38 {
		listed = append(listed, record.Gateway{URL: fmt.Sprintf("https://g%d.example/", i)})
	}
	c := new(crawl)
	c.Gateways = NewGateways(line.NewMeter(func(context.Context, string) (net.Conn, error) {
		conn, far := net.Pipe()
		c.open.Add(1)
		c.begun.Add(1)
		go func() {
			defer c.open.Add(-1)
			io.Copy(io.Discard, far)
		}()
		go func() {
			far.Write([]byte{22, 3, 3, 0x40, 0}) // a handshake record of 16 KiB
			for host.Sleep(t.Context(), time.Second) {
				far.Write(make([]byte, 256))
			}
		}()
		return conn, nil
	}), nil, listed)
	t.Cleanup(c.Close)
	return c
}

// To a client that is short of processor time every gateway is slow, and each further handshake slows the rest.
func TestAClientThatFindsEveryGatewaySlowShakesHandsWithFewAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrawl(t)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for range 3 {
			go c.connect(ctx)
		}
		var most int32
		for host.Sleep(ctx, 50*time.Millisecond) {
			synctest.Wait()
			most = max(most, c.open.Load())
		}
		if most > 4*schedule.Usual || c.begun.Load() < 38 {
			t.Errorf("%d handshakes were under way at once, of %d", most, c.begun.Load())
		}
		if time.Sleep(2 * time.Second); c.open.Load() > schedule.Usual {
			t.Errorf("%d handshakes go on, which nobody awaits", c.open.Load())
		}
	})
}

func TestSomeoneWhoIsCutOffWaitsForABusyGatewayButTheirLookupDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrawl(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go (&Client{gateways: c.Gateways}).Connect(ctx)
		time.Sleep(3 * time.Second / 2)
		alone := c.begun.Load()
		go c.send(ctx, &message.AskShard{}, timing{brief: true}, func(*attempt) error { return nil })
		time.Sleep(time.Second / 4)
		if alone != 1 || c.begun.Load() < 2 {
			t.Errorf("it had dialled %d gateways, and with a lookup %d", alone, c.begun.Load())
		}
	})
}

func TestAClientThatIsShortOfProcessorsBeginsFewHandshakes(t *testing.T) {
	for name, ask := range map[string]func(context.Context, *crawl){
		"a request":   func(ctx context.Context, c *crawl) { c.connect(ctx) },
		"a wide ping": func(ctx context.Context, c *crawl) { c.ping(ctx, true) },
		"a poll": func(ctx context.Context, c *crawl) {
			c.poll(ctx, &message.Ping{}, 0, func(*attempt) bool { return true })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newCrawl(t)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			const slack = 15 * time.Second // as when its timers are a second late
			c.line.SetSlack(slack)
			go ask(ctx, c)
			for host.Sleep(ctx, time.Second) {
				c.line.SetSlack(slack)
			}
			if n := c.begun.Load(); n > 3*schedule.Usual {
				t.Errorf("%s began %d handshakes", name, n)
			}
		})
	}
}
