// Package release is how a program asks for the files of a release. It is outside the protocol's
// revisions and must never change: it is all that a program which is too old can still rely on.
//
// It trusts nothing. Package update verifies what comes.
package release

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
)

const (
	// MaxFile bounds each file of a release. Programs are cut into parts of this size.
	MaxFile = 512 << 10
	// MaxPiece bounds an answer. SmallPiece is for a line that freezes connections.
	MaxPiece, SmallPiece = 64 << 10, 4 << 10

	// Mark begins a request at a gateway or a lifeline, and the name of a portal's bulletin. No other does so.
	Mark = "\xfeupdate"
)

// A Name is the SHA-256 of a file.
type Name [sha256.Size]byte

// Head names the one file that is not named by its content: the signed list of the newest release's files.
var Head Name

// An Ask is for Length bytes of a file, from Offset. The answer is shorter only at the file's end, and empty if there is no such file.
// It says nothing of who asks, or of their version.
type Ask struct {
	Name           Name
	Offset, Length uint32
}

// Encode returns the request.
func (a Ask) Encode() []byte {
	b, _ := binary.Append([]byte(Mark), binary.BigEndian, a) // fails only for a type of no fixed size
	return b
}

// Parse reports whether a request is a well-formed Ask.
func Parse(request []byte) (a Ask, ok bool) {
	fields, ok := bytes.CutPrefix(request, []byte(Mark))
	if !ok {
		return a, false
	}
	_, err := binary.Decode(fields, binary.BigEndian, &a)
	return a, err == nil && a.Offset <= MaxFile && a.Length <= MaxPiece
}

// Of returns the piece of a file that is asked for, without copying it.
func (a Ask) Of(file []byte) []byte {
	rest := file[min(int(a.Offset), len(file)):]
	return rest[:min(int(a.Length), len(rest))]
}

// At a gateway or a lifeline, an answer begins with one of these.
const (
	Served byte = iota
	Busy
)

// ErrBusy says that a server has nothing to spare for updates just now.
var ErrBusy = errors.New("the server is busy")

// Open returns the piece in a gateway's or a lifeline's answer.
func Open(answer []byte) ([]byte, error) {
	if len(answer) == 0 || answer[0] != Served {
		return nil, ErrBusy
	}
	return answer[1:], nil
}

// Named is the release that a network's council has approved. It is zero if that has approved none.
type Named struct {
	Version string
	Index   Name
}

// A Way leads to a server that may have a release.
type Way struct {
	Name string // such as "gateway 2". It has no address
	// Direct says that the server sees the caller's address, or that the way uses up a lifeline's allowance.
	// It is then used only if the person has asked, or their program is too old.
	Direct bool
	Named  Named // by the caller's own roster, and never by the server
	// Unbound says that any release may be taken while the roster names none. That is for a file, which
	// the person has chosen, and for servers, which install nothing, and must serve programs of revision 4.
	Unbound bool
	Piece   uint32                                     // the most to ask for at once
	Get     func(context.Context, Ask) ([]byte, error) `json:"-"`
}
