package tunnel

import (
	"context"
	"io"
	"math"

	"example.com/hopscotch/internal/carrier"
)

const (
	// echoTurn, in a hello, asks the portal to send back the echoSize bytes that
	// follow it. It opens no session.
	echoTurn = math.MaxUint32
	// echoSize is small because volunteers pay for it. More would not stop a relay
	// that tells probes from clients.
	echoSize = 1 << 10
)

// Probe checks that a relay carries more than a handshake, by having its portal echo
// some bytes. It passes even if the portal is full.
func Probe(ctx context.Context, dialer carrier.Dialer, route Route) error {
	route.MaxReceived = probeBytes
	c, err := connect(ctx, dialer, route, nil)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.Close() })()
	// The relay has not the keys to forge an answer, so any bytes will do.
	payload := make([]byte, echoSize)
	if _, err = c.inner.Write(append(hello{Version: version, Turn: echoTurn}.encode(), payload...)); err == nil {
		_, err = io.ReadFull(c.inner, payload)
	}
	return anonymous(err)
}

// answerEcho is the portal's side of [Probe].
func answerEcho(conn io.ReadWriter) {
	payload := make([]byte, echoSize)
	if _, err := io.ReadFull(conn, payload); err == nil {
		conn.Write(payload) // if it fails, so does the probe
	}
}
