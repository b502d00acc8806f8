package browser

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/andybalholm/brotli"
	utls "github.com/refraction-networking/utls"
)

func certificate() tls.Certificate {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	der, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}
}

// connect runs serve at the far end of a new connection.
func connect(t *testing.T, serve func(net.Conn)) net.Conn {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			serve(conn)
		}
	}()
	conn, err := net.Dial("tcp", ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestOrdinaryServersPassTheGuard(t *testing.T) {
	for _, suite := range []uint16{
		tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256, tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
	} {
		for _, curve := range []tls.CurveID{tls.X25519, tls.CurveP256} { // The second makes the server ask for another hello.
			cfg := &tls.Config{Certificates: []tls.Certificate{certificate()}, CurvePreferences: []tls.CurveID{curve}}
			if suite>>8 != 0x13 {
				cfg.MaxVersion = tls.VersionTLS12
			}
			raw := connect(t, func(conn net.Conn) { tls.Server(conn, cfg).Write([]byte("hi")) })
			spec, _ := hello(Fetch)
			spec.CipherSuites = []uint16{suite}
			conn, err := handshake(t.Context(), raw, &utls.Config{InsecureSkipVerify: true}, spec, nil)
			if err == nil {
				_, err = io.ReadFull(conn, make([]byte, 2))
			}
			if err != nil {
				t.Errorf("%s, %v: %v", tls.CipherSuiteName(suite), curve, err)
			}
		}
	}
}

func u24(n int) []byte { return []byte{byte(n >> 16), byte(n >> 8), byte(n)} }

// compressed returns a CompressedCertificate for a chain. It understates the size by lie.
func compressed(chain []byte, lie int) []byte {
	body := slices.Concat([]byte{0}, u24(len(chain)), chain)
	var packed bytes.Buffer
	packer := brotli.NewWriterLevel(&packed, 5)
	packer.Write(body)
	packer.Close()
	inner := slices.Concat([]byte{0, 2}, u24(len(body)-lie), u24(packed.Len()), packed.Bytes())
	return slices.Concat([]byte{messageCompressedCertificate}, u24(len(inner)), inner)
}

// A forger is under a TLS server, and puts its own messages after the ServerHello.
type forger struct {
	net.Conn
	keyLog   bytes.Buffer
	messages []byte
	clear    int // how many of their bytes share the ServerHello's record
	size     int // of the other records
}

func (f *forger) Write(flight []byte) (int, error) {
	record := func(kind byte, length int) []byte {
		return binary.BigEndian.AppendUint16([]byte{kind, 3, 3}, uint16(length))
	}
	hello := flight[recordHeader : recordHeader+binary.BigEndian.Uint16(flight[3:])]
	keys := new(guard)
	keys.check(hello)
	for line := range bytes.Lines(f.keyLog.Bytes()) {
		keyLog{keys}.Write(line)
	}
	out := slices.Concat(record(recordHandshake, len(hello)+f.clear), hello, f.messages[:f.clear])
	for i, part := range slices.Collect(slices.Chunk(f.messages[f.clear:], f.size)) {
		padded := slices.Concat(part, []byte{recordHandshake, 0, 0})
		header, nonce := record(recordEncrypted, len(padded)+16), slices.Clone(keys.iv)
		nonce[10], nonce[11] = nonce[10]^byte(i>>8), nonce[11]^byte(i)
		out = slices.Concat(out, header, keys.aead.Seal(nil, nonce, padded, header))
	}
	f.Conn.Write(out)
	io.Copy(io.Discard, f.Conn)
	return 0, io.ErrClosedPipe
}

func TestOnlySmallChainsAreUnpacked(t *testing.T) {
	own := certificate()
	chain := slices.Concat(u24(len(own.Certificate[0])), own.Certificate[0], []byte{0, 0})
	errUnpacked := errors.New("uTLS has read the chain")
	for name, c := range map[string]struct {
		message []byte
		want    error
	}{
		"real":        {compressed(chain, 0), errUnpacked},
		"large":       {compressed(make([]byte, 100_000), 0), errChain},
		"understated": {compressed(make([]byte, 100_000), 99_000), errChain},
	} {
		messages := slices.Concat([]byte{8, 0, 0, 2, 0, 0}, c.message) // after empty EncryptedExtensions
		for _, split := range [][2]int{{0, 10_000}, {0, 1}, {9, 10_000}, {len(messages), 1}} {
			t.Run(fmt.Sprint(name, split), func(t *testing.T) {
				raw := connect(t, func(conn net.Conn) {
					f := &forger{Conn: conn, messages: messages, clear: split[0], size: split[1]}
					tls.Server(f, &tls.Config{Certificates: []tls.Certificate{own}, KeyLogWriter: &f.keyLog}).Handshake()
				})
				unpacked := func([][]byte, [][]*x509.Certificate) error { return errUnpacked }
				_, err := Handshake(t.Context(), raw, &utls.Config{InsecureSkipVerify: true, VerifyPeerCertificate: unpacked}, Fetch)
				if !errors.Is(err, c.want) {
					t.Errorf("got %v, want %v", err, c.want)
				}
			})
		}
	}
}

// All other handshakes wait while a chain is unpacked.
func TestOnlyOneChainIsUnpacked(t *testing.T) {
	message := compressed(make([]byte, maxChain-4), 0)
	if err := new(guard).check(message); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	if new(guard).check(bytes.Repeat(message, 16<<10/len(message))) == nil {
		t.Errorf("all were unpacked, in %v", time.Since(began))
	}
}
