package gateway_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/proto/wire"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/varnia/standin"
)

func startLoneGateway(t *testing.T) (addr string) {
	o := standin.NewOverlay(t, 1, time.Hour, 10*time.Minute)
	o.StartCouncil(o.Answer)
	o.StartGateway(o.GatewayConfig())
	awaitShard(t, o, 0)
	return o.GatewayConfig().Listen
}

// TLS would keep its buffer for as long as the connection lasts.
func TestAGatewayFreesAPaddedHello(t *testing.T) {
	addr := startLoneGateway(t)
	for padding, want := range map[int]bool{30: true, 248: false} {
		names := append(slices.Repeat([]string{strings.Repeat("x", 255)}, padding), "h2")
		conn, err := tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, NextProtos: names})
		if err == nil {
			conn.Close()
		}
		if (err == nil) != want {
			t.Errorf("a hello with %d bytes of padding got %v", 256*padding, err)
		}
	}
}

// A request is followed at once by most of a handshake message. TLS would keep that while it waits for the
// rest, and it may be forgiven as a part of the request.
func TestAGatewayFreesAHandshakeMessageThatFollowsARequest(t *testing.T) {
	var keys bytes.Buffer
	conn, err := tls.Dial("tcp", startLoneGateway(t), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}, KeyLogWriter: &keys})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor prefers another cipher")
	}
	secret, _ := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(keys.String())[1])
	key, _ := hkdf.Expand(sha256.New, secret, "\x00\x10\x09tls13 key\x00", 16)
	iv, _ := hkdf.Expand(sha256.New, secret, "\x00\x0c\x08tls13 iv\x00", 12)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	var records []byte
	var sealed byte
	seal := func(kind byte, content []byte) {
		for part := range slices.Chunk(content, 16<<10) {
			header, nonce := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(part)+1+aead.Overhead())), slices.Clone(iv)
			nonce[11] ^= sealed
			records, sealed = aead.Seal(append(records, header...), nonce, append(part, kind), header), sealed+1
		}
	}

	var head bytes.Buffer
	for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "g"}, {":path", "/"}} {
		hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	request := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(request, nil)
	framer.WriteSettings()
	framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: head.Bytes(), EndHeaders: true})
	framer.WriteData(1, true, wire.Marshal(message.Encode(&message.AskShard{})))
	const applicationData, handshake, certificate = 23, 22, 11
	seal(applicationData, request.Bytes())
	seal(handshake, append([]byte{certificate, 4, 0, 0}, make([]byte, 250_000)...))
	conn.SetDeadline(time.Now().Add(time.Minute)) // before it would be closed as idle
	conn.NetConn().Write(records)
	if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the gateway keeps the connection")
	}
}

var unreadFor = flag.Duration("unread-for", 30*time.Second, "how long the stranger goes on; the gateway keeps each reply for two minutes")

func liveHeap() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// Replies that wait for their clients are limited by number, not by size, and each has a copy of its own.
// A stranger asks for the directory of 10,000 nodes ten times a second, with an HTTP/2 window of zero.
func TestUnreadDirectoriesAreBounded(t *testing.T) {
	tier.Slow(t)
	knownbug.MeasuresMemory(t)
	for name, window := range map[string]uint32{"control, it reads": 1 << 24, "it does not read": 0} {
		t.Run(name, func(t *testing.T) {
			o := standin.NewOverlay(t, 1, time.Hour, 10*time.Minute)
			for i := range 10_000 {
				o.Nodes = append(o.Nodes, record.Peer{Key: record.Key(standin.Seed("listed", i)), Addr: fmt.Sprintf("%d.%d.100.100:7000", 11+i/250, i%250)})
			}
			o.StartCouncil(o.Answer)
			o.StartGateway(o.GatewayConfig())
			o.Eventually("every directory", func() bool {
				reply, err := o.Front.Ask(t.Context(), &message.AskShard{Epoch: o.Network.Params().Ahead})
				return err == nil && reply.Status == message.OK
			})
			before, sent := liveHeap(), 0

			var head bytes.Buffer
			for _, field := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":authority", "g"}, {":path", "/"}} {
				hpack.NewEncoder(&head).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
			}
			body := wire.Marshal(message.Encode(&control.AskDirectory{}))
			var framer *http2.Framer
			lasts := *unreadFor
			if window > 0 {
				lasts = min(lasts, 10*time.Second)
			}
			for n, began := uint32(0), time.Now(); time.Since(began) < lasts; n++ {
				if n%100 == 0 {
					conn, err := tls.Dial("tcp", o.GatewayConfig().Listen, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}})
					if err != nil {
						t.Fatal(err)
					}
					defer conn.Close()
					go io.Copy(io.Discard, conn)
					io.WriteString(conn, http2.ClientPreface)
					framer = http2.NewFramer(conn, nil)
					framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
					framer.WriteWindowUpdate(0, 1<<30)
				}
				stream := 1 + 2*(n%100)
				framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: head.Bytes(), EndHeaders: true})
				framer.WriteData(stream, true, body)
				if sent += 18 + head.Len() + len(body); n >= 100 { // after the limiter's burst
					time.Sleep(100 * time.Millisecond)
				}
			}
			grew := (liveHeap() - before) >> 20
			t.Logf("after %v and %d KB of requests, the live heap has grown by %d MiB", lasts, sent/1000, grew)
			if grew > 128 {
				t.Errorf("one stranger holds %d MiB of a gateway that is meant to have 1 GiB", grew)
			}
		})
	}
}
