package frontdoor

import (
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/gatewayhttp"
	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
)

func TestAConnectionTurnedAwayGetsAHint(t *testing.T) {
	busy := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return nil, errBusy }}
	for name, refuse := range map[string]func(net.Conn){
		"at once":         refuseConnection,
		"after its hello": func(conn net.Conn) { tls.Server(conn, busy).Handshake(); conn.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			ln, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			var accepting sync.WaitGroup
			defer accepting.Wait()
			defer ln.Close()
			accepting.Go(func() {
				for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
					refuse(conn)
				}
			})
			for range 20 {
				c := gatewayhttp.New(record.Gateway{URL: "https://gateway.example/", Addr: ln.Addr().String(), Pin: record.Hash{1}}, new(host.Host).Dial)
				_, err := c.Post(t.Context(), nil, 10*time.Second)
				if busy, ok := errors.AsType[*gatewayhttp.BusyError](err); !ok || busy.RetryAfter <= 0 {
					t.Errorf("got %v, want a hint", err)
				}
				c.Close()
			}
		})
	}
}
