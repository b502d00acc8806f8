package tunnel

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"golang.org/x/net/dns/dnsmessage"
)

// NameServer is a target on UDP at which the portal itself answers one DNS query.
//
// An answer that fits no datagram is first sent without its records, and marked as truncated.
// Then come a datagram with two bytes of length, and the whole answer in pieces.
const NameServer = "portal.invalid:53"

// WriteAnswer sends the [NameServer]'s answer.
func WriteAnswer(datagrams io.Writer, answer dnsmessage.Message) error {
	whole, err := answer.Pack()
	if err != nil || len(whole) > math.MaxUint16 {
		return errors.Join(err, errProtocol)
	}
	pieces := slices.Collect(slices.Chunk(whole, MaxDatagram))
	if len(pieces) > 1 {
		answer.Truncated, answer.Answers, answer.Authorities = true, nil, nil
		empty, err := answer.Pack()
		if err != nil {
			return err
		}
		pieces = slices.Insert(pieces, 0, empty, binary.BigEndian.AppendUint16(nil, uint16(len(whole))))
	}
	for _, piece := range pieces {
		if _, err := datagrams.Write(piece); err != nil {
			return err
		}
	}
	return nil
}

// ReadAnswer returns all of the [NameServer]'s answer, or an error.
func ReadAnswer(datagrams io.Reader) ([]byte, error) {
	answer := make([]byte, MaxDatagram)
	n, err := datagrams.Read(answer)
	if head, _ := new(dnsmessage.Parser).Start(answer[:n]); err != nil || !head.Truncated {
		return answer[:n], err
	}
	if _, err := io.ReadFull(datagrams, answer[:2]); err != nil {
		return nil, err
	}
	answer = make([]byte, binary.BigEndian.Uint16(answer))
	_, err = io.ReadFull(datagrams, answer)
	return answer, err
}
