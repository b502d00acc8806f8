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
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/wire"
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
func TestBugAGatewayKeepsAPaddedHello(t *testing.T) {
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
func TestBugAGatewayKeepsAHandshakeMessageThatFollowsARequest(t *testing.T) {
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
