package portal_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/andybalholm/brotli"
	"golang.org/x/crypto/chacha20poly1305"

	"example.com/hopscotch/internal/carrier/kinds"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/message"
	"example.com/hopscotch/internal/proto/puzzle"
	"example.com/hopscotch/internal/relay"
	"example.com/hopscotch/internal/testbed/tier"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/uplink"
)

func heapMiB() int64 {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64() >> 20)
}

func liveHeapMiB() int64 {
	runtime.GC()
	runtime.GC()
	return heapMiB()
}

// alone runs a world while no other test runs, and returns by how much the heap grew at its peak.
func alone(t *testing.T, name string, test func(*world)) (peakMiB int64) {
	before := liveHeapMiB()
	var peak atomic.Int64
	var done atomic.Bool
	defer done.Store(true)
	go func() {
		for ; !done.Load(); time.Sleep(2 * time.Millisecond) {
			peak.Store(max(peak.Load(), heapMiB()))
		}
	}()
	t.Run(name, func(t *testing.T) { t.Run("world", func(t *testing.T) { inWorld(t, test) }) })
	return peak.Load() - before
}

func u24(n int) []byte { return []byte{byte(n >> 16), byte(n >> 8), byte(n)} }

// compressedCertificate returns a CompressedCertificate message (RFC 8879) that lists so many empty certificates.
func compressedCertificate(certificates int) []byte {
	body := slices.Concat([]byte{0}, u24(5*certificates), make([]byte, 5*certificates))
	var packed bytes.Buffer
	packer := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: 5, LGWin: 24})
	packer.Write(body)
	packer.Close()
	const typeCompressedCertificate, algorithmBrotli = 25, 2
	inner := slices.Concat([]byte{0, algorithmBrotli}, u24(len(body)), u24(packed.Len()), packed.Bytes())
	return slices.Concat([]byte{typeCompressedCertificate}, u24(len(inner)), inner)
}

// A swapper is under a TLS server. It passes on the ServerHello, and replaces the encrypted rest of that flight.
type swapper struct {
	net.Conn
	keyLog      strings.Builder
	certificate []byte
	sent        *atomic.Int64
}

func (s *swapper) Write(flight []byte) (int, error) {
	_, line, ok := strings.Cut(s.keyLog.String(), "SERVER_HANDSHAKE_TRAFFIC_SECRET")
	if !ok {
		return 0, io.ErrClosedPipe
	}
	secret, _ := hex.DecodeString(strings.Fields(line)[1])
	expand := func(label string, n int) []byte {
		key, _ := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(n), byte(6 + len(label))})+"tls13 "+label+"\x00", n)
		return key
	}
	hello := flight[:5+binary.BigEndian.Uint16(flight[3:])]
	aead, _ := chacha20poly1305.New(expand("key", 32))
	if suite := binary.BigEndian.Uint16(hello[44+hello[43]:]); suite == tls.TLS_AES_128_GCM_SHA256 {
		block, _ := aes.NewCipher(expand("key", 16))
		aead, _ = cipher.NewGCM(block)
	}
	encryptedExtensions, typeHandshake := []byte{8, 0, 0, 2, 0, 0}, []byte{22}
	plain := slices.Concat(encryptedExtensions, s.certificate, typeHandshake)
	header := binary.BigEndian.AppendUint16([]byte{23, 3, 3}, uint16(len(plain)+aead.Overhead()))
	n, _ := s.Conn.Write(slices.Concat(hello, header, aead.Seal(nil, expand("iv", 12), plain, header)))
	s.sent.Add(int64(n))
	s.keyLog.Reset()
	return 0, io.ErrClosedPipe
}

// serveCertificate answers every ClientHello with a certificate message. It needs no valid certificate or domain.
func serveCertificate(ln net.Listener, certificate []byte, sent *atomic.Int64) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	der, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	own := []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
	for conn, err := ln.Accept(); err == nil; conn, err = ln.Accept() {
		go func() {
			defer conn.Close()
			s := &swapper{Conn: conn, certificate: certificate, sent: sent}
			tls.Server(s, &tls.Config{Certificates: own, KeyLogWriter: &s.keyLog}).Handshake()
			io.Copy(io.Discard, conn)
		}()
	}
}

// One applicant, with one puzzle and no token, says that it is behind a web server. The enroller
// calls it back, and is sent a compressed certificate. The enroller allows 256 such calls at once.
func TestACompressedCertificateIsBounded(t *testing.T) {
	knownbug.MeasuresMemory(t)
	const calls, allowedMiB = 6, 256
	for _, c := range []struct {
		name         string
		certificates int
	}{{"control", 1}, {"attack", 3_355_000}} {
		var sent atomic.Int64
		certificate := compressedCertificate(c.certificates)
		grew := alone(t, c.name, func(w *world) {
			addr := netip.MustParseAddrPort("66.0.0.1:443")
			r := w.newRelayAt(addr)
			r.Identity = relay.NewIdentity(r.Seed, addr, kinds.Web, "example.org")
			ln := w.listen(addr.Addr(), addr.String())
			defer ln.Close()
			go serveCertificate(ln, certificate, &sent)

			var asked uplink.Decision
			a := r.Application(operator.Signer().Key(), nil)
			w.call(r, w.enroller(0), a, &asked, nil)
			a.Puzzle = asked.Puzzle
			a.Solution, _ = puzzle.Solve(w.Context(), asked.Puzzle[:], asked.Price)
			w.call(r, w.enroller(0), a, new(uplink.Decision), nil) // The enroller now remembers the solution.
			var calling sync.WaitGroup
			for range calls {
				calling.Go(func() { w.call(r, w.enroller(0), a, new(uplink.Decision), nil) })
			}
			calling.Wait()
		})
		t.Logf("%s: a message of %d bytes; %d calls back at once read %d bytes in all, and the heap grew by %d MiB",
			c.name, len(certificate), calls, sent.Load(), grew)
		if grew > allowedMiB {
			t.Errorf("%s: the heap grew by %d MiB, or %d MiB for each call back", c.name, grew, grew/calls)
		}
	}
}

