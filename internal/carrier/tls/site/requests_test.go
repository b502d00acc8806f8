//lint:file-ignore SA1019 The site uses this server.

package site

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/testbed/tier"
)

// A prober makes frames at random, mostly requests, with every fault that one can have.
type prober struct {
	*rand.Rand
	frames, block bytes.Buffer
	encoder       *hpack.Encoder
	stream        uint32
}

func pick[T any](p *prober, from ...T) T { return from[p.IntN(len(from))] }

func (p *prober) fields() []byte {
	p.block.Reset()
	write := func(name, value string) {
		p.encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: p.IntN(9) == 0 && len(value) < 99})
	}
	long := strings.Repeat("a", 3000)
	if p.IntN(8) > 0 { // Otherwise it may be a trailer.
		write(":method", pick(p, "GET", "GET", "GET", "HEAD", "POST", "OPTIONS", "CONNECT", long))
		write(":scheme", "https")
		write(":path", pick(p, "/", "/", "/a?b", "/%41"+long, "/%zz", "*", "a", ""))
		write(":authority", pick(p, "a.test", "a.test", "a.test", long, "a@b", "a b"))
	}
	for range p.IntN(4) {
		name := pick(p, "cookie", "a", "a", "te", "host", "expect", "content-length", "trailer", "trailer", "if-match", "if-a", "connection", "upgrade",
			"keep-alive", "proxy-connection", "transfer-encoding", "priority", "authorization", "A", ":path", ":a")
		value := pick(p, "", "1", "a.test", "trailers", "100-continue", long, long, "a\n")
		for range pick(p, 1, 1, 1, 2, 3, 300, 400) {
			write(name, value)
		}
	}
	if p.IntN(30) == 0 {
		p.block.WriteByte(pick[byte](p, 0x80, 0xfe, 0x40, 0x3f))
	}
	return p.block.Bytes()
}

// next returns one frame, or those of one request.
func (p *prober) next() []byte {
	p.frames.Reset()
	out := http2.NewFramer(&p.frames, nil)
	out.AllowIllegalWrites = true
	switch p.IntN(24) {
	case 0:
		out.WriteRSTStream(p.stream, http2.ErrCodeCancel)
	case 1:
		out.WriteWindowUpdate(p.stream, pick[uint32](p, 0, 9, 999))
	case 2:
		out.WriteData(p.stream, p.IntN(2) == 0, []byte("a"))
	case 3:
		out.WriteRawFrame(http2.FrameType(p.IntN(12)), http2.Flags(p.Uint32()), p.stream, bytes.Repeat([]byte{0x82}, p.IntN(9)))
	default:
		p.stream += pick[uint32](p, 2, 2, 2, 2, 2, 0)
		block := p.fields()
		n := pick(p, len(block), len(block), p.IntN(len(block)+1))
		out.WriteHeaders(http2.HeadersFrameParam{
			StreamID: p.stream, BlockFragment: block[:n], EndHeaders: n == len(block), EndStream: p.IntN(2) == 0,
			PadLength: pick[uint8](p, 0, 7), Priority: http2.PriorityParam{StreamDep: pick(p, 0, 0, 0, 0, 1, p.stream)},
		})
		if n == len(block) {
			break
		}
		switch p.IntN(12) {
		case 0:
			out.WritePing(false, [8]byte{})
		case 1:
			p.frames.WriteString("\xff\x00\x00\x09\x04\x00\x00\x00\x01")
		default:
			out.WriteContinuation(p.stream, true, block[n:])
		}
	}
	return p.frames.Bytes()
}

// talk returns a function that sends bytes to a server, and describes its reply.
func talk(t *testing.T, wrap func(net.Conn) net.Conn) func([]byte) string {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close(); time.Sleep(time.Minute) }) // The server lingers after an error.
	base := &http.Server{Handler: New("a.test", carrier.Secret{}, 443).Handler, ErrorLog: log.New(io.Discard, "", 0)}
	server := new(http2.Server)
	http2.ConfigureServer(base, server) // It then shares no channels with another bubble.
	go server.ServeConn(wrap(far), &http2.ServeConnOpts{BaseConfig: base})
	var mu sync.Mutex
	var seen []string
	go func() {
		in := http2.NewFramer(nil, near)
		in.ReadMetaHeaders = hpack.NewDecoder(headerTable, nil)
		for frame, err := in.ReadFrame(); err == nil; frame, err = in.ReadFrame() {
			text := fmt.Sprint(frame.Header())
			switch f := frame.(type) {
			case *http2.MetaHeadersFrame:
				text += fmt.Sprint(f.Fields)
			case *http2.DataFrame:
				text += string(f.Data())
			case *http2.RSTStreamFrame:
				text += f.ErrCode.String()
			case *http2.GoAwayFrame:
				text += fmt.Sprint(f.ErrCode, f.LastStreamID)
			}
			mu.Lock()
			seen = append(seen, text)
			mu.Unlock()
		}
	}()
	return func(frames []byte) string {
		go near.Write(slices.Clone(frames))
		synctest.Wait()
		mu.Lock()
		defer mu.Unlock()
		defer func() { seen = nil }()
		slices.Sort(seen)
		return strings.Join(seen, "\n")
	}
}

func TestShortenedRequestsAreAnsweredAsTheOriginalsAre(t *testing.T) {
	for seed := range uint64(tier.Pick(300, 5000)) {
		synctest.Test(t, func(t *testing.T) {
			p := &prober{Rand: rand.New(rand.NewPCG(seed, 0)), stream: 1}
			p.encoder = hpack.NewEncoder(&p.block)
			theirs := talk(t, func(c net.Conn) net.Conn { return c })
			ours := talk(t, func(c net.Conn) net.Conn { return newSmallRequests(c, &openStreams{sizes: map[uint32]int{}}) })
			frames := bytes.NewBufferString(http2.ClientPreface)
			http2.NewFramer(frames, nil).WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: pick[uint32](p, 0, 999)})
			for step, next := 0, frames.Bytes(); step < 20; step, next = step+1, p.next() {
				got, want := ours(next), theirs(next)
				if got != want {
					t.Fatalf("seed %d, step %d: after %.200q the site sends\n%s\nand the library alone\n%s", seed, step, next, got, want)
				} else if strings.Contains(want, "GOAWAY") {
					return
				}
			}
		})
	}
}

type lastHeld struct{ bytes int }

func (h *lastHeld) HoldStreams(bytes int) { h.bytes = bytes }

func TestAStreamIsCountedUntilItsAnswerHasEnded(t *testing.T) {
	var held lastHeld
	var sent bytes.Buffer
	open, out := &openStreams{holder: &held, sizes: map[uint32]int{}}, http2.NewFramer(&sent, nil)
	for stream := range uint32(4) {
		open.begin(stream+1, 0, 0)
		out.WriteHeaders(http2.HeadersFrameParam{StreamID: stream + 1, BlockFragment: []byte{0x88}, EndHeaders: true, EndStream: stream == 0})
	}
	out.WriteData(2, true, make([]byte, 30))
	out.WriteRSTStream(3, http2.ErrCodeNo)
	for piece := range slices.Chunk(sent.Bytes(), 7) {
		open.noteSent(piece)
	}
	if held.bytes/streamCost != 1 {
		t.Errorf("one stream is open, and %d bytes are counted", held.bytes)
	}
}
