package browser

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
	utls "github.com/refraction-networking/utls"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/crypto/cryptobyte"
)

// From RFC 8446 and RFC 8879.
const (
	recordHeader    = 5 // type u8, version u16, length u16
	recordHandshake = 22
	recordEncrypted = 23
	maxRecord       = 16<<10 + 2<<10

	messageServerHello           = 2
	messageCompressedCertificate = 25
)

// maxChain bounds a chain of certificates once it is decompressed. Real ones have a few kilobytes.
const maxChain = 64 << 10

var (
	errMalformed = errors.New("the server's handshake is malformed")
	errChain     = errors.New("the server's compressed certificates are too large, or damaged")
)

// A guard is under uTLS, and sees each of the server's handshake messages first.
//
// Chromium offers to take compressed certificates, so we must, or stand out. But uTLS unpacks them
// to whatever size the server names, before it knows who that is: 30 bytes become 270 MiB.
// It has no hook for that, so the guard takes the handshake's key from the key log, and decrypts
// a copy of each record. It only ever refuses: uTLS still does all the verifying.
type guard struct {
	net.Conn
	off bool // the handshake is over, or is of TLS 1.2, which compresses nothing

	record   []byte // what has been checked, and not yet read
	messages []byte // an unfinished message, which may span records and a change of key
	hadChain bool
	suite    uint16
	aead     cipher.AEAD
	iv       []byte
	opened   uint64 // how many records
}

// Read never passes the end of a record, so uTLS logs a key before the guard needs it.
func (g *guard) Read(p []byte) (int, error) {
	if len(g.record) == 0 {
		if g.off {
			return g.Conn.Read(p)
		}
		if err := g.next(); err != nil {
			return 0, err
		}
	}
	n := copy(p, g.record)
	g.record = g.record[n:]
	return n, nil
}

// next reads and checks a record.
func (g *guard) next() error {
	header := make([]byte, recordHeader)
	if _, err := io.ReadFull(g.Conn, header); err != nil {
		return err
	}
	length := int(binary.BigEndian.Uint16(header[3:]))
	if length > maxRecord {
		return errMalformed
	}
	record := append(header, make([]byte, length)...)
	kind, content := record[0], record[recordHeader:]
	if _, err := io.ReadFull(g.Conn, content); err != nil {
		return err
	}
	if kind == recordEncrypted {
		if kind, content = g.open(record); kind == 0 {
			return errMalformed
		}
	}
	if kind == recordHandshake {
		if err := g.check(content); err != nil {
			return err
		}
	}
	g.record = record
	return nil
}

// open returns an encrypted record's real type and content, or the type 0.
func (g *guard) open(record []byte) (kind byte, content []byte) {
	if g.aead == nil {
		return 0, nil
	}
	nonce := bytes.Clone(g.iv)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^g.opened)
	g.opened++
	padded, err := g.aead.Open(nil, nonce, record[recordHeader:], record[:recordHeader])
	content = bytes.TrimRight(padded, "\x00")
	if err != nil || len(content) == 0 {
		return 0, nil
	}
	return content[len(content)-1], content[:len(content)-1]
}

// check looks at each message that a record completes. uTLS refuses one that is too long, by its header.
func (g *guard) check(content []byte) error {
	g.messages = append(g.messages, content...)
	for {
		var kind uint8
		var body cryptobyte.String
		rest := cryptobyte.String(g.messages)
		if !rest.ReadUint8(&kind) || !rest.ReadUint24LengthPrefixed(&body) {
			return nil
		}
		g.messages = rest
		switch {
		case kind == messageServerHello && g.suite == 0: // A second one must name the same suite.
			var session cryptobyte.String
			if !body.Skip(2+32) || !body.ReadUint8LengthPrefixed(&session) || !body.ReadUint16(&g.suite) {
				return errMalformed
			}
		case kind == messageCompressedCertificate:
			if g.hadChain || !unpacksSmall(body) { // One record can hold hundreds, before uTLS has seen the first.
				return errChain
			}
			g.hadChain = true
		}
	}
}

// unpacking makes handshakes take turns, since brotli's decoder may take 16 MiB for one byte of output.
var unpacking sync.Mutex

// unpacksSmall reports whether a CompressedCertificate has the size that it states, and that is within maxChain.
func unpacksSmall(body cryptobyte.String) bool {
	var size uint32
	var packed cryptobyte.String
	if !body.Skip(2) || !body.ReadUint24(&size) || !body.ReadUint24LengthPrefixed(&packed) || size > maxChain {
		return false
	}
	unpacking.Lock()
	defer unpacking.Unlock()
	n, err := io.Copy(io.Discard, io.LimitReader(brotli.NewReader(bytes.NewReader(packed)), maxChain+1))
	return err == nil && n == int64(size)
}

// A keyLog gives a guard the lines of uTLS's key log: a label, the client's random and a secret.
type keyLog struct{ *guard }

func (l keyLog) Write(line []byte) (int, error) {
	switch fields := strings.Fields(string(line)); fields[0] {
	case "CLIENT_RANDOM":
		l.off = true
	case "SERVER_HANDSHAKE_TRAFFIC_SECRET":
		secret, err := hex.DecodeString(fields[2])
		if err != nil {
			return 0, err
		}
		return len(line), l.setKey(secret)
	}
	return len(line), nil
}

// setKey follows RFC 8446, section 7.3.
func (g *guard) setKey(secret []byte) error {
	hash, size, newAEAD := sha256.New, 32, newGCM
	switch g.suite {
	case utls.TLS_AES_128_GCM_SHA256:
		size = 16
	case utls.TLS_AES_256_GCM_SHA384:
		hash = sha512.New384
	case utls.TLS_CHACHA20_POLY1305_SHA256:
		newAEAD = chacha20poly1305.New
	default:
		return errMalformed
	}
	expand := func(label string, n int) ([]byte, error) {
		label = "tls13 " + label
		return hkdf.Expand(hash, secret, string([]byte{0, byte(n), byte(len(label))})+label+"\x00", n)
	}
	key, err := expand("key", size)
	if err != nil {
		return err
	}
	if g.iv, err = expand("iv", 12); err != nil {
		return err
	}
	g.aead, err = newAEAD(key)
	return err
}

func newGCM(key []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
