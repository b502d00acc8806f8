package tunnel

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
)

const (
	// echoTurn, in a hello, asks the portal to send back the echoSize bytes that
	// follow it. It opens no session.
	echoTurn = math.MaxUint32
	// echoSize is small because volunteers pay for it. More would not stop a relay
	// that tells probes from clients.
	echoSize = 1 << 10
)

// echo sends bytes to the portal and waits for them to come back, which shows
// that the relay carries more than a handshake. It closes the connection.
func (c *Conn) echo(ctx context.Context) error {
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.raw.Close() })()
	request, err := binary.Append(nil, binary.BigEndian, hello{Version: version, Turn: echoTurn})
	if err != nil {
		return err
	}
	// The relay has not the keys to forge an answer, so any bytes will do.
	sent, received := make([]byte, echoSize), make([]byte, echoSize)
	if _, err = c.inner.Write(append(request, sent...)); err == nil {
		_, err = io.ReadFull(c.inner, received)
	}
	if err == nil && !bytes.Equal(received, sent) {
		return errors.New("the portal answered with something other than an echo")
	}
	return anonymous(err)
}

// answerEcho is the portal's side of echo.
func answerEcho(conn io.ReadWriter) {
	payload := make([]byte, echoSize)
	if _, err := io.ReadFull(conn, payload); err == nil {
		conn.Write(payload) // if it fails, so does the probe
	}
}
