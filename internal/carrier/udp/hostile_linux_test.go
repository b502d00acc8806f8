package udp

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"regexp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/quicvarint"

	"example.com/hopscotch/internal/carrier"
)

// An attack is what a client that has the secret does on each of so many flows.
type attack struct {
	name  string
	flows int
	run   func(*hostile)
}

// Types of frame, from RFC 9000 and RFC 9221.
const (
	ping            = 0x01
	ack             = 0x02
	cryptoData      = 0x06
	streamData      = 0x0e // with an offset and a length
	newConnectionID = 0x18
	pathChallenge   = 0x1a
	unreliableData  = 0x31
)

var attacks = []attack{
	{"0-RTT packets", 500, func(h *hostile) {
		for range 32 {
			packet := slices.Concat([]byte{0xd0, 0, 0, 0, 1, 4}, random(4), []byte{0, 0})
			for range 31 {
				h.send(packet)
			}
		}
	}},
	{"undecryptable packets", 500, func(h *hostile) {
		h.beginHandshake()
		h.sendFrames(1, func(int) []byte { return frame(ping) })
		for range 300 {
			h.send(slices.Concat([]byte{0xe0, 0, 0, 0, 1, 8}, h.peerID, []byte{0, 30}, random(30)))
		}
	}},
	{"gaps in CRYPTO before the handshake", 300, func(h *hostile) {
		h.beginHandshake()
		h.sendFrames(8000, func(i int) []byte { return frame(cryptoData, 1+2*i, 1, 0) })
	}},
	{"the same, as fast as they can be sent", 2000, func(h *hostile) {
		h.hurried = true
		h.beginHandshake()
		h.sendFrames(8000, func(i int) []byte { return frame(cryptoData, 1+2*i, 1, 0) })
	}},
	{"gaps in CRYPTO after it", 300, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(8000, func(i int) []byte { return frame(cryptoData, 1+2*i, 1, 0) })
	}},
	{"gaps in the stream", 150, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(19000, func(i int) []byte { return frame(streamData, 1, 1+2*i, 1, 0) })
	}},
	{"single bytes behind a gap", 10, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(500_000, func(i int) []byte { return frame(streamData, 1, 1+i, 1, 0) })
	}},
	{"small frames behind a gap", 80, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(4000, func(i int) []byte { return append(frame(streamData, 1, 1+128*i, 128), make([]byte, 128)...) })
	}},
	{"ranges of acknowledgements", 100, func(h *hostile) {
		h.finishHandshake()
		for range 3000 {
			h.number++ // each gap is one more range to report, and no report is acknowledged
			h.sendFrames(1, func(int) []byte { return frame(ping, ack, 0, 0, 0, 0) })
		}
	}},
	{"connection IDs", 150, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(16000, func(i int) []byte { return append(frame(newConnectionID, 9+i, 9+i, 4), random(4+16)...) })
	}},
	{"path challenges", 200, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(16000, func(int) []byte { return append(frame(pathChallenge), random(8)...) })
	}},
	{"DATAGRAM frames", 200, func(h *hostile) {
		h.finishHandshake()
		h.sendFrames(16000, func(int) []byte { return frame(unreliableData, 1, 0) })
	}},
	{"downloads that are no longer acknowledged", 24, (*hostile).abandonDownload},
	{"idle flows", 3500, (*hostile).finishHandshake},
}

