package site

import (
	"bytes"
	"io"
	"net"

	"golang.org/x/net/http2"
)

// From RFC 9113, but for maxFrame, which is Go's default.
const frameHeader, maxFrame = 9, 1 << 20

// wholeFrames holds back each frame of HTTP/2 until all of it has come. The server would
// otherwise set a megabyte aside for whoever sends nine bytes.
type wholeFrames struct {
	net.Conn
	unread   bytes.Buffer
	prefaced bool
}

func (c *wholeFrames) Read(p []byte) (int, error) {
	if c.unread.Len() == 0 {
		if err := c.fill(); err != nil {
			c.unread.Reset()
			return 0, err
		}
	}
	return c.unread.Read(p)
}

func (c *wholeFrames) fill() (err error) {
	if !c.prefaced {
		io.CopyN(&c.unread, c.Conn, int64(len(http2.ClientPreface)))
		if c.prefaced = c.unread.String() == http2.ClientPreface; !c.prefaced {
			return io.EOF
		}
		return nil
	}
	if _, err := io.CopyN(&c.unread, c.Conn, frameHeader); err != nil {
		return err
	}
	header := c.unread.Bytes()
	if length := int64(header[0])<<16 | int64(header[1])<<8 | int64(header[2]); length <= maxFrame { // The server refuses a longer one by its header.
		_, err = io.CopyN(&c.unread, c.Conn, length)
	}
	return err
}
