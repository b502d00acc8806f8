package proxy

import (
	"bytes"
	"net/http"
	"net/url"
	"regexp"
	"slices"
)

// Browsers send a path such as /100% as it is, and package http refuses it. So that is given a stand-in, and the site the original.

// requestPath finds the path in a request's first line, of which the method and the space may have been read already.
var requestPath = regexp.MustCompile(`^(?:[^\s/]* )?(?i:http)://[^/? ]*(/[^?\x00- \x7f]*)[? ]`)

// holdFirstLine reads ahead to the end of a request's first line, and sets aside a path that cannot be parsed.
func (c *programConn) holdFirstLine(buf []byte) error {
	for line := bytes.TrimLeft(c.held, "\r\n"); bytes.IndexByte(line, '\n') < 0 && len(c.held) < http.DefaultMaxHeaderBytes; line = bytes.TrimLeft(c.held, "\r\n") {
		n, err := c.bufferedConn.Read(buf)
		if err != nil {
			return err
		}
		c.held = append(c.held, buf[:n]...)
	}
	c.barePath = ""
	line := bytes.TrimLeft(c.held, "\r\n")
	if at := requestPath.FindSubmatchIndex(line); at != nil {
		path := string(line[at[2]:at[3]])
		if _, err := url.PathUnescape(path); err != nil {
			c.barePath, c.held = path, slices.Concat(line[:at[2]+1], line[at[3]:])
		}
	}
	return nil
}
