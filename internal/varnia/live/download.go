package live

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// A download has no end, and is slow so that a machine can carry thousands.
const (
	downloadPath = "/download/"
	chunkSize    = 1 << 10
	chunkEvery   = 500 * time.Millisecond
)

var errAltered = errors.New("the bytes are not those that were sent")

// content returns the bytes of a numbered download.
func content(number uint64) io.Reader {
	var seed [32]byte
	copy(seed[:], strconv.FormatUint(number, 10))
	return rand.NewChaCha8(seed)
}

// serveEndless sends a download, with no header, until its reader goes away.
func serveEndless(conn net.Conn, name string) {
	number, _ := strconv.ParseUint(name, 10, 64)
	ticker := time.NewTicker(chunkEvery)
	defer ticker.Stop()
	for source, chunk := content(number), make([]byte, chunkSize); ; <-ticker.C {
		source.Read(chunk)
		if _, err := conn.Write(chunk); err != nil {
			return
		}
	}
}

// fetchEndless reads a download until it breaks, and checks every byte. It
// returns when the last good one came.
func fetchEndless(conn net.Conn, number uint64) (last time.Time, altered bool, err error) {
	if _, err := fmt.Fprintf(conn, "GET %s%d HTTP/1.0\r\n\r\n", downloadPath, number); err != nil {
		return last, false, err
	}
	source, got, want := content(number), make([]byte, chunkSize), make([]byte, chunkSize)
	for {
		n, err := conn.Read(got)
		source.Read(want[:n])
		if !bytes.Equal(got[:n], want[:n]) {
			return last, true, errAltered
		}
		if n > 0 {
			last = time.Now()
		}
		if err != nil {
			return last, false, err
		}
	}
}
