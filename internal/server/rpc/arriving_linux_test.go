package rpc

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// Each stranger holds less than the peer needs, and is in a network of its own.
func TestManyStrangersLeaveRoomForAPeer(t *testing.T) {
	peer := netip.MustParseAddr("127.0.0.1")
	addr, _ := serve(t, "127.0.0.1:0", ServerConfig{MaxBuffered: 192 << 10, IsPeer: func(ip netip.Addr) bool { return ip == peer }}, echo)
	frame := appendFrame(nil, kindRequest, 1, make([]byte, 16<<10))
	var strangers []net.Conn
	for i := range byte(16) {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1+i, 0, 1)}}).Dial("tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		conn.Write(frame[:8<<10])
		strangers = append(strangers, conn)
	}
	time.Sleep(200 * time.Millisecond) // If the server is slower than this, the test is only easier.
	if _, err := newPool(t, PoolConfig{}).Call(t.Context(), addr, make([]byte, 64<<10)); err != nil {
		t.Errorf("the peer got %v", err)
	}
	for _, conn := range strangers {
		conn.Write(frame[8<<10:])
		if h, err := readHeader(conn, len(frame)); err != nil || h.kind != kindReply && h.kind != kindBusy {
			t.Errorf("a stranger should be answered or put off, and keep its connection: %+v, %v", h, err)
		}
	}
}
