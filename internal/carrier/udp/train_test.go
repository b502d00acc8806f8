package udp

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestATrainArrivesAsTheDatagramsThatMadeIt(t *testing.T) {
	var sockets [2]net.PacketConn
	for i := range sockets {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		sockets[i] = socket
	}
	sockets[1].SetDeadline(time.Now().Add(time.Minute))
	train := &train{socket: sockets[0], to: sockets[1].LocalAddr(), singly: new(atomic.Bool)}
	train.singly.Store(!canSegment(sockets[0]))
	sizes := []int{200, maxLimit, maxLimit, 300, minLimit, minLimit, maxLimit, minLimit, maxLimit, maxLimit}
	for i, size := range sizes {
		train.send(bytes.Repeat([]byte{byte(i)}, size))
	}
	train.leave()
	buf := make([]byte, maxTrain)
	for i, size := range sizes {
		if n, _, err := sockets[1].ReadFrom(buf); !bytes.Equal(buf[:n], bytes.Repeat([]byte{byte(i)}, size)) {
			t.Fatalf("datagram %d had %d bytes, not %d: %v", i, n, size, err)
		}
	}
}
