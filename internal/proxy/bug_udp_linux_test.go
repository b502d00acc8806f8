package proxy

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strconv"
	"testing"

	"example.com/hopscotch/internal/knownbug"
)

// The program names port 0. Another app reads the socket's address from the system's list, and sends first.
// The test tells it the port, so that it sends nothing to other tests' sockets.
func TestBugAnAppThatListsSocketsTakesAUDPAssociation(t *testing.T) {
	knownbug.Open(t, 139)
	targets := make(chan string, 2)
	addr := serve(t, Proxy{Password: "p", Dial: func(_ context.Context, _, target string) (net.Conn, error) {
		targets <- target
		return nil, io.EOF
	}})
	control := dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00")
	said := make([]byte, 14)
	if _, err := io.ReadFull(control, said); err != nil || said[5] != succeeded {
		t.Fatal(said, err)
	}
	port := int(binary.BigEndian.Uint16(said[12:]))
	send := func(ip net.IP, mark byte) {
		socket, _ := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		t.Cleanup(func() { socket.Close() })
		socket.WriteToUDP([]byte{0, 0, 0, 1, 192, 0, 2, 1, 0, mark, 'x'}, &net.UDPAddr{IP: ip, Port: port})
	}
	found := false
	for range 100 { // The list can skip a socket while others come and go.
		list, _ := os.ReadFile("/proc/net/udp")
		for _, match := range regexp.MustCompile(fmt.Sprintf(`: ([0-9A-F]{8}):%04X `, port)).FindAllSubmatch(list, -1) {
			word, _ := strconv.ParseUint(string(match[1]), 16, 32)
			if ip := net.IP(binary.NativeEndian.AppendUint32(nil, uint32(word))); !found && ip.Equal(said[8:12]) {
				found = true
				send(ip, 0)
			}
		}
	}
	if !found {
		t.Skip("this system does not list sockets")
	}
	send(said[8:12], 1)
	if target := <-targets; target != "192.0.2.1:1" {
		t.Errorf("the other app sent to %s", target)
	}
}
