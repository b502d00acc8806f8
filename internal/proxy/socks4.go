package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"time"
)

const (
	version4  = 4
	granted4  = 90
	rejected4 = 91
)

var (
	errBind      = errors.New("a program asked the proxy to accept a connection, which it cannot; for FTP, use passive mode")
	errPassword4 = errors.New("a program used SOCKS4 without the password, which goes in its user name; set it to SOCKS5")
)

// serveSOCKS4 also takes SOCKS4a, in which the address 0.0.0.x says that a name follows.
func (p Proxy) serveSOCKS4(ctx context.Context, conn net.Conn, admitted func()) {
	reply := func(code byte) { conn.Write([]byte{0, code, 7: 0}) }
	r := &reader{r: conn}
	head := r.bytes(8) // version, command, port, address
	user, host := r.terminated(), netip.AddrFrom4([4]byte(head[4:])).String()
	if ip := binary.BigEndian.Uint32(head[4:]); 0 < ip && ip < 256 {
		host = r.terminated()
	}
	switch {
	case r.err != nil:
	case !p.admits(user):
		p.explain(errPassword4)
	case head[1] != commandConnect:
		p.explain(errBind)
	default:
		admitted()
		conn.SetDeadline(time.Time{})
		if stream, err := p.dial(ctx, "tcp", net.JoinHostPort(host, strconv.Itoa(int(binary.BigEndian.Uint16(head[2:]))))); err == nil {
			reply(granted4)
			p.join(ctx, conn, stream)
			return
		}
	}
	reply(rejected4)
}

// terminated reads up to 255 bytes, and the zero that ends them.
func (r *reader) terminated() string {
	for text := []byte{}; len(text) <= 255; {
		b := r.byte()
		if b == 0 {
			return string(text)
		}
		text = append(text, b)
	}
	r.err = errUnsupported
	return ""
}
