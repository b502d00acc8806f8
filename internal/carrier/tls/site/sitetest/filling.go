package sitetest

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Filling is a probe that has a relay count much memory against it: so many of one request, by HTTP/2.
type Filling struct {
	Pages   uint32
	Request []byte
	Stalled bool // it lets the server send no body
}

// Trailers has 708 bytes.
var Trailers = Filling{Pages: 25, Request: Request("trailer", "a")}

// Request returns one for a page, by HTTP/2, with more fields as names and values.
func Request(more ...string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for field := range slices.Chunk(append([]string{":method", "GET", ":scheme", "https", ":path", "/", ":authority", "a.test"}, more...), 2) {
		encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
	}
	return block.Bytes()
}

// Begin asks for a name, and then sends the requests and reads their answers. What it returns tells how the server has taken that.
func (f Filling) Begin(raw net.Conn, name string) (outcome func() Outline) {
	conn := tls.Client(raw, &tls.Config{ServerName: name, InsecureSkipVerify: true, NextProtos: []string{"h2"}})
	if err := conn.Handshake(); err != nil {
		refusal := Outline{Closed: true}
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "remote error" {
			refusal.Rest = op.Err.Error()
		}
		return func() Outline { return refusal }
	}
	requests := bytes.NewBufferString(http2.ClientPreface)
	out := http2.NewFramer(requests, nil)
	if f.Stalled {
		out.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	} else {
		out.WriteSettings()
	}
	for i := range f.Pages {
		out.WriteHeaders(http2.HeadersFrameParam{StreamID: 2*i + 1, BlockFragment: f.Request, EndStream: true, EndHeaders: true})
	}
	conn.Write(requests.Bytes()) // The reads tell if the server has gone.
	frames := http2.NewFramer(conn, conn)
	for range f.Pages {
		awaitFrame(frames, http2.FrameHeaders)
	}
	return func() Outline {
		if frames.WritePing(false, [8]byte{}); !awaitFrame(frames, http2.FramePing) {
			return Outline{Rest: "it shook hands, and hung up", Closed: true}
		}
		return Outline{Rest: "it answered all"}
	}
}

func awaitFrame(frames *http2.Framer, want http2.FrameType) bool {
	for {
		if frame, err := frames.ReadFrame(); err != nil || frame.Header().Type == want {
			return err == nil
		}
	}
}
