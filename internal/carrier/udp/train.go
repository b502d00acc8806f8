package udp

import (
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxTrain holds QUIC's largest burst.
	maxTrain = 24 << 10
	// A train leaves after maxHold, even if its burst is still being paid for.
	maxHold = time.Millisecond
)

var trainBuffers = sync.Pool{New: func() any { return new([maxTrain]byte) }}

// A train gathers the datagrams of one burst, so that they cost one system call.
type train struct {
	socket net.PacketConn
	to     net.Addr
	source []byte       // see [readerOf]
	singly *atomic.Bool // the socket takes only one at a time

	buf       *[maxTrain]byte // nil while none waits
	began     time.Time
	each, len int
}

// send does not keep datagram.
func (t *train) send(datagram []byte) {
	if len(datagram) > t.each || t.len+len(datagram) > maxTrain {
		t.leave()
	}
	if t.buf == nil {
		t.buf, t.each, t.began = trainBuffers.Get().(*[maxTrain]byte), len(datagram), time.Now()
	}
	if t.len += copy(t.buf[t.len:], datagram); len(datagram) < t.each || time.Since(t.began) > maxHold {
		t.leave()
	}
}

func (t *train) leave() {
	if t.buf == nil {
		return
	}
	if t.len == t.each || t.singly.Load() || !writeSegments(t.socket, t.buf[:t.len], t.each, t.to, t.source, t.singly) {
		for datagram := range slices.Chunk(t.buf[:t.len], t.each) {
			writeOne(t.socket, datagram, t.to, t.source)
		}
	}
	trainBuffers.Put(t.buf)
	t.buf, t.len = nil, 0
}

// writeOne takes a failure for a lost datagram.
func writeOne(socket net.PacketConn, datagram []byte, to net.Addr, source []byte) {
	if source == nil {
		socket.WriteTo(datagram, to)
	} else {
		socket.(*net.UDPConn).WriteMsgUDP(datagram, source, to.(*net.UDPAddr))
	}
}
