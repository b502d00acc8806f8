package socksudp

import (
	"errors"
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/host"
)

func TestUDPNeverGoesRoundAProxy(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			const noPassword, unsupported = "\x05\x00", "\x05\x07\x00\x01\x00\x00\x00\x00\x00\x00"
			conn.Write([]byte(noPassword + unsupported))
			io.Copy(io.Discard, conn)
		}
	}()
	via, _ := host.ParseProxy("socks5://" + ln.Addr().String())
	if _, err := Sockets(&host.Host{Proxy: via}).DialUDP(t.Context(), "127.0.0.1:9"); !errors.Is(err, carrier.ErrNoSocket) {
		t.Errorf("through a proxy with no UDP: %v", err)
	}
}
