package carriertest

import (
	"context"
	"net"
	"time"

	"example.com/hopscotch/internal/carrier"
)

// Redial makes up to three attempts a second apart, as a client does, each while the
// earlier ones are still awaited. It returns the first that succeeds.
func Redial(ctx context.Context, d carrier.Dialer, c carrier.Carrier, route carrier.Route, first []byte) (conn net.Conn, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	outcomes := make(chan outcome)
	for i := range carrier.Timestamps {
		go func(d carrier.Dialer) {
			d.Attempt = i + 1
			select {
			case <-time.After(time.Duration(i) * time.Second):
				conn, err := d.Dial(ctx, c, route, first)
				outcomes <- outcome{conn, err}
			case <-ctx.Done():
				outcomes <- outcome{nil, ctx.Err()}
			}
		}(d)
	}
	for range carrier.Timestamps {
		switch o := <-outcomes; {
		case conn == nil:
			if conn, err = o.conn, o.err; err == nil {
				cancel()
			}
		case o.err == nil:
			o.conn.Close()
		}
	}
	return conn, err
}
