package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"

	"example.com/hopscotch/internal/tunnel"
)

// maxHeader is the longest that a datagram's SOCKS header can be.
const maxHeader = 3 + 2 + 255 + 2

// An association carries one program's datagrams (UDP ASSOCIATE, in RFC 1928).
type association struct {
	proxy   Proxy
	socket  *net.UDPConn
	program netip.AddrPort // with a secret, a port of 0 gives way to that of the first datagram
	secret  *secret        // nil unless that datagram needs a password
	running sync.WaitGroup
}

type sender struct {
	*association
	socket netip.AddrPort
}

// associate carries datagrams for as long as the connection that asked for that is open.
//
// A datagram has no password. So where one is needed, only the port that the request names may
// send. If it names none, the socket is at a [secret] address. Where none is needed, and the request
// names no socket of its machine, each that sends has flows of its own. So none can take another's.
func (p Proxy) associate(ctx context.Context, control net.Conn, named string) {
	local, remote := control.LocalAddr().(*net.TCPAddr), control.RemoteAddr().(*net.TCPAddr)
	machine := remote.AddrPort().Addr().Unmap()
	from, digits, _ := net.SplitHostPort(named)
	port, _ := strconv.Atoi(digits)
	if p.Password == "" && from != machine.String() { // Some programs name their target, or are behind NAT.
		port = 0
	}
	a := &association{proxy: p, program: netip.AddrPortFrom(machine, uint16(port))}
	err := errUnsupported
	if p.Password == "" || port != 0 {
		a.socket, err = net.ListenUDP("udp", &net.UDPAddr{IP: local.IP, Zone: local.Zone})
	} else if local.IP.IsLoopback() && local.IP.To4() != nil {
		a.socket, a.secret, err = listenInSecret(p.readFile)
	}
	if err != nil {
		reply(control, generalFailure)
		return
	}
	if a.secret != nil {
		defer a.secret.close()
	}
	replyFrom(control, succeeded, a.socket.LocalAddr().(*net.UDPAddr).AddrPort())
	ctx, cancel := context.WithCancel(ctx)
	a.running.Go(func() { a.readProgram(ctx) })
	io.Copy(io.Discard, control)
	cancel()
	a.socket.Close()
	a.running.Wait()
}

// readProgram passes each of the program's datagrams to its flow, until the socket is closed.
func (a *association) readProgram(ctx context.Context) {
	buf := make([]byte, maxHeader+tunnel.MaxDatagram+1)
	for ctx.Err() == nil {
		n, from, err := a.socket.ReadFromUDPAddrPort(buf)
		rest := bytes.NewReader(buf[:max(n, 0)])
		r := &reader{r: rest}
		head := r.bytes(4) // two reserved bytes, number of the fragment, type of address
		target, known := r.address(head[3])
		if err != nil || r.err != nil || !known || head[2] != 0 || rest.Len() > tunnel.MaxDatagram || !a.isProgram(from) {
			continue
		}
		header := slices.Clone(buf[:n-rest.Len()])
		a.proxy.flows.Send(ctx, sender{a, from}, target, buf[len(header):n], func(answer []byte) {
			a.socket.WriteToUDPAddrPort(slices.Concat(header, answer), from)
		})
	}
}

func (a *association) isProgram(from netip.AddrPort) bool {
	from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
	if a.program.Port() == 0 && from.Addr() == a.program.Addr() {
		if a.secret == nil {
			return true
		} else if a.secret.isApp(from) {
			a.program = from
			a.secret.close()
		}
	}
	return from == a.program
}
