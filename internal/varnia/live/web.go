package live

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/hopscotch/internal/varnia/censor"
)

// On a frozen line people ask for a page that no one connection can carry.
const (
	largeQuery = "large"
	largeSize  = 200_000
)

func largePage(path string) string { return strings.Repeat(path, largeSize/len(path)+1)[:largeSize] }

// serveWeb is the site that people ask for. It echoes the path.
func serveWeb(ctx context.Context, ln net.Listener) {
	server := &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, downloadPath) {
			serveEndless(w, r)
			return
		}
		w.Header()["Date"] = nil
		w.Header()["Content-Type"] = nil
		page := r.URL.Path
		if r.URL.RawQuery == largeQuery {
			page = largePage(page)
			w.Header().Set("Content-Length", strconv.Itoa(len(page)))
		}
		io.WriteString(w, page)
	})}
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	context.AfterFunc(ctx, func() { server.Close() })
	_ = server.Serve(ln) // It ends only when closed.
}

// fetch asks the web server for a page. It returns when the first byte came, and
// whether any byte that came was not what the server sent.
func fetch(conn net.Conn, client int) (first time.Time, altered bool, err error) {
	path := fmt.Sprintf("/%s/%d", censor.Canary, client)
	want := fmt.Sprintf("HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(path), path)
	if _, err := fmt.Fprintf(conn, "GET %s HTTP/1.0\r\n\r\n", path); err != nil {
		return time.Time{}, false, err
	}
	page := make([]byte, len(want))
	n, err := io.ReadAtLeast(conn, page, 1)
	if err != nil {
		return time.Time{}, false, err
	}
	first = time.Now()
	more, _ := io.ReadFull(conn, page[n:]) // The ask ended at the first byte.
	return first, string(page[:n+more]) != want[:n+more], nil
}

// fetchLarge is like fetch, for the large page, and returns when its last byte came.
func fetchLarge(conn net.Conn, client int) (last time.Time, altered bool, err error) {
	path := fmt.Sprintf("/%s/%d", censor.Canary, client)
	want := fmt.Sprintf("HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s", largeSize, largePage(path))
	if _, err := fmt.Fprintf(conn, "GET %s?%s HTTP/1.0\r\n\r\n", path, largeQuery); err != nil {
		return time.Time{}, false, err
	}
	page := make([]byte, len(want))
	n, err := io.ReadFull(conn, page)
	return time.Now(), string(page[:n]) != want[:n], err
}
