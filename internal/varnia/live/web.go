package live

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"example.com/hopscotch/internal/varnia/censor"
)

// serveWeb is the site that people ask for. It echoes the path.
func serveWeb(ctx context.Context, ln net.Listener) {
	server := &http.Server{ReadTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Date"] = nil
		w.Header()["Content-Type"] = nil
		io.WriteString(w, r.URL.Path)
	})}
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
