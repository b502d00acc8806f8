package portmap

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

// PCP and NAT-PMP, its forerunner, share a port, and both open with a version
// and an opcode. Numbers are big-endian.
const (
	routerPort  = 5351
	answerBit   = 0x80
	firstResend = 250 * time.Millisecond
)

// exchange sends a request until it is answered, and decodes the answer.
func exchange(ctx context.Context, l lan, request, answer any) error {
	sent, err := binary.Append(nil, binary.BigEndian, request)
	if err != nil {
		return err
	}
	conn, err := net.DialUDP("udp4", &net.UDPAddr{IP: l.self.AsSlice()}, &net.UDPAddr{IP: l.router.AsSlice(), Port: routerPort})
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	got := make([]byte, 1100)
	for wait := firstResend; ; wait *= 2 {
		conn.Write(sent)
		conn.SetReadDeadline(time.Now().Add(wait))
		n, err := conn.Read(got)
		switch {
		case ctx.Err() != nil:
			return errors.New("no answer")
		case errors.Is(err, os.ErrDeadlineExceeded):
			continue
		case err != nil:
			return err
		case n < 2 || got[0] != sent[0] || got[1] != sent[1]|answerBit:
			return errors.New("the router does not speak it")
		}
		_, err = binary.Decode(got[:n], binary.BigEndian, answer)
		return err
	}
}

func refusal(code int) error { return fmt.Errorf("the router refused, with code %d", code) }

func seconds(d time.Duration) uint32 { return uint32(d / time.Second) }

// pcp is RFC 6887.
type pcp struct{}

// A pcpMap is a MAP request, or its answer.
type pcpMap struct {
	Version, Opcode uint8
	_               uint8
	Result          uint8 // in an answer
	Lease           uint32
	Client          [16]byte // in a request
	Nonce           [12]byte
	Protocol        uint8
	_               [3]byte
	InternalPort    uint16
	ExternalPort    uint16
	ExternalAddr    [16]byte
}

func (pcp) String() string { return "PCP" }

func (pcp) ask(ctx context.Context, l lan, req Request, wanted uint16, lease time.Duration) (answer pcpMap, err error) {
	const tcp, udp = 6, 17
	request := pcpMap{
		Version: 2, Opcode: 1, Lease: seconds(lease), Client: l.self.As16(), Nonce: req.Nonce, Protocol: tcp,
		InternalPort: req.Port, ExternalPort: wanted, ExternalAddr: netip.IPv4Unspecified().As16(),
	}
	if req.UDP {
		request.Protocol = udp
	}
	err = exchange(ctx, l, request, &answer)
	return answer, err
}

func (p pcp) forward(ctx context.Context, l lan, req Request, wanted uint16) (netip.AddrPort, time.Duration, error) {
	answer, err := p.ask(ctx, l, req, wanted, lease)
	if err == nil && (answer.Result != 0 || answer.Nonce != req.Nonce) {
		err = refusal(int(answer.Result))
	}
	external := netip.AddrPortFrom(netip.AddrFrom16(answer.ExternalAddr).Unmap(), answer.ExternalPort)
	return external, time.Duration(answer.Lease) * time.Second, err
}

func (p pcp) remove(ctx context.Context, l lan, req Request, _ uint16) { p.ask(ctx, l, req, 0, 0) }

// natPMP is RFC 6886.
type natPMP struct{}

type (
	pmpRequest struct {
		Version, Opcode            uint8
		_                          uint16
		InternalPort, ExternalPort uint16
		Lease                      uint32
	}
	pmpHeader struct {
		Version, Opcode uint8
		Result          uint16
		Uptime          uint32
	}
	pmpMapping struct {
		Header                     pmpHeader
		InternalPort, ExternalPort uint16
		Lease                      uint32
	}
	pmpAddress struct {
		Header pmpHeader
		Addr   [4]byte
	}
)

func (natPMP) String() string { return "NAT-PMP" }

func (natPMP) ask(ctx context.Context, l lan, req Request, wanted uint16, lease time.Duration) (answer pmpMapping, err error) {
	const udp, tcp = 1, 2
	request := pmpRequest{Opcode: tcp, InternalPort: req.Port, ExternalPort: wanted, Lease: seconds(lease)}
	if req.UDP {
		request.Opcode = udp
	}
	err = exchange(ctx, l, request, &answer)
	return answer, err
}

func (p natPMP) forward(ctx context.Context, l lan, req Request, wanted uint16) (netip.AddrPort, time.Duration, error) {
	var address pmpAddress
	askAddress := [2]byte{}
	if err := exchange(ctx, l, askAddress, &address); err != nil {
		return netip.AddrPort{}, 0, err
	}
	if address.Header.Result != 0 {
		return netip.AddrPort{}, 0, refusal(int(address.Header.Result))
	}
	mapping, err := p.ask(ctx, l, req, wanted, lease)
	if err == nil && mapping.Header.Result != 0 {
		err = refusal(int(mapping.Header.Result))
	}
	external := netip.AddrPortFrom(netip.AddrFrom4(address.Addr), mapping.ExternalPort)
	return external, time.Duration(mapping.Lease) * time.Second, err
}

func (p natPMP) remove(ctx context.Context, l lan, req Request, _ uint16) { p.ask(ctx, l, req, 0, 0) }
