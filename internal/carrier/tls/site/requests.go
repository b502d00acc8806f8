package site

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// Go's, as the server announces them.
const maxHeaderList, headerTable = http.DefaultMaxHeaderBytes + 10*32, 4096

// smallRequests gives the server, for each request by HTTP/2, the least that it would answer alike.
// It keeps a request until the answer has been read, and a few hundred bytes can unpack to a megabyte.
// Every other frame passes unchanged, and the server still makes every reply.
type smallRequests struct {
	net.Conn
	open     *openStreams
	prefaced bool
	in, out  *http2.Framer // one reads the peer into unread, and the other writes there
	unread   bytes.Buffer
	encoder  *hpack.Encoder
	block    bytes.Buffer // what that has written
}

func newSmallRequests(conn net.Conn, open *openStreams) *smallRequests {
	c := &smallRequests{Conn: conn, open: open}
	c.in, c.out = http2.NewFramer(nil, io.TeeReader(conn, &c.unread)), http2.NewFramer(&c.unread, nil)
	c.in.ReadMetaHeaders, c.in.MaxHeaderListSize = hpack.NewDecoder(headerTable, nil), maxHeaderList
	c.in.SetMaxReadFrameSize(maxFrame)
	c.encoder, c.out.AllowIllegalWrites = hpack.NewEncoder(&c.block), true
	return c
}

func (c *smallRequests) Read(p []byte) (int, error) {
	if c.unread.Len() == 0 {
		if err := c.fill(); err != nil {
			c.unread.Reset()
			return 0, err
		}
	}
	return c.unread.Read(p)
}

func (c *smallRequests) Write(p []byte) (int, error) {
	c.open.noteSent(p)
	return c.Conn.Write(p)
}

// fill reads one frame, or all those of one request.
func (c *smallRequests) fill() error {
	if !c.prefaced {
		c.prefaced = true
		_, err := io.CopyN(&c.unread, c.Conn, int64(len(http2.ClientPreface)))
		return err
	}
	header, err := c.in.ReadFrameHeader()
	if err != nil && c.unread.Len() == frameHeader {
		return nil // The server will refuse it too.
	} else if err != nil {
		return err
	}
	frame, err := c.in.ReadFrameForHeader(header)
	if _, failed := errors.AsType[net.Error](err); failed || err == io.EOF {
		return err
	}
	switch {
	case header.Type == http2.FrameRSTStream && err == nil:
		c.open.end(header.StreamID)
	case header.Type != http2.FrameHeaders:
	case err == nil:
		c.shorten(frame.(*http2.MetaHeadersFrame))
	default:
		c.spoil(header, frame, err)
	}
	return nil
}

// shorten replaces the frames of a request. Like every write to a buffer, these cannot fail.
func (c *smallRequests) shorten(request *http2.MetaHeadersFrame) {
	c.unread.Reset()
	c.out.WriteHeaders(http2.HeadersFrameParam{
		StreamID: request.StreamID, Priority: request.Priority, EndStream: request.StreamEnded(), EndHeaders: !request.Truncated,
		BlockFragment: c.encode(telling(request.Fields)...),
	})
	size := c.block.Len()
	if request.Truncated { // The server counts 32 bytes for each name in this, and then drops it.
		c.out.WriteContinuation(request.StreamID, true, c.encode(hpack.HeaderField{Name: "trailer", Value: strings.Repeat(",", maxHeaderList/32)}))
	}
	c.open.begin(request.StreamID, size, c.unread.Len())
}

// spoil replaces the frames of a request that could not be decoded by some with the same fault.
// The server's table of fields is not the peer's, so it might find another in the originals.
func (c *smallRequests) spoil(header http2.FrameHeader, decoded http2.Frame, fault error) {
	const unlistedField, first = 0x80, 0
	raw := slices.Clone(c.unread.Bytes())
	if _, err := http2.NewFramer(nil, bytes.NewReader(raw)).ReadFrame(); err != nil {
		return // The first frame is at fault, before any of its fields.
	}
	c.unread.Reset()
	write := func(flags http2.Flags, block ...byte) {
		c.out.WriteRawFrame(http2.FrameHeaders, flags, header.StreamID, block)
	}
	invalid := func() []byte { return c.encode(hpack.HeaderField{Name: "A", Sensitive: true}) }
	switch _, ofStream := errors.AsType[http2.StreamError](fault); {
	case ofStream:
		write(http2.FlagHeadersEndHeaders, invalid()...)
	case fault == http2.ConnectionError(http2.ErrCodeCompression):
		write(http2.FlagHeadersEndHeaders, unlistedField)
	case decoded != nil: // It went on after an invalid field, or beyond its limit.
		write(first, invalid()...)
		c.out.WriteContinuation(header.StreamID, true, nil)
	case errors.Is(fault, http2.ErrFrameTooLarge):
		write(first)
		c.unread.Write(raw[len(raw)-frameHeader:])
	default: // Another frame came before its end.
		write(first)
		c.out.WriteSettingsAck()
	}
}

func (c *smallRequests) encode(fields ...hpack.HeaderField) []byte {
	c.block.Reset()
	for _, f := range fields {
		c.encoder.WriteField(f)
	}
	return c.block.Bytes()
}

// telling returns the fields that can change the server's reply. The site has one page, and reads none.
func telling(fields []hpack.HeaderField) (kept []hpack.HeaderField) {
	const long = 64
	count := map[string]int{}
	for _, f := range fields {
		kind := f.Name
		switch {
		case f.Name == ":path" && strings.HasPrefix(f.Value, "/"):
			if _, err := url.ParseRequestURI(f.Value); err == nil {
				f.Value = "/"
			}
		case f.Name == "trailer" && len(f.Value) > long:
			f.Value = "a"
		case strings.HasPrefix(f.Name, "if-"):
			kind = "if-"
		case f.IsPseudo(), !httpguts.ValidTrailerHeader(f.Name), slices.Contains([]string{"upgrade", "priority", "via", "forwarded", "x-forwarded-for"}, f.Name):
		default:
			continue
		}
		if count[kind]++; count[kind] <= 2 { // Some may not be repeated.
			kept = append(kept, f)
		}
	}
	return kept
}
