package web

import (
	"crypto/x509"
	"encoding/hex"
	"math/rand/v2"
	"net"
	"slices"

	utls "github.com/refraction-networking/utls"
)

// shakeAsChrome says hello as Chromium 156 does when it opens a WebSocket. That
// is uTLS's Chrome 133, with the changes below. "bench/border rules" shows when
// the installed Chromium has moved on.
func shakeAsChrome(raw net.Conn, name string, roots *x509.CertPool) (net.Conn, error) {
	spec, err := utls.UTLSIdToSpec(utls.HelloChrome_133)
	if err != nil {
		return nil, err
	}
	anchors, err := hex.DecodeString(trustAnchors)
	if err != nil {
		return nil, err
	}
	for i, extension := range spec.Extensions {
		switch e := extension.(type) {
		case *utls.ALPNExtension:
			e.AlpnProtocols = []string{"http/1.1"}
		case *utls.ApplicationSettingsExtensionNew:
			// This is only for HTTP/2. Its place is as random as any other.
			spec.Extensions[i] = &utls.GenericExtension{Id: trustAnchorsExtension, Data: anchors}
		case *utls.SignatureAlgorithmsExtension:
			grease := utls.SignatureScheme(0x0a0a + 0x1010*rand.IntN(16))
			e.SupportedSignatureAlgorithms = slices.Concat([]utls.SignatureScheme{grease}, mlDSA, e.SupportedSignatureAlgorithms)
		}
	}
	conn := utls.UClient(raw, &utls.Config{ServerName: name, RootCAs: roots, DynamicRecordSizingDisabled: true}, utls.HelloCustom)
	if err := conn.ApplyPreset(&spec); err != nil {
		return nil, err
	}
	return unannounced{conn}, conn.Handshake()
}

// unannounced closes as Chromium does, without TLS's alert, which a watcher
// can tell by its size.
type unannounced struct{ *utls.UConn }

func (c unannounced) Close() error { return c.NetConn().Close() }

// mlDSA is offered, but cannot be verified: a site with such a certificate fails.
var mlDSA = []utls.SignatureScheme{0x0904, 0x0905, 0x0906}

// The authorities that Chromium names (draft-ietf-tls-trust-anchor-ids), as captured.
const (
	trustAnchorsExtension = 0xca34
	trustAnchors          = "00b8" +
		"0582df1302010582df1302060582df13020d0582df13020e0582df13020f0582df1302120582df1302130582df130214" +
		"08839a648c9b2d010708839a648c9b2d010808839a648c9b2d010908839a648c9b2d010a08839a648c9b2d010b" +
		"08839a648c9b2d010c08839a648c9b2d010d08839a648c9b2d011208839a648c9b2d0113" +
		"04d679090104d679090404d679090504d679090604d679090704d679090804d679090a04d679090b04d679090c04d679090d04d679090f"
)
