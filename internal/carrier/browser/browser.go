// Package browser opens TLS connections as Chromium 156 does, so that an observer
// cannot tell ours apart by their ClientHello. That is uTLS's Chrome 133, with the
// changes below. "bench/border rules" shows when Chromium has moved on.
//
// It trusts whichever servers the caller's configuration does.
package browser

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"slices"

	"filippo.io/edwards25519"
	utls "github.com/refraction-networking/utls"
)

// UserAgent is the User-Agent header that matches the ClientHello.
const UserAgent = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/156.0.0.0 Safari/537.36"

// A Purpose is what a connection is opened for. Chromium sends a different ClientHello for each.
type Purpose int

const (
	Fetch     Purpose = iota // offers HTTP/2 and HTTP/1.1
	WebSocket                // offers only HTTP/1.1
)

// A Conn is a TLS connection.
type Conn struct{ *utls.UConn }

// Close sends no alert. Chromium sends none, and an observer can recognise one by its size.
func (c Conn) Close() error { return c.NetConn().Close() }

// Handshake runs TLS on raw. It changes and keeps cfg. The caller must close raw if it fails.
func Handshake(ctx context.Context, raw net.Conn, cfg *utls.Config, purpose Purpose) (Conn, error) {
	return HandshakeWithID(ctx, raw, cfg, purpose, nil)
}

// HandshakeWithID is Handshake, with the hello's session ID made from its random by sessionID, unless that is nil.
// It must be 32 bytes that look random.
func HandshakeWithID(ctx context.Context, raw net.Conn, cfg *utls.Config, purpose Purpose, sessionID func(random []byte) []byte) (Conn, error) {
	spec, err := hello(purpose)
	if err != nil {
		return Conn{}, err
	}
	return handshake(ctx, raw, cfg, spec, sessionID)
}

func handshake(ctx context.Context, raw net.Conn, cfg *utls.Config, spec utls.ClientHelloSpec, sessionID func([]byte) []byte) (Conn, error) {
	guarded := &guard{Conn: raw}
	defer func() { guarded.off, guarded.messages = true, nil }()
	cfg.DynamicRecordSizingDisabled, cfg.KeyLogWriter = true, keyLog{guarded}
	conn := utls.UClient(guarded, cfg, utls.HelloCustom)
	if err := conn.ApplyPreset(&spec); err != nil {
		return Conn{}, err
	}
	if hello := conn.HandshakeState.Hello; sessionID != nil {
		hello.SessionId = sessionID(hello.Random)
	}
	return Conn{conn}, conn.HandshakeContext(ctx)
}

func hello(purpose Purpose) (utls.ClientHelloSpec, error) {
	spec, err := utls.UTLSIdToSpec(utls.HelloChrome_133)
	if err != nil {
		return spec, err
	}
	anchors, err := hex.DecodeString(trustAnchors)
	if err != nil {
		return spec, err
	}
	var extensions []utls.TLSExtension
	for _, extension := range spec.Extensions {
		switch e := extension.(type) {
		case *utls.ALPNExtension:
			if purpose == WebSocket {
				e.AlpnProtocols = []string{"http/1.1"}
			}
		case *utls.ApplicationSettingsExtensionNew:
			if purpose == WebSocket {
				continue // it is only for HTTP/2
			}
		case *utls.GREASEEncryptedClientHelloExtension:
			e.EncapsulatedKey = decoyKey()
		case *utls.RenegotiationInfoExtension:
			e.Renegotiation = utls.RenegotiateNever // It is still sent. A second handshake would have no guard.
		case *utls.SignatureAlgorithmsExtension:
			// One of the sixteen reserved values of RFC 8701.
			grease := utls.SignatureScheme(0x0a0a + 0x1010*rand.IntN(16))
			e.SupportedSignatureAlgorithms = slices.Concat([]utls.SignatureScheme{grease}, mlDSA, e.SupportedSignatureAlgorithms)
		}
		extensions = append(extensions, extension)
	}
	// The first and last extensions are GREASE, and the rest are in random order.
	place := 1 + rand.IntN(len(extensions)-1)
	var added utls.TLSExtension = &utls.GenericExtension{Id: trustAnchorsExtension, Data: anchors}
	spec.Extensions = slices.Insert(extensions, place, added)
	return spec, nil
}

// decoyKey returns a fresh X25519 public key, whose secret is thrown away. uTLS would run a whole key exchange to get one, at ten times the cost.
func decoyKey() []byte {
	var secret [32]byte
	cryptorand.Read(secret[:])
	scalar, _ := new(edwards25519.Scalar).SetBytesWithClamping(secret[:]) // It fails only for another length.
	return new(edwards25519.Point).ScalarBaseMult(scalar).BytesMontgomery()
}

// mlDSA is offered, but cannot be verified: a site with such a certificate fails.
var mlDSA = []utls.SignatureScheme{0x0904, 0x0905, 0x0906}

// The certificate authorities that Chromium names (draft-ietf-tls-trust-anchor-ids), as captured.
const (
	trustAnchorsExtension = 0xca34
	trustAnchors          = "00b8" +
		"0582df1302010582df1302060582df13020d0582df13020e0582df13020f0582df1302120582df1302130582df130214" +
		"08839a648c9b2d010708839a648c9b2d010808839a648c9b2d010908839a648c9b2d010a08839a648c9b2d010b" +
		"08839a648c9b2d010c08839a648c9b2d010d08839a648c9b2d011208839a648c9b2d0113" +
		"04d679090104d679090404d679090504d679090604d679090704d679090804d679090a04d679090b04d679090c04d679090d04d679090f"
)
