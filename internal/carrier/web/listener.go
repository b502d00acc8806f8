package web

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/carrier/stream"
)

const maxHeadPadding = 1024

// Listen takes plain HTTP from the web server. Like every carrier, it does not answer a
// request that it refuses. The web server may then report an error, but only to someone
// who knows the path, and so has the secret.
func (Carrier) Listen(cfg carrier.ListenConfig) (net.Listener, error) {
	if addr, err := netip.ParseAddrPort(cfg.Addr); err != nil || !addr.Addr().IsLoopback() {
		return nil, errors.New("behind a web server, listen on a loopback address, such as 127.0.0.1:8471")
	}
	return stream.Listen(cfg, acceptUpgrade)
}

func acceptUpgrade(server *stream.Server, raw net.Conn) (*stream.Conn, error) {
	head := bufio.NewReader(io.LimitReader(raw, maxHead))
	req, err := http.ReadRequest(head)
	if err != nil {
		return nil, err
	}
	hello, err := encoding.DecodeString(strings.TrimPrefix(req.Header.Get(flightHeader), flightScheme))
	if err != nil {
		return nil, err
	}
	flight, err := server.Admit(bytes.NewReader(hello))
	if err != nil {
		return nil, err
	}
	// Web servers send the head in a TLS record of its own, so it needs its own padding.
	padding := flight.Shape.Rand("the response's head").IntN(maxHeadPadding) + rand.IntN(maxHeadPadding/16)
	response := fmt.Appendf(nil, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Accept: %s\r\nX-Padding: %s\r\n\r\n", acceptKey(req.Header.Get("Sec-WebSocket-Key")), strings.Repeat("0", padding))
	flight.Head = len(response)
	return flight.Answer(&upgraded{Conn: raw, in: after(head, raw), head: response, remote: clientAddr(req, raw)}, nil)
}

// clientAddr believes only the last address in X-Forwarded-For, which the
// web server added. The client may have written the others.
func clientAddr(req *http.Request, raw net.Conn) net.Addr {
	forwarded := strings.Join(req.Header.Values("X-Forwarded-For"), ",")
	last := forwarded[strings.LastIndexByte(forwarded, ',')+1:]
	ip, err := netip.ParseAddr(strings.TrimSpace(last))
	if err != nil {
		return raw.RemoteAddr()
	}
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(ip, 0))
}
