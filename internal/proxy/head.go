package proxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"sync"
)

const (
	// maxSiteHead bounds the head of an answer, which takes over ten times as much memory once it is parsed.
	maxSiteHead = 256 << 10
	// maxSiteFields bounds its lines, and the trailers that it announces. However short, each takes hundreds of bytes.
	maxSiteFields = 1000
	// A head with more bytes, lines or trailers than these is large.
	smallHead, smallFields = 32 << 10, 128
	// Only maxLargeHeads answers may have one at a time, and as many again from sites that have no other.
	maxLargeHeads = 16
)

var (
	errNotHTTP    = errors.New("the site's answer is not HTTP")
	errLongHead   = errors.New("the head of the site's answer is too long")
	errManyFields = errors.New("the site's answer has too many fields")
	errLargeHeads = errors.New("too many answers with large heads are open")

	// RFC 9112, 5.1, has a proxy remove this space. Package http would drop the field.
	spacedName = regexp.MustCompile(`(\n[^\s:]+)[ \t]+:`)
)

// A headReader reads the heads of one answer, and keeps them together within the limits.
type headReader struct {
	headScanner
	in         *bufio.Reader
	mayBeLarge func() bool
}

// next reads no further than the end of a head, and returns it in a form that package http takes.
func (h *headReader) next() ([]byte, error) {
	var head []byte
	for !endsHead(head) {
		piece, err := h.in.ReadSlice('\n')
		if err != nil && err != bufio.ErrBufferFull {
			return nil, err
		}
		if len(head) == 0 {
			if status, radio := bytes.CutPrefix(piece, []byte("ICY ")); radio {
				piece = append([]byte("HTTP/1.0 "), status...)
			} else if !bytes.HasPrefix(piece, []byte("HTTP/")) {
				return nil, errNotHTTP
			}
		}
		if err := h.allow(h.scan(piece)); err != nil {
			return nil, err
		}
		head = append(head, piece...)
	}
	return spacedName.ReplaceAll(head, []byte("$1:")), nil
}

func endsHead(text []byte) bool {
	return bytes.HasSuffix(text, []byte("\n\r\n")) || bytes.HasSuffix(text, []byte("\n\n"))
}

func (h *headReader) allow(size, fields int) error {
	switch {
	case size > maxSiteHead:
		return errLongHead
	case fields > maxSiteFields:
		return errManyFields
	case (size > smallHead || fields > smallFields) && !h.mayBeLarge():
		return errLargeHeads
	}
	return nil
}

// largeHeads has the site of each open answer that has one.
type largeHeads struct {
	mu    sync.Mutex
	sites []string
}

// take reports whether there is a place, and if so holds it until ctx ends.
func (l *largeHeads) take(ctx context.Context, name string) bool {
	site := Domain(name)
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.sites) == 2*maxLargeHeads || len(l.sites) >= maxLargeHeads && slices.Contains(l.sites, site) {
		return false
	}
	l.sites = append(l.sites, site)
	context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		i := slices.Index(l.sites, site)
		l.sites = slices.Delete(l.sites, i, i+1)
	})
	return true
}
