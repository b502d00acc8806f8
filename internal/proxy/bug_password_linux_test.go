package proxy

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"example.com/hopscotch/internal/knownbug"
)

// The guide says to give the port and the password to a tun2socks. This one is a process of its own, and names port 0.
func TestBugATun2socksInItsOwnProcessGetsNoUDP(t *testing.T) {
	if addr := os.Getenv("TUN2SOCKS_USES"); addr != "" { // This process is the tun2socks.
		said := make([]byte, 14)
		io.ReadFull(dialProxy(t, addr, "\x05\x01\x02\x01\x01u\x01p\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00"), said)
		socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: said[8:12], Port: int(binary.BigEndian.Uint16(said[12:]))})
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		socket.Write([]byte{0, 0, 0, 1, 192, 0, 2, 1, 0, 53, 'x'})
		os.Stdout.WriteString("!")
		io.Copy(io.Discard, os.Stdin)
		return
	}
	carried := make(chan struct{}, 1)
	addr := serve(t, Proxy{Password: "p", Dial: func(context.Context, string, string) (net.Conn, error) {
		carried <- struct{}{}
		return nil, io.EOF
	}})
	program := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	program.Env = append(os.Environ(), "TUN2SOCKS_USES="+addr)
	stdin, _ := program.StdinPipe()
	stdout, _ := program.StdoutPipe()
	if err := program.Start(); err != nil {
		t.Fatal(err)
	}
	defer program.Wait()
	defer stdin.Close()
	stdout.Read(make([]byte, 1))
	select {
	case <-carried:
	case <-time.After(2 * time.Second):
		t.Error("its datagram was not carried")
	}
}

// The program is in the proxy's process, as a web view is. Another app opens many connections between its greeting and its password.
func TestBugAFloodClosesALoginFromTheAppsOwnProcess(t *testing.T) {
	greet := func(addr string) net.Conn {
		conn := dialProxy(t, addr, "\x05\x01\x02")
		conn.SetDeadline(time.Now().Add(handshakeTimeout))
		io.ReadFull(conn, make([]byte, 2))
		return conn
	}
	if addr := os.Getenv("OTHER_APP_FLOODS"); addr != "" { // This process is the other app.
		for range maxStrangers + 100 {
			greet(addr)
		}
		return
	}
	addr := serve(t, Proxy{Password: "p"})
	program := greet(addr)
	app := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	app.Env = append(os.Environ(), "OTHER_APP_FLOODS="+addr)
	if out, err := app.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	io.WriteString(program, "\x01\x01u\x01p")
	if _, err := io.ReadFull(program, make([]byte, 2)); err != nil {
		t.Errorf("the password got no answer: %v", err)
	}
}

// The same, where the proxy cannot tell whose the connections are. Here that is because all are its own process's.
func TestBugAFloodOfStrangersClosesALogin(t *testing.T) {
	knownbug.Open(t, 175)
	addr := serve(t, Proxy{Password: "p"})
	greet := func() net.Conn {
		conn := dialProxy(t, addr, "\x05\x01\x02")
		conn.SetDeadline(time.Now().Add(handshakeTimeout))
		io.ReadFull(conn, make([]byte, 2))
		return conn
	}
	program := greet()
	for range maxStrangers {
		greet()
	}
	io.WriteString(program, "\x01\x01u\x01p")
	if _, err := io.ReadFull(program, make([]byte, 2)); err != nil {
		t.Errorf("the password got no answer: %v", err)
	}
}
