package proxy

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"testing"
	"time"

	"example.com/hopscotch/internal/tunnel"
)

// toSite returns a DialFunc that leads everywhere to handle.
func toSite(t *testing.T, handle func(net.Conn)) DialFunc {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	go func() {
		for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
			go func() {
				defer conn.Close()
				handle(conn)
			}()
		}
	}()
	return func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", ln.Addr().String()) }
}

// When a handler begins its answer, package http reads and throws away up to 256 KiB of the request's
// body, unless the handler has asked for full duplex. The proxy is still passing that body on.
func TestAnUploadIsWholeThoughTheSiteAnswersEarly(t *testing.T) {
	for name, early := range map[string]bool{"control: the site answers afterwards": false, "the site sends its header first": true} {
		t.Run(name, func(t *testing.T) {
			type upload struct {
				body []byte
				err  error
			}
			received := make(chan upload, 1)
			addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
				request, err := http.ReadRequest(bufio.NewReader(conn))
				if err != nil {
					return
				}
				const header = "HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n"
				if early {
					io.WriteString(conn, header)
				}
				body, err := io.ReadAll(request.Body)
				if received <- (upload{body, err}); !early {
					io.WriteString(conn, header)
				}
				io.WriteString(conn, "stored")
			})})

			sent := make([]byte, 2<<20)
			rand.Read(sent)
			conn := dialProxy(t, addr, "PUT http://site.invalid/file HTTP/1.1\r\nHost: site.invalid\r\nTransfer-Encoding: chunked\r\n\r\n")
			conn.SetDeadline(time.Now().Add(20 * time.Second))
			chunks := httputil.NewChunkedWriter(conn)
			for rest := sent; len(rest) > 0; rest = rest[16<<10:] {
				chunks.Write(rest[:16<<10])
				time.Sleep(2 * time.Millisecond)
			}
			io.WriteString(conn, "0\r\n\r\n")
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			if err != nil {
				t.Fatal(err)
			}
			answer, err := io.ReadAll(response.Body)
			if got := <-received; !bytes.Equal(got.body, sent) {
				t.Errorf("the site read %d bytes of %d (error: %v), and the program read %q %q (error: %v)", len(got.body), len(sent), got.err, response.Status, answer, err)
			}
		})
	}
}

// An answer to HTTP/1.0 ends with its connection, which the proxy closes as usual after a failure.
func TestABrokenAnswerToHTTP10LooksBroken(t *testing.T) {
	for _, version := range []string{"1.1", "1.0"} { // The first is the control.
		addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
			http.ReadRequest(bufio.NewReader(conn))
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nfirst\r\n")
			time.Sleep(100 * time.Millisecond)
			tunnel.Abort(conn)
		})})
		conn := dialProxy(t, addr, fmt.Sprintf("GET http://site.invalid/ HTTP/%s\r\nHost: site.invalid\r\n\r\n", version))
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		if body, err := io.ReadAll(response.Body); err == nil {
			t.Errorf("HTTP/%s: the site broke off, and the program read %q and a clean end", version, body)
		}
	}
}

// Package http takes a half-close for a program that has gone, and ends the request's context.
func TestAPlainRequestSurvivesAHalfClose(t *testing.T) {
	addr := serve(t, Proxy{Dial: toWeb(t, func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(100 * time.Millisecond)
		io.WriteString(w, "a page")
	})})
	conn := dialProxy(t, addr, "GET http://site.invalid/ HTTP/1.0\r\n\r\n")
	conn.CloseWrite()
	if got, _ := io.ReadAll(conn); !bytes.HasSuffix(got, []byte("a page")) {
		t.Errorf("got %q", got)
	}
}

// As TestAResetThatMeetsAWriteIsNoCleanEnd in package tunnel, but for an upload.
func TestAnAbortedUploadLooksBroken(t *testing.T) {
	for name, says := range map[string]string{"control: the site is silent": "", "the site sends one byte": "x"} {
		t.Run(name, func(t *testing.T) {
			aborted, ended := make(chan struct{}), make(chan error)
			addr := serve(t, Proxy{Dial: toSite(t, func(conn net.Conn) {
				<-aborted
				io.WriteString(conn, says)
				time.Sleep(100 * time.Millisecond)
				_, err := io.Copy(io.Discard, conn)
				ended <- err
			})})
			conn := dialProxy(t, addr, "\x05\x01\x00\x05\x01\x00\x03\x01a\x00\x50")
			io.ReadFull(conn, make([]byte, 12))
			for err := error(nil); err == nil; _, err = conn.Write(make([]byte, 64<<10)) {
				conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			}
			tunnel.Abort(conn)
			time.Sleep(100 * time.Millisecond)
			if close(aborted); <-ended == nil {
				t.Error("the program reset its connection, and the site saw a clean end")
			}
		})
	}
}
