package proxy

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/http/httputil"
	"strings"
	"sync/atomic"

	"golang.org/x/net/http/httpguts"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/tunnel"
)

// errSwitched tells ReverseProxy that the answer has been dealt with.
var errSwitched = errors.New("the connection has switched protocols")

// forward passes on one request for an http:// URL, and its answer, unless ctx ends first.
func (p Proxy) forward(ctx context.Context, program *programConn, origins http.RoundTripper, w http.ResponseWriter, r *http.Request) {
	// Package http ends a request's context at a half-close, though the program may be waiting for its answer.
	wanted, abandon := context.WithCancel(context.WithoutCancel(r.Context()))
	defer abandon()
	defer context.AfterFunc(ctx, abandon)()
	var origin atomic.Pointer[siteConn]
	defer context.AfterFunc(r.Context(), func() {
		origin.Load().uploading() // What has moved so far does not count.
		for !program.broken.Load() && host.Sleep(wanted, tunnel.FateCheck) && (origin.Load().uploading() || !program.Fate().Gone()) {
		}
		abandon()
	})()
	// Until the body has been read, package http does not notice that the program has gone.
	body := &watchedBody{ReadCloser: r.Body, request: r, trailer: http.Header{}, watch: tunnel.NewWatch(program, abandon), wanted: wanted}
	if r.ContentLength != 0 {
		body.watch.Start()
	}
	context.AfterFunc(wanted, body.watch.Stop)
	gotConn := func(got httptrace.GotConnInfo) { origin.Store(got.Conn.(*siteConn)) }
	r = r.WithContext(httptrace.WithClientTrace(wanted, &httptrace.ClientTrace{GotConn: gotConn}))

	// Without full duplex, package http throws away part of the body when the answer begins.
	http.NewResponseController(w).EnableFullDuplex()
	r.Body = body
	if r.Header.Get("Expect") != "" {
		program.withholdContinue(w)
	}
	if !r.ProtoAtLeast(1, 1) {
		w = finalOnly{w}
	}
	prepareHeader := func() {
		if r.ContentLength != 0 && !body.ended.Load() { // The rest may never be read, and must not be taken for a request.
			w.Header().Set("Connection", "close")
		}
		w.Header()["Content-Type"] = nil // or package http would guess one
	}
	plain := httputil.ReverseProxy{
		Transport: origins, FlushInterval: -1, ErrorLog: noLog,
		Rewrite: func(r *httputil.ProxyRequest) {
			keepTarget(r, program.barePath)
			keepForwarded(r)
			if r.Out.Header.Get("Upgrade") == "h2c" { // Its settings were for this hop, and without them the request would be faulty.
				r.Out.Header.Del("Connection")
				r.Out.Header.Del("Upgrade")
			}
			maps.Copy(body.trailer, r.Out.Trailer)
			r.Out.Trailer = body.trailer
		},
		ModifyResponse: func(answer *http.Response) error {
			if answer.StatusCode == http.StatusSwitchingProtocols {
				program.midAnswer.Store(false)
				return p.switchProtocols(ctx, w, answer, origin.Load().Conn)
			}
			prepareHeader()
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if err != errSwitched {
				prepareHeader()
				p.answerError(w, err)
			}
		},
	}
	program.midAnswer.Store(true)
	plain.ServeHTTP(w, r) // It panics if the answer breaks off, and package http then closes the connection.
	program.midAnswer.Store(false)
}

// keepTarget asks for exactly what the program did. ReverseProxy drops the parts of a query that it cannot
// parse. And if a path has a byte that should have been escaped, package url decodes all of its escapes.
func keepTarget(r *httputil.ProxyRequest, barePath string) {
	in, out := r.In.URL, r.Out.URL
	out.RawQuery = in.RawQuery
	path := cmp.Or(barePath, in.RawPath)
	if path == "" || path == in.EscapedPath() {
		return
	}
	out.Opaque = path
	if strings.HasPrefix(path, "//") { // It would be taken for a host, so the whole URL is sent.
		out.Opaque = "//" + in.Host + path
	}
}

// keepForwarded puts back the headers that ReverseProxy drops, unless they were meant for this hop.
func keepForwarded(r *httputil.ProxyRequest) {
	for _, name := range []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto"} {
		if values, ok := r.In.Header[name]; ok && !httpguts.HeaderValuesContainsToken(r.In.Header["Connection"], name) {
			r.Out.Header[name] = values
		}
	}
}

// switchProtocols joins a program to a site that has agreed to an upgrade, such as
// to a WebSocket. ReverseProxy would do that too, but pass on a failure as a clean end.
func (p Proxy) switchProtocols(ctx context.Context, w http.ResponseWriter, answer *http.Response, site net.Conn) error {
	conn, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		tunnel.Abort(site)
		return err
	}
	fmt.Fprintf(buffers, "HTTP/1.1 %s\r\n", answer.Status)
	answer.Header.Write(buffers)
	buffers.WriteString("\r\n")
	buffers.Flush() // If this fails, so will the copying.
	p.join(ctx, bufferedConn{conn, buffers.Reader}, bufferedConn{site, bufio.NewReader(answer.Body)})
	return errSwitched
}

// A watchedBody is a request's body that notes when all of it has been read.
type watchedBody struct {
	io.ReadCloser
	ended   atomic.Bool
	request *http.Request   // as the server has it, which gains its trailer at the end of the body
	trailer http.Header     // the site's copy, which only the body's reader may touch
	watch   *tunnel.Watch   // runs between reads
	wanted  context.Context // ends with the request, which a read can outlast
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.watch.Stop()
	n, err := b.ReadCloser.Read(p)
	if err == nil {
		b.watch.Start()
	}
	if b.wanted.Err() != nil {
		b.watch.Stop()
	}
	if err == io.EOF {
		maps.Copy(b.trailer, b.request.Trailer)
		b.ended.Store(true)
	}
	return n, err
}