// attachBare gets a token for one puzzle, attaches with it, and returns the connection on which the streams are to begin.
func (w *world) attachBare(r *testRelay) net.Conn {
	ln, err := r.Identity.Listen(r.Host.Sockets(), r.Config.Listen, time.Now)
	if err != nil {
		w.Fatal(err)
	}
	defer ln.Close()
	var d uplink.Decision
	a := r.Application(operator.Signer().Key(), nil)
	w.call(r, w.enroller(0), a, &d, nil)
	a.Puzzle = d.Puzzle
	a.Solution, _ = puzzle.Solve(w.Context(), d.Puzzle[:], d.Price)
	w.call(r, w.enroller(0), a, &d, nil)
	conn, err := uplink.Dial(w.Context(), r.Host, d.Ingress, r.Signer, d.Time)
	if err != nil {
		w.Fatal(err)
	}
	if err := uplink.Exchange(w.Context(), conn, &uplink.Attach{Token: d.Token}, &d); err != nil || d.Outcome != uplink.Admitted {
		w.Fatal(err, d.Outcome)
	}
	uplink.Send(conn, new(r.Signer.Sign(message.Consent(w.council.ID(), d.Portal))))
	return conn
}

func encode(frames ...mux.Frame) (b []byte) {
	for _, f := range frames {
		b = f.Append(b)
	}
	return b
}

type helloCatcher struct {
	net.Conn
	hello []byte
}

func (c *helloCatcher) Write(p []byte) (int, error) {
	c.hello = slices.Clone(p)
	return 0, io.ErrClosedPipe
}

// hoard opens streams that the portal does not read, and fills their windows with frames of a size.
// The portal stops reading since it cannot write its ServerHello: its window
// is set to zero. It returns a flag that is set once the uplink has been closed.
func hoard(conn net.Conn, streams, frameSize int, reuseIDs bool) *atomic.Bool {
	closed := new(atomic.Bool)
	go func() {
		io.Copy(io.Discard, conn)
		closed.Store(true)
	}()
	catcher := new(helloCatcher)
	tls.Client(catcher, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13}).Handshake()
	opening := slices.Concat([]byte{byte(uplink.Forward)}, make([]byte, 24), catcher.hello)

	for i := 0; i < streams && !closed.Load(); i++ {
		id := uint32(2*i + 1)
		var frames []byte
		if reuseIDs { // Closing this first stream makes the portal forget the ID, and so stop counting the second.
			frames = encode(mux.Frame{Kind: mux.Open, Stream: id}, mux.Frame{Kind: mux.Close, Stream: id})
		}
		conn.Write(append(frames, encode(mux.Frame{Kind: mux.Open, Stream: id}, mux.Frame{Kind: mux.Window, Stream: id}, mux.Frame{Kind: mux.Data, Stream: id, Payload: opening})...))
		time.Sleep(time.Millisecond)
		frame := encode(mux.Frame{Kind: mux.Data, Stream: id, Payload: make([]byte, frameSize)})
		conn.Write(bytes.Repeat(frame, (mux.FirstWindow-len(opening))/frameSize))
		time.Sleep(time.Millisecond)
	}
	return closed
}

// docs/protocol-relay.md limits the "bytes that wait unread in uplinks" to 256 MiB. The relay here
// has only a token: it is not enrolled, and has no users.
func TestUnreadBytesInAnUplinkAreBounded(t *testing.T) {
	tier.Slow(t)
	knownbug.MeasuresMemory(t)
	const allowedMiB = 384
	for _, c := range []struct {
		name                        string
		uplinks, streams, frameSize int
		reuseIDs                    bool
	}{
		{"control", 1, 3000, 4096, false},
		{"reused stream IDs", 1, 3000, 4096, true},
		{"frames of one byte", 1, 96, 1, false},
		{"several uplinks that each keep to their own limit", 3, 700, 4096, false},
	} {
		alone(t, c.name, func(w *world) {
			var conns []net.Conn
			for range c.uplinks {
				conn := w.attachBare(w.newRelay(1 + len(conns)))
				defer conn.Close()
				conns = append(conns, conn)
			}
			before := liveHeapMiB()
			var closed []*atomic.Bool
			for _, conn := range conns {
				closed = append(closed, hoard(conn, c.streams, c.frameSize, c.reuseIDs))
			}
			time.Sleep(time.Second)
			open, grew := slices.ContainsFunc(closed, func(c *atomic.Bool) bool { return !c.Load() }), liveHeapMiB()-before
			w.Logf("offered %d MiB of payload; an uplink is open: %v; the live heap grew by %d MiB", c.uplinks*c.streams/4, open, grew)
			if open && grew > allowedMiB {
				w.Errorf("uplinks hold %d MiB, and one is still open", grew)
			}
		})
	}
}
