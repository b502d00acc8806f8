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

// Join copies between a and b, both ways, and then closes them. It passes on a
// half-close as one, and a failure as a reset, so that a download that was cut
// short never looks complete. It returns the first error in reading.
func Join(a, b net.Conn) error {
	var moved atomic.Bool
	ended := make(chan error, 2)
	go func() { ended <- pour(a, b, &moved) }()
	go func() { ended <- pour(b, a, &moved) }()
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

// pour copies one direction. A failed write leaves the other direction to
// deliver what dst had said before it stopped listening.
func pour(dst, src net.Conn, moved *atomic.Bool) error {
	buf := chunks.Get().(*chunk)
	defer chunks.Put(buf)
	for {
		n, err := src.Read(buf[:])
		if n > 0 {
			moved.Store(true)
			if _, err := dst.Write(buf[:n]); err != nil {
				return nil
			}
		}
		switch {
		case err == io.EOF:
			closeWrite(dst)
			return nil
		case err != nil:
			return anonymous(err)
		}
	}
}

func closeWrite(conn net.Conn) {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		half.CloseWrite()
	} else {
		conn.Close()
	}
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
