package main

// What goes to a gateway over HTTPS: "Padding" and "Parts" in section 4 of docs/protocol.md.

import (
	"bytes"
	"errors"
	"io"
	mrand "math/rand/v2"
	"slices"
)

const mostPadding, longestWhole, pieceSize = 384, 7609, 7590

// partsOf returns the bodies in which a Request is sent, in order.
func partsOf(request []byte) (parts [][]byte) {
	if len(request) <= longestWhole {
		return [][]byte{request}
	}
	id, pieces := random(16), slices.Collect(slices.Chunk(request, pieceSize))
	for i, piece := range pieces {
		parts = append(parts, cat(u8(255), id, u8(i), u8(len(pieces)-1), piece))
	}
	return parts
}

// exchange posts one body to gateway g, and returns the answer's without its padding.
func (c *client) exchange(g int, body []byte) ([]byte, error) {
	ours, header, theirs := mrand.IntN(mostPadding+1), mrand.IntN(mostPadding+1), mrand.IntN(mostPadding+1)
	if c.armed {
		body = cat(u8(0), u16(ours), u16(header), u16(theirs), make([]byte, ours), body)
	}
	res, err := c.http[g].Post(c.gateways[g].url, "application/octet-stream", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	if res.StatusCode != 200 {
		return nil, errors.New(res.Status + " " + res.Header.Get("Retry-After"))
	}
	answer, err := io.ReadAll(res.Body)
	if err != nil || !c.armed {
		return answer, err
	}
	start := cat(u8(0), u16(theirs), u16(0), u16(0), make([]byte, theirs))
	if !bytes.HasPrefix(answer, start) || len(res.Header.Get("X-Padding")) != header {
		return nil, errors.New("not the padding that was asked for")
	}
	return answer[len(start):], nil
}
