package main

// Sections 1 to 3 of docs/carriers.md: the dialer's side of the carriers tcp and web.

import (
	"bufio"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"math/big"
	"net"
	"net/http"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	boxExtra   = 24 + 16
	maxPrefix  = 96
	minMessage = 138
)

func carrierKey(key []byte, purpose string) []byte {
	return must(hkdf.Expand(sha256.New, key, "hopscotch carrier "+purpose, 32))
}

func sealBox(secret []byte, purpose string, plain, before []byte) []byte {
	nonce := random(24)
	return cat(nonce, must(chacha20poly1305.NewX(carrierKey(secret, "box for "+purpose))).Seal(nil, nonce, plain, before))
}

func openBox(secret []byte, purpose string, box, before []byte) ([]byte, error) {
	return must(chacha20poly1305.NewX(carrierKey(secret, "box for "+purpose))).Open(nil, box[:24], box[24:], before)
}

// montgomery maps an Ed25519 key to X25519: u = (1 + y) / (1 − y).
func montgomery(key []byte) []byte {
	one := big.NewInt(1)
	p := new(big.Int).Sub(new(big.Int).Lsh(one, 255), big.NewInt(19))
	y := new(big.Int).SetBytes(reversed(key))
	y.SetBit(y, 255, 0)
	below := new(big.Int).Sub(one, y)
	below.Exp(below.Mod(below, p), new(big.Int).Sub(p, big.NewInt(2)), p)
	u := y.Mul(y.Add(y, one), below)
	return reversed(u.Mod(u, p).FillBytes(make([]byte, 32)))
}

func readN(r io.Reader, n int) ([]byte, error) {
	b := make([]byte, n)
	_, err := io.ReadFull(r, b)
	return b, err
}

// A stream shakes hands at its first Write, whose bytes go in the first flight.
type stream struct {
	net.Conn
	to        *contact
	timestamp int64 // Unix nanoseconds
	in        *bufio.Reader
	out, down *noise.CipherState // for what it sends, and what it receives
	unread    []byte
}

func (s *stream) Write(p []byte) (int, error) {
	if s.out == nil {
		return len(p), s.shake(p)
	}
	head := must(s.out.Encrypt(nil, nil, cat(u16(len(p)), u16(0))))
	_, err := s.Conn.Write(cat(head, must(s.out.Encrypt(nil, nil, p))))
	return len(p), err
}

func (s *stream) shake(first []byte) error {
	secret := s.to.secret
	state := must(noise.NewHandshakeState(noise.Config{
		CipherSuite: noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:     noise.HandshakeNK, Initiator: true, Prologue: []byte("hopscotch carrier stream 1"),
		PresharedKey: carrierKey(secret, "noise"), PeerStatic: montgomery(s.to.public),
	}))
	payload := cat(random(8), u64(s.timestamp), shapeOf(secret), u16(len(first)), first)
	message, _, _, err := state.WriteMessage(nil, payload)
	if err != nil {
		return err
	}
	const ours = "a handshake from the dialer"
	head := sealBox(secret, ours, u16(len(message)+boxExtra), nil)
	s.in = bufio.NewReader(s.Conn)
	if err := s.send(cat(head, sealBox(secret, ours, message, head))); err != nil {
		return err
	}
	if message, err = s.answer(); err == nil {
		_, s.out, s.down, err = state.ReadMessage(nil, message)
	}
	return err
}

// send sends the dialer's message: bare, or in a request for a WebSocket.
func (s *stream) send(message []byte) error {
	if s.to.carrier == tcpCarrier {
		_, err := s.Conn.Write(message)
		return err
	}
	encode := base64.RawURLEncoding.EncodeToString
	request := must(http.NewRequest("GET", "https://"+s.to.name+"/"+encode(carrierKey(s.to.secret, "web path")[:18]), nil))
	request.Header = http.Header{
		"Connection": {"Upgrade"}, "Upgrade": {"websocket"}, "Authorization": {"Bearer " + encode(message)},
		"Sec-Websocket-Version": {"13"}, "Sec-Websocket-Key": {base64.StdEncoding.EncodeToString(random(16))},
	}
	if err := request.Write(s.Conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(s.in, request)
	if err == nil && response.StatusCode != http.StatusSwitchingProtocols {
		return errors.New("the site answered " + response.Status)
	}
	return err
}

// answer returns the listener's Noise message.
func (s *stream) answer() ([]byte, error) {
	const theirs = "a handshake from the listener"
	start, err := s.in.Peek(minMessage)
	if err != nil {
		return nil, err
	}
	for prefix := range maxPrefix + 1 {
		head := prefix + boxExtra + 2
		length, err := openBox(s.to.secret, theirs, start[prefix:head], start[:prefix])
		if err != nil {
			continue
		}
		all, err := readN(s.in, head+max(int(be.Uint16(length)), boxExtra))
		if err != nil {
			return nil, err
		}
		return openBox(s.to.secret, theirs, all[head:], all[:head])
	}
	return nil, errors.New("the answer is not under the secret")
}

func (s *stream) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		head, err := s.open(4)
		if err != nil {
			return 0, err
		}
		length := int(be.Uint16(head))
		body, err := s.open(length + int(be.Uint16(head[2:])))
		if err != nil {
			return 0, err
		}
		s.unread = body[:length]
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *stream) open(n int) ([]byte, error) {
	sealed, err := readN(s.in, n+16)
	if err != nil {
		return nil, err
	}
	return s.down.Decrypt(nil, nil, sealed)
}
