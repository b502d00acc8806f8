package device

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// A TUN is the part of wireguard-go's tun.Device that moves packets.
type TUN interface {
	Read(bufs [][]byte, sizes []int, offset int) (int, error)
	Write(bufs [][]byte, offset int) (int, error)
	BatchSize() int
	io.Closer
}

const (
	headroom   = 16 // before each packet, for the system's own header
	maxPacket  = 1 << 16
	maxHeaders = 256
)

// Serve carries the packets of tun until ctx ends or tun fails. It then resets every connection, and closes tun.
func Serve(ctx context.Context, tun TUN, cfg Config) error {
	d, err := Start(&tunOutlet{tun: tun, out: [1][]byte{make([]byte, headroom+MTU)}}, MTU, cfg)
	if err != nil {
		return errors.Join(err, tun.Close())
	}
	defer d.Close() // also what begins meanwhile
	if diverter, ok := tun.(Diverter); ok {
		d.answerDiverted(diverter.NameSockets())
	}
	failed := make(chan error, 1)
	go func() { failed <- receive(tun, d.Deliver) }()
	select {
	case err := <-failed:
		tun.Close()
		return fmt.Errorf("the TUN interface failed: %w", err)
	case <-ctx.Done():
		d.Reset() // while the resets can still be delivered
		tun.Close()
		<-failed
		return nil
	}
}

// A tunOutlet has no queue, and so loses nothing.
type tunOutlet struct {
	tun TUN
	mu  sync.Mutex
	out [1][]byte
}

func (o *tunOutlet) Next() []byte {
	o.mu.Lock()
	return o.out[0][headroom : headroom+MTU]
}

func (o *tunOutlet) Send(size int) {
	defer o.mu.Unlock()
	o.out[0] = o.out[0][:headroom+size]
	o.tun.Write(o.out[:], headroom) // If the interface has gone, Read says so too.
}

// receive passes packets on until the TUN fails or is closed.
func receive(tun TUN, deliver func(...[]byte)) error {
	bufs, sizes := make([][]byte, tun.BatchSize()), make([]int, tun.BatchSize())
	for i := range bufs { // A batch is one large packet, cut evenly. So the later a piece, the smaller it must be.
		bufs[i] = make([]byte, headroom+maxHeaders+maxPacket/(i+1))
	}
	for {
		n, err := tun.Read(bufs, sizes, headroom)
		if _, ofFile := errors.AsType[*os.PathError](err); ofFile || errors.Is(err, os.ErrClosed) || err == io.EOF {
			return err // Any other is about one packet.
		}
		for i, buf := range bufs[:n] {
			deliver(buf[headroom:][:sizes[i]])
		}
	}
}
