package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/hopscotch/client"
	emulated "example.com/hopscotch/internal/varnia/border"
)

// invite times newcomers from being given an invitation to the first byte of a page. Their
// line has Varnia's median round trip and no loss. The servers have no delay between them.
func invite() {
	const newcomers, rtt = 40, 150 * time.Millisecond
	d := startDemo()
	defer d.stop()
	web := httptest.NewServer(http.NotFoundHandler())
	defer web.Close()
	line := emulated.Link{Conditions: func() emulated.Conditions { return emulated.Conditions{RTT: rtt} }}
	direct := func(network, addr string) func(context.Context) (net.Conn, error) {
		return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, addr) }
	}
	var waits []time.Duration
	var link string
	for i := range newcomers {
		link = strings.TrimSpace(string(must(exec.Command(d.cmd.Path, "invite", "--dir", d.all("client")[0].Dir).Output())))
		began := time.Now()
		c := must(client.New(client.Config{
			Link: link, Store: client.Dir(filepath.Join(d.dir, fmt.Sprint("friend", i))), PuzzleCap: 1,
			Dial: func(ctx context.Context, addr string) (net.Conn, error) { return line.Dial(ctx, direct("tcp", addr)) },
			DialUDP: func(ctx context.Context, addr string) (net.Conn, error) {
				return line.DialUDP(ctx, direct("udp", addr))
			},
		}))
		conn := must(c.DialContext(context.Background(), "tcp", web.Listener.Addr().String()))
		must(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
		must(conn.Read(make([]byte, 1)))
		waits = append(waits, time.Since(began).Round(time.Millisecond))
		c.Close()
	}
	slices.Sort(waits)
	fmt.Printf("%d newcomers at %v: least %v, median %v, most %v; a link has %d characters\n",
		newcomers, rtt, waits[0], waits[newcomers/2], waits[newcomers-1], len(link))
}
