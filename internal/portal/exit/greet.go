package exit

import (
	"context"
	"crypto/tls"
	"io"
	"net"

	"example.com/hopscotch/internal/proto/reach"
)

// greets reports whether a site sends anything in answer to the first words of TLS or, at any other port, of HTTP. It closes conn.
// Most servers answer even what they do not understand.
func greets(ctx context.Context, conn net.Conn, target string) bool {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	heard := &firstByte{Conn: conn}
	if s, _ := parseSite(target); s.port == reach.WebPort {
		// Nothing that comes is believed, so the handshake goes no further than its first byte.
		tls.Client(heard, &tls.Config{ServerName: s.name, InsecureSkipVerify: true}).Handshake()
	} else if _, err := io.WriteString(conn, "HEAD / HTTP/1.0\r\n\r\n"); err == nil {
		heard.Read(make([]byte, 1))
	}
	return heard.came
}

// A firstByte is a connection that ends as soon as anything has been read from it.
type firstByte struct {
	net.Conn
	came bool
}

func (c *firstByte) Read(p []byte) (int, error) {
	n, _ := c.Conn.Read(p)
	c.came = c.came || n > 0
	return 0, io.EOF
}
