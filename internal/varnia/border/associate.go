package border

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// lastDatagrams is how long an association outlives its control connection,
// whose end may overtake them.
const lastDatagrams = time.Second

// associate serves SOCKS5's request for UDP, until control ends. It forwards
// between the sender of the first datagram and the address that this names.
// SOCKS5 cannot tell of a closed port, so a refusal is silence.
func associate(control net.Conn, dial func(addr string) (net.Conn, error)) {
	near, err := net.ListenUDP("udp", &net.UDPAddr{IP: control.LocalAddr().(*net.TCPAddr).IP})
	if err != nil {
		_, _ = control.Write(socksRefused)
		return
	}
	var work sync.WaitGroup
	defer work.Wait()
	defer near.Close()
	defer control.Close()
	port := near.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	_, _ = control.Write(binary.BigEndian.AppendUint16(slices.Clone(socksGranted[:len(socksGranted)-2]), port))
	work.Go(func() {
		_, _ = io.Copy(io.Discard, control)
		_ = near.SetReadDeadline(time.Now().Add(lastDatagrams))
	})

	buf := make([]byte, smallBuffer)
	n, user, err := near.ReadFromUDPAddrPort(buf)
	header, to, ok := parseDatagramHeader(buf[:n])
	if err != nil || !ok {
		return
	}
	far, err := dial(to.String())
	if err != nil {
		return
	}
	defer far.Close()
	work.Go(func() { passDatagramsBack(near, user, header, far) })
	for ; err == nil; n, err = near.Read(buf) {
		if data, ok := bytes.CutPrefix(buf[:n], header); ok {
			_, _ = far.Write(data) // It may be lost in any case.
		}
	}
}

func passDatagramsBack(near *net.UDPConn, user netip.AddrPort, header []byte, far net.Conn) {
	buf := slices.Concat(header, make([]byte, smallBuffer))
	for {
		n, err := far.Read(buf[len(header):])
		if err == nil {
			_, _ = near.WriteToUDPAddrPort(buf[:len(header)+n], user)
		} else if !refused(err) {
			return
		}
	}
}

// parseDatagramHeader reads three zeros, the kind of address, the address and a port.
func parseDatagramHeader(datagram []byte) (header []byte, to netip.AddrPort, ok bool) {
	const addrAt = 4
	if len(datagram) < addrAt {
		return nil, to, false
	}
	portAt := addrAt + map[byte]int{1: net.IPv4len, 4: net.IPv6len}[datagram[addrAt-1]]
	if len(datagram) < portAt+2 {
		return nil, to, false
	}
	ip, ok := netip.AddrFromSlice(datagram[addrAt:portAt])
	return slices.Clone(datagram[:portAt+2]), netip.AddrPortFrom(ip, binary.BigEndian.Uint16(datagram[portAt:])), ok
}
