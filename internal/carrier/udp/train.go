package udp

import (
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// maxTrain is what Linux takes in one call, less room for headers.
const maxTrain = 60 << 10

var trainBuffers = sync.Pool{New: func() any { return new([maxTrain]byte) }}

// A train gathers the full datagrams that one flow makes in a burst, so that they cost one system call. It waits for no timer.
type train struct {
	socket net.PacketConn
	to     net.Addr
	singly *atomic.Bool // the socket takes only one at a time

	mu        sync.Mutex
	buf       *[maxTrain]byte // nil while none waits
	each, len int
}

// send does not keep datagram. One that is not full ends a burst, and is sent before send returns.
func (t *train) send(datagram []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.buf != nil && (len(datagram) > t.each || t.len+len(datagram) > maxTrain) {
		t.leave()
	}
	if t.buf == nil {
		if len(datagram) < minLimit || t.singly.Load() {
			t.socket.WriteTo(datagram, t.to)
			return
		}
		t.buf, t.each = trainBuffers.Get().(*[maxTrain]byte), len(datagram)
		go t.leaveSoon()
	}
	if t.len += copy(t.buf[t.len:], datagram); len(datagram) < t.each {
		t.leave()
	}
}

// leaveSoon lets whatever else can run go first, for as long as that adds to the train.
func (t *train) leaveSoon() {
	for seen, grew := 0, true; grew; {
		runtime.Gosched()
		t.mu.Lock()
		if seen, grew = t.len, t.len > seen; !grew && t.buf != nil {
			t.leave()
		}
		t.mu.Unlock()
	}
}

func (t *train) leave() {
	if t.len == t.each || !writeSegments(t.socket, t.buf[:t.len], t.each, t.to, t.singly) {
		for datagram := range slices.Chunk(t.buf[:t.len], t.each) {
			t.socket.WriteTo(datagram, t.to)
		}
	}
	trainBuffers.Put(t.buf)
	t.buf, t.len = nil, 0
}
