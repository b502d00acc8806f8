package mux

import "encoding/binary"

// A Frame is all that either end sends. Numbers are big-endian:
//
//	kind    1 byte
//	stream  4 bytes: odd if the client opened it, and zero for a ping or a pong
//	value   4 bytes
//	payload only for Data, and then as long as value says
type Frame struct {
	Kind    Kind
	Stream  uint32
	Value   uint32
	Payload []byte
}

// HeaderSize is the size of a frame without its payload.
const HeaderSize = 9

// A Kind says what a frame does, and what its value means.
type Kind uint8

const (
	Open    Kind = 1 + iota // with a higher number than the sender's last: its Group
	Data                    // the length of the payload
	End                     // no more data follows, and none is missing
	Close                   // the sender's last frame on the stream, with a code
	Credit                  // how many more bytes have been read
	Window                  // how far the other end may now send beyond what has been read
	Blocked                 // the sender waits for credit: its window, or zero if the shared limit holds it back
	Ping                    // any number
	Pong                    // that of the latest ping
)

// Append encodes f. It takes the value of Data from the payload.
func (f Frame) Append(b []byte) []byte {
	if f.Payload != nil {
		f.Value = uint32(len(f.Payload))
	}
	b = binary.BigEndian.AppendUint32(append(b, byte(f.Kind)), f.Stream)
	return append(binary.BigEndian.AppendUint32(b, f.Value), f.Payload...)
}

func parseHeader(b []byte) Frame {
	return Frame{Kind: Kind(b[0]), Stream: binary.BigEndian.Uint32(b[1:]), Value: binary.BigEndian.Uint32(b[5:])}
}

// Parse returns the frames that b consists of, or nil if it is anything else. Their payloads lie in b.
func Parse(b []byte) (frames []Frame) {
	for len(b) >= HeaderSize {
		f := parseHeader(b)
		if b = b[HeaderSize:]; f.Kind < Open || f.Kind > Pong || f.Kind == Data && uint64(f.Value) > uint64(len(b)) {
			return nil
		}
		if f.Kind == Data {
			f.Payload, b = b[:f.Value], b[f.Value:]
		}
		if frames = append(frames, f); len(b) == 0 {
			return frames
		}
	}
	return nil
}
