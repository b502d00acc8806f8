package tunnel

import (
	"io"
	"net"
	"sync/atomic"
	"time"
)

// halfOpenIdle is how long the second direction of a joined pair may be silent
// once the first has ended.
const halfOpenIdle = 2 * time.Minute

// CopyBufferSize is the memory that [Join] uses for each direction.
const CopyBufferSize = 16 << 10

// Join copies between a and b, both ways, and then closes them. It passes on a
// half-close as one, and a failure as a reset, so that a download that was cut
// short never looks complete. It returns the first error in reading.
func Join(a, b net.Conn) error {
	var moved atomic.Bool
	ended := make(chan error, 2)
	go func() { ended <- copyOneWay(a, b, &moved) }()
	go func() { ended <- copyOneWay(b, a, &moved) }()
	defer a.Close()
	defer b.Close()

	abort := func() {
		Abort(a)
		Abort(b)
	}
	if err := <-ended; err != nil {
		abort()
		<-ended
		return err
	}
	for {
		select {
		case err := <-ended:
			if err != nil {
				abort()
			}
			return err
		case <-time.After(halfOpenIdle):
			if !moved.Swap(false) {
				abort()
			}
		}
	}
}

// copyOneWay returns nil if a write fails, so that the other direction can still
// deliver what dst sent before it closed.
func copyOneWay(dst, src net.Conn, moved *atomic.Bool) error {
	buf := make([]byte, CopyBufferSize)
	for {
		n, err := src.Read(buf)
		if n > 0 {
			moved.Store(true)
			if _, err := dst.Write(buf[:n]); err != nil {
				return nil
			}
		}
		switch {
		case err == io.EOF:
			CloseWrite(dst)
			return nil
		case err != nil:
			return WithoutAddress(err)
		}
	}
}

// CloseWrite ends the sending half of conn, or all of it if it has no halves.
func CloseWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return conn.Close()
}

// Abort closes conn so that, where it can, the other end sees a failure.
func Abort(conn net.Conn) {
	switch c := conn.(type) {
	case interface{ Abort() }:
		c.Abort()
	case interface{ SetLinger(int) error }:
		c.SetLinger(0)
	}
	conn.Close()
}
