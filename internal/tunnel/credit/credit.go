// Package credit works round a flaw in go-yamux v5.1.0 that halves the speed of
// a fast stream. Each time that it enlarges a stream's window, it forgets to
// send the credit for the half of the old window that has just been read. The
// sender then stops for a round trip whenever it has sent half of a window.
//
// We let windows double up to their limit, and then grow by one byte. No other window
// update is of one byte, so that one can be found without keeping any state, and
// be made to carry all that was forgotten. Slow streams never get that far. Once
// yamux is mended it will send no such update, and this package can go.
//
// It trusts yamux to write one frame at a time.
package credit

import (
	"encoding/binary"
	"net"

	"github.com/libp2p/go-yamux/v5"
)

const (
	firstWindow = 256 << 10 // yamux's own

	// A window update is: version, type, two bytes of flags, stream, amount.
	updateSize       = 12
	typeWindowUpdate = 1
	amountAt         = 8
)

// Repay lets config's windows double so many times, from 256 KiB, and returns the
// connection that must be given to yamux with it.
func Repay(conn net.Conn, config *yamux.Config, doublings int) net.Conn {
	limit := uint32(firstWindow << doublings)
	config.InitialStreamWindowSize, config.MaxStreamWindowSize = firstWindow, limit+1
	return repaying{conn, limit - firstWindow/2}
}

type repaying struct {
	net.Conn
	forgotten uint32 // all the credit that yamux has failed to send by then
}

func (c repaying) Write(frame []byte) (int, error) {
	isUpdate := len(frame) == updateSize && frame[1] == typeWindowUpdate
	hasNoFlags := isUpdate && binary.BigEndian.Uint16(frame[2:]) == 0
	if hasNoFlags && binary.BigEndian.Uint32(frame[amountAt:]) == 1 {
		frame = binary.BigEndian.AppendUint32(frame[:amountAt:amountAt], 1+c.forgotten)
	}
	return c.Conn.Write(frame)
}
