package frontdoor

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/tier"
)

// HAProxy has its own HTTP/2, which it asks for. Nginx and Varnish speak only HTTP/1 to an origin.
func TestHAProxyPassesRequestsOn(t *testing.T) {
	tier.Slow(t)
	t.Run("by HTTP/2", func(t *testing.T) { behindHAProxy(t, Pin(record.Seed{})) })
	t.Run("by HTTP/1, with no pin", func(t *testing.T) { behindHAProxy(t, record.Hash{}) })
}

func behindHAProxy(t *testing.T, pin record.Hash) {
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		t.Skip("haproxy is not installed")
	}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	o := &origin{t: t}
	o.listed.Store(&record.Gateway{Pin: pin})
	tasks.Go(func() { Serve(t.Context(), ln, o.config()) })

	dir, _ := os.MkdirTemp("", "door") // A socket's path must be short.
	defer os.RemoveAll(dir)
	socket, config := filepath.Join(dir, "in"), filepath.Join(dir, "config")
	os.WriteFile(config, fmt.Appendf(nil, `listen front
	mode http
	bind %s
	timeout connect 2m
	timeout client 2m
	timeout server 2m
	http-reuse always
	server door %s ssl verify none alpn h2
`, socket, ln.Addr()), 0o600)
	cmd := exec.CommandContext(t.Context(), haproxy, "-db", "-f", config)
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	tasks.Go(func() { cmd.Wait() })
	client := &http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		for began := time.Now(); ; {
			conn, err := net.Dial("unix", socket)
			if err == nil || time.Since(began) > time.Minute || !host.Sleep(ctx, 50*time.Millisecond) {
				return conn, err
			}
		}
	}}}
	defer client.CloseIdleConnections()

	var all sync.WaitGroup
	for i := range 8 { // More of the large replies would not fit in maxTransfers.
		all.Go(func() {
			for _, body := range [][]byte{{1, byte(i)}, bytes.Repeat([]byte{1, byte(i)}, maxBody/2), []byte("large"), {2, byte(i)}} {
				want := body
				if string(body) == "large" {
					want = largeReply
				}
				resp, err := client.Post("http://door/", "application/octet-stream", bytes.NewReader(body))
				if err != nil {
					t.Error(err)
					return
				}
				reply, err := io.ReadAll(resp.Body)
				resp.Body.Close()
				if !bytes.Equal(reply, want) {
					t.Errorf("%d bytes got %s, and %d bytes: %v", len(body), resp.Status, len(reply), err)
				}
			}
		})
	}
	all.Wait()
}
