//go:build linux

package main

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"

	hyclient "github.com/apernet/hysteria/core/v2/client"
	hyserver "github.com/apernet/hysteria/core/v2/server"
	"github.com/quic-go/quic-go"
	"github.com/xtaci/kcp-go/v5"
)

// The rivals of the UDP carrier, none of them sealed or padded.
var rivals = []design{
	{"quic-go as it is", stockQUIC},
	{"Hysteria 2, its BBR", hysteria},
	{"KCP, with its congestion control", kcpWith(0)},
	{"KCP, without", kcpWith(1)},
}

func selfSigned() []tls.Certificate {
	private := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	der := must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, private.Public(), private))
	return []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: private}}
}

type quicStream struct {
	*quic.Stream
	conn *quic.Conn
}

func (s quicStream) Close() error         { return s.conn.CloseWithError(0, "") }
func (s quicStream) LocalAddr() net.Addr  { return s.conn.LocalAddr() }
func (s quicStream) RemoteAddr() net.Addr { return s.conn.RemoteAddr() }

func stockQUIC(l *line, handle func(net.Conn)) dialFunc {
	ctx := context.Background()
	cfg := &tls.Config{Certificates: selfSigned(), NextProtos: []string{"bench"}, InsecureSkipVerify: true}
	at, dial := l.endpoint()
	ln := must(quic.ListenAddr(at.String(), cfg, nil))
	go func() {
		conn := must(ln.Accept(ctx))
		handle(quicStream{must(conn.AcceptStream(ctx)), conn})
	}()
	return func(first []byte) net.Conn {
		conn := must(quic.DialAddr(ctx, dial.String(), cfg, nil))
		return sendFirst(quicStream{must(conn.OpenStream()), conn}, first)
	}
}

type anyone struct{}

func (anyone) Authenticate(net.Addr, string, uint64) (bool, string) { return true, "" }

type closedWith struct {
	net.Conn
	io.Closer
}

func (c closedWith) Close() error { return c.Closer.Close() }

func hysteria(l *line, handle func(net.Conn)) dialFunc {
	at, dial := l.endpoint()
	target := serveLocally(handle)
	server := must(hyserver.NewServer(&hyserver.Config{
		TLSConfig:     hyserver.TLSConfig{Certificates: selfSigned()},
		Conn:          must(net.ListenPacket("udp", at.String())),
		Authenticator: anyone{},
	}))
	go server.Serve()
	return func(first []byte) net.Conn {
		client, _, err := hyclient.NewClient(&hyclient.Config{
			ServerAddr: net.UDPAddrFromAddrPort(dial),
			TLSConfig:  hyclient.TLSConfig{InsecureSkipVerify: true},
		})
		check(err)
		return sendFirst(closedWith{must(client.TCP(target)), client}, first)
	}
}

func kcpWith(noCongestionControl int) func(*line, func(net.Conn)) dialFunc {
	tune := func(s *kcp.UDPSession) net.Conn {
		s.SetNoDelay(0, 10, 2, noCongestionControl)
		s.SetWindowSize(1024, 1024)
		s.SetReadBuffer(4 << 20)
		return s
	}
	return func(l *line, handle func(net.Conn)) dialFunc {
		at, dial := l.endpoint()
		ln := must(kcp.ListenWithOptions(at.String(), nil, 0, 0))
		go serve(ln, func(conn net.Conn) { handle(tune(conn.(*kcp.UDPSession))) })
		return func(first []byte) net.Conn {
			// KCP has no way to say that it has closed.
			return sendFirst(closedWith{tune(must(kcp.DialWithOptions(dial.String(), nil, 0, 0))), ln}, first)
		}
	}
}
