package browser

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	utls "github.com/refraction-networking/utls"

	"example.com/hopscotch/internal/knownbug"
)

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sized puts a length of so many bytes before some data.
func sized(width int, parts ...[]byte) []byte {
	data := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(data)))[4-width:], data...)
}

// answerHello is a server's flight of TLS 1.3, with extensions beside its certificate. Go's server cannot send those.
func answerHello(conn net.Conn, extensions []byte) {
	head := make([]byte, 5)
	sure(io.ReadFull(conn, head))
	said := make([]byte, binary.BigEndian.Uint16(head[3:]))
	sure(io.ReadFull(conn, said))
	hello := utls.UnmarshalClientHello(bytes.Clone(said))
	digest := func(b []byte) []byte { sum := sha256.Sum256(b); return sum[:] }
	say := func(kind byte, parts ...[]byte) []byte {
		message := append([]byte{kind}, sized(3, parts...)...)
		said = append(said, message...)
		return message
	}
	expand := func(secret []byte, label string, context []byte, size int) []byte {
		info := slices.Concat([]byte{0, byte(size)}, sized(1, []byte("tls13 "+label)), sized(1, context))
		return sure(hkdf.Expand(sha256.New, secret, string(info), size))
	}

	own := sure(ecdh.X25519().GenerateKey(rand.Reader))
	theirs := hello.KeyShares[slices.IndexFunc(hello.KeyShares, func(k utls.KeyShare) bool { return k.Group == utls.X25519 })]
	serverHello := say(2, []byte{3, 3}, make([]byte, 32), sized(1, hello.SessionId), []byte{0x13, 1, 0},
		sized(2, []byte{0, 43, 0, 2, 3, 4, 0, 51}, sized(2, []byte{0, 29}, sized(2, own.PublicKey().Bytes()))))
	salt := expand(sure(hkdf.Extract(sha256.New, make([]byte, 32), nil)), "derived", digest(nil), 32)
	shared := sure(own.ECDH(sure(ecdh.X25519().NewPublicKey(theirs.Data))))
	secret := expand(sure(hkdf.Extract(sha256.New, shared, salt)), "s hs traffic", digest(said), 32)

	key := sure(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := sure(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	flight := slices.Concat(say(8, sized(2)), say(11, sized(1), sized(3, sized(3, der), sized(2, extensions))))
	signed := slices.Concat(bytes.Repeat([]byte{' '}, 64), []byte("TLS 1.3, server CertificateVerify\x00"), digest(said))
	flight = append(flight, say(15, []byte{4, 3}, sized(2, sure(ecdsa.SignASN1(rand.Reader, key, digest(signed)))))...)
	finished := hmac.New(sha256.New, expand(secret, "finished", nil, 32))
	finished.Write(digest(said))
	flight = slices.Concat(flight, say(20, finished.Sum(nil)), []byte{22})

	aead := sure(cipher.NewGCM(sure(aes.NewCipher(expand(secret, "key", nil, 16)))))
	head = binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(flight)+aead.Overhead()))
	go io.Copy(io.Discard, conn)
	conn.Write(slices.Concat([]byte{22, 3, 3}, sized(2, serverHello), head, aead.Seal(nil, expand(secret, "iv", nil, 12), flight, head)))
}

func handshakeWithExtensions(t *testing.T, extensions []byte) {
	client, server := net.Pipe()
	defer client.Close()
	go answerHello(server, extensions)
	if _, err := Handshake(t.Context(), client, &utls.Config{InsecureSkipVerify: true}, Fetch); err != nil {
		t.Error(err)
	}
}

func TestAFrontMayIgnoreTheTrustAnchors(t *testing.T) { handshakeWithExtensions(t, nil) }

func TestAFrontMayAcknowledgeATrustAnchor(t *testing.T) {
	knownbug.Open(t, 1309, "invalid signature")
	handshakeWithExtensions(t, append(binary.BigEndian.AppendUint16(nil, trustAnchorsExtension), 0, 0))
}