// frame encodes numbers as QUIC does. One below 64 is also just a byte.
func frame(fields ...int) (b []byte) {
	for _, n := range fields {
		b = quicvarint.Append(b, uint64(n))
	}
	return b
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// A hostile is one flow of an attack. It writes QUIC's packets itself.
type hostile struct {
	route   carrier.Route
	first   string
	socket  net.Conn
	flow    *flow
	sent    int // datagrams
	hurried bool
	bytes   *atomic.Int64

	initial bool   // its packets are of that type, and otherwise 1-RTT
	peerID  []byte // the listener's connection ID
	number  uint32
	aead    cipher.AEAD // nil if the handshake failed
	iv      []byte
	mask    cipher.Block
}

// launch runs an attack from one address, and returns the bytes that it sent.
func (a attack) launch(from net.IP, route carrier.Route, first string) int64 {
	var total atomic.Int64
	flows := make(chan struct{}, 8)
	for range a.flows {
		flows <- struct{}{}
		go func() {
			defer func() { <-flows }()
			h := &hostile{route: route, first: first, bytes: &total}
			h.socket = must(net.DialUDP("udp", &net.UDPAddr{IP: from}, net.UDPAddrFromAddrPort(route.Addr)))
			defer h.socket.Close()
			h.flow = newFlow(carrier.NewFlightID(), route.Secret, carrier.Shape{}, carrier.Dialing)
			h.flow.open = &opening{time.Now(), carrier.Shape{}}
			a.run(h)
		}()
	}
	for range cap(flows) {
		flows <- struct{}{}
	}
	return total.Load()
}

// send has no padding, and pauses so that the listener's socket loses little.
func (h *hostile) send(packet []byte) {
	f := h.flow
	f.number++
	d := datagram{flow: f.id, number: f.number, last: true, open: f.open, data: packet}
	size := overhead + len(packet)
	if d.open != nil {
		size += openingSize
	}
	h.write(d.seal(f.box, size))
	if h.sent++; !h.hurried && h.sent%(1+4000/(100+len(packet))) == 0 {
		time.Sleep(3 * time.Millisecond)
	}
}

func (h *hostile) write(datagram []byte) {
	h.bytes.Add(int64(len(datagram)))
	h.socket.Write(datagram)
}

// beginHandshake takes the keys of RFC 9001, section 5.2.
func (h *hostile) beginHandshake() {
	h.initial, h.peerID = true, random(8)
	salt := must(hex.DecodeString("38762cf7f55934b34d179ae6a4c80cadccbb7f0a"))
	h.setKeys(expand(must(hkdf.Extract(sha256.New, h.peerID, salt)), "client in", 32))
}

// finishHandshake lets the library connect, and then takes its keys and silences it.
func (h *hostile) finishHandshake() {
	f, opened := h.flow, make(chan []byte, 1)
	f.local, f.remote = h.socket.LocalAddr(), h.socket.RemoteAddr()
	f.send = h.write
	go readAnswers(h.socket, f, carrier.Flight{Route: h.route}, &hearsay{flow: f})
	transport := &quic.Transport{Conn: &tapped{f, opened}}
	defer transport.Close()
	defer f.Close()

	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var log bytes.Buffer
	names := []string{protocol, h.first}
	qc, err := transport.Dial(ctx, f.remote, &tls.Config{NextProtos: names, InsecureSkipVerify: true, KeyLogWriter: &log}, nil)
	if err != nil {
		return
	}
	if qc.ConnectionState().TLS.CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		panic(errors.New("this test needs a processor with AES"))
	}
	if stream, err := qc.AcceptStream(ctx); err == nil {
		io.ReadFull(stream, make([]byte, len(greeting)))
	}
	select {
	case h.peerID = <-opened:
	case <-ctx.Done():
		return
	}
	h.number = 1000
	secret := regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \S+ (\S+)`).FindSubmatch(log.Bytes())[1]
	h.setKeys(must(hex.DecodeString(string(secret))))
}

// abandonDownload grows the listener's window on a slow path, and then falls silent.
func (h *hostile) abandonDownload() {
	path := &slow{Conn: h.socket, until: time.Now().Add(6 * time.Second)}
	sockets := carrier.Sockets{DialUDP: func(context.Context, string) (net.Conn, error) { return path, nil }}
	ctx, cancel := context.WithDeadline(context.Background(), path.until)
	defer cancel()
	c, err := Carrier{}.Dial(ctx, sockets, carrier.Flight{Route: h.route, Timestamp: time.Now(), First: []byte(download)})
	if err == nil {
		c.SetReadDeadline(path.until.Add(time.Second))
		io.Copy(io.Discard, c)
	}
}

// download, as the first byte, asks a victim for bytes without end.
const download = "d"

// A slow socket sends half a second late, and after a time not at all.
type slow struct {
	net.Conn
	until time.Time
}

func (s *slow) Write(p []byte) (int, error) {
	if time.Now().Before(s.until) {
		time.AfterFunc(time.Second/2, func() { s.Conn.Write(p) })
	}
	return len(p), nil
}

// A tapped flow reports the connection ID in a packet with a short header.
type tapped struct {
	*flow
	peerID chan []byte
}

func (t *tapped) WriteTo(packet []byte, to net.Addr) (int, error) {
	if packet[0]&0x80 == 0 && len(t.peerID) == 0 {
		t.peerID <- slices.Clone(packet[1:5])
	}
	return t.flow.WriteTo(packet, to)
}

func expand(secret []byte, label string, n int) []byte {
	label = "tls13 " + label
	info := slices.Concat([]byte{0, byte(n), byte(len(label))}, []byte(label), []byte{0})
	return must(hkdf.Expand(sha256.New, secret, string(info), n))
}

func (h *hostile) setKeys(secret []byte) {
	h.aead = must(cipher.NewGCM(must(aes.NewCipher(expand(secret, "quic key", 16)))))
	h.iv, h.mask = expand(secret, "quic iv", 12), must(aes.NewCipher(expand(secret, "quic hp", 16)))
}

// sendFrames sends n frames, in as few packets as will hold them.
func (h *hostile) sendFrames(n int, nth func(int) []byte) {
	const room = 1100
	var payload []byte
	for i := 0; i < n && h.aead != nil; i++ {
		next := nth(i)
		if len(payload)+len(next) > room {
			h.sendPacket(payload)
			payload = nil
		}
		if payload = append(payload, next...); i == n-1 {
			h.sendPacket(payload)
		}
	}
}

func (h *hostile) sendPacket(payload []byte) {
	header, maskedBits := append([]byte{0x43}, h.peerID...), byte(0x1f)
	if h.initial {
		payload = append(payload, make([]byte, 1162-len(payload))...) // to make 1,200 in all
		header, maskedBits = slices.Concat([]byte{0xc3, 0, 0, 0, 1, 8}, h.peerID, frame(0, 0, 4+len(payload)+16)), 0x0f
	}
	h.number++
	at := len(header)
	header = binary.BigEndian.AppendUint32(header, h.number)
	nonce := slices.Clone(h.iv)
	binary.BigEndian.PutUint32(nonce[8:], binary.BigEndian.Uint32(nonce[8:])^h.number)
	packet := h.aead.Seal(slices.Clone(header), nonce, payload, header)
	var mask [16]byte
	h.mask.Encrypt(mask[:], packet[at+4:])
	packet[0] ^= mask[0] & maskedBits
	for i := range 4 {
		packet[at+i] ^= mask[1+i]
	}
	h.send(packet)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
