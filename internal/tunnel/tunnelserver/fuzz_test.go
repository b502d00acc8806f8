package tunnelserver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/resumable"
)

// FuzzPortal plays a client that sends anything at all inside the inner TLS:
// hellos, frames, and within them streams and targets.
func FuzzPortal(f *testing.F) {
	frame := func(kind byte, consumed uint64, payload string) []byte {
		b := append(resumable.Hello{Version: resumable.Version}.Encode(), kind)
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, consumed), 0)
		return append(binary.BigEndian.AppendUint16(b, uint16(len(payload))), payload...)
	}
	f.Add(frame(0, 0, string(opening)))
	f.Add(frame(1, 1<<40, ""))
	f.Add(resumable.Hello{Version: resumable.Version, Turn: 1, Received: 1}.Encode())
	key := ed25519.NewKeyFromSeed(make([]byte, 32))
	f.Fuzz(func(t *testing.T, sent []byte) {
		s, err := New(Config{Key: key, Dial: func(context.Context, string) (net.Conn, error) { return nil, tunnel.ErrNotAllowed }})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		transport := struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(sent), io.Discard}
		conn := &resumable.Conn{Transport: transport, Closer: io.NopCloser(nil), Timing: resumable.TimingOf(carrier.Shape{})}
		if s.readHello(conn, Origin{}) != nil {
			conn.Run()
		}
	})
}
