package proxy

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A secret is the address of an association whose program has a password, and has named no port. Only the reply tells it,
// but another app can find it in two ways. It can read the system's list of sockets, which then also says whose a sender is.
// Where there is no such list, as from Android 10, it must search, and its first wrong guess falls into the trap.
type secret struct {
	trap     *net.UDPConn // has the same port on every other address
	readFile func(string) ([]byte, error)
}

// listenInSecret listens on one of 16 million loopback addresses. The caller closes both results. A nil readFile is os.ReadFile.
func listenInSecret(readFile func(string) ([]byte, error)) (*net.UDPConn, *secret, error) {
	trap, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return nil, nil, err
	}
	trap.SetReadBuffer(1) // One datagram is enough.
	raw, _ := trap.SyscallConn()
	var b [3]byte
	rand.Read(b[:])
	at := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1 + b[0]%254, b[1], b[2]}), trap.LocalAddr().(*net.UDPAddr).AddrPort().Port())
	// Unlike SO_REUSEADDR, this shares the port with no other user.
	setOption(raw, unix.SO_REUSEPORT, 1)
	socket, err := listenWith(unix.SO_REUSEPORT, at)
	setOption(raw, unix.SO_REUSEPORT, 0)
	if err != nil {
		trap.Close()
		return nil, nil, err
	}
	if readFile == nil {
		readFile = os.ReadFile
	}
	return socket, &secret{trap, readFile}, nil
}

func (s *secret) close() { s.trap.Close() }

// probing is held throughout isApp, or one association would take another's probe for a socket of the app's.
var probing sync.Mutex

// isApp reports whether a datagram that has come to the secret address is from the proxy's own app.
func (s *secret) isApp(from netip.AddrPort) bool {
	probing.Lock()
	defer probing.Unlock()
	if usesPort(from.Port()) {
		return isOwnSocket(from)
	}
	probe, err := listenWith(unix.SO_REUSEADDR, from)
	if err == nil { // So could any app.
		probe.Close()
	}
	if !errors.Is(err, syscall.EADDRINUSE) {
		return false
	}
	for range 3 { // The list can skip a socket while others come and go.
		own, others, err := s.holders(from)
		if errors.Is(err, fs.ErrPermission) {
			return !s.isSought()
		} else if err != nil || own+others > 0 {
			return err == nil && others == 0
		}
	}
	return false
}

// isSought reports whether anything has come to the trap.
func (s *secret) isSought() bool {
	var peeked error
	raw, _ := s.trap.SyscallConn()
	raw.Control(func(fd uintptr) {
		_, _, peeked = unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	})
	return !errors.Is(peeked, unix.EAGAIN)
}

// holders counts the listed sockets that could send from an address: this user's, and any other's.
func (s *secret) holders(addr netip.AddrPort) (own, others int, _ error) {
	ip := fmt.Sprintf("%08X", binary.NativeEndian.Uint32(addr.Addr().AsSlice()))
	port, user := fmt.Sprintf("%04X", addr.Port()), strconv.Itoa(os.Geteuid())
	for _, name := range []string{"/proc/net/udp", "/proc/net/udp6"} {
		list, err := s.readFile(name)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return 0, 0, err
		}
		for line := range strings.Lines(string(list)) {
			fields := strings.Fields(line) // number, local address, remote address, four more, user
			if len(fields) < 8 {
				continue
			}
			switch at, atPort, _ := strings.Cut(fields[1], ":"); {
			case atPort != port || !strings.HasSuffix(at, ip) && strings.Trim(at, "0") != "":
			case fields[7] == user:
				own++
			default:
				others++
			}
		}
	}
	return own, others, nil
}

func listenWith(option int, at netip.AddrPort) (*net.UDPConn, error) {
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error { return setOption(c, option, 1) }}
	socket, err := config.ListenPacket(context.Background(), "udp4", at.String())
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

func setOption(c syscall.RawConn, option, value int) (err error) {
	c.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, value) })
	return err
}
