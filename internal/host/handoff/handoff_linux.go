package handoff

import (
	"bytes"
	"errors"
	"net"
	"os"
	"syscall"

	"example.com/hopscotch/internal/host"
)

// NewChute returns a chute, which must be closed.
func NewChute() (*Chute, error) {
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	syscall.SetsockoptInt(fds[0], syscall.SOL_SOCKET, syscall.SO_SNDBUF, 4<<20) // The system may allow less.
	file, end := os.NewFile(uintptr(fds[0]), "chute"), os.NewFile(uintptr(fds[1]), "chute")
	defer file.Close()
	top, err := net.FileConn(file)
	if err != nil {
		end.Close()
		return nil, err
	}
	return &Chute{end, top.(*net.UnixConn)}, nil
}

// Pass sends a copy of conn, and what has been read of it. It fails if the chute is full, as a socket's backlog can be.
func (c *Chute) Pass(conn syscall.Conn, read []byte) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	top, err := c.top.SyscallConn()
	if err != nil {
		return err
	}
	var sending, closed error
	err = raw.Control(func(fd uintptr) {
		closed = top.Control(func(top uintptr) {
			sending = syscall.Sendmsg(int(top), append([]byte{0}, read...), syscall.UnixRights(int(fd)), nil, 0)
		})
	})
	return errors.Join(err, closed, sending)
}

// Listen returns the connections that come from a chute's end, as if it were a socket at addr.
func Listen(end *os.File, addr string) (net.Listener, error) {
	local, err := net.ResolveTCPAddr("tcp", addr)
	if err != nil {
		return nil, err
	}
	conn, err := net.FileConn(end)
	if bottom, ok := conn.(*net.UnixConn); ok {
		return listener{bottom, local}, nil
	}
	return nil, errors.Join(errors.New(Env+" is set, but nothing hands it connections"), err)
}

type listener struct {
	*net.UnixConn
	addr net.Addr
}

func (l listener) Addr() net.Addr { return l.addr }

func (l listener) Accept() (net.Conn, error) {
	for read, control := make([]byte, 1+MaxRead), make([]byte, syscall.CmsgSpace(4)); ; {
		n, size, _, _, err := l.ReadMsgUnix(read, control)
		if err != nil {
			return nil, err
		}
		if conn := socketIn(control[:size]); conn != nil {
			return &resumed{conn, bytes.Clone(read[1:n])}, nil
		}
	}
}

// socketIn returns nil if the process has no descriptor to spare.
func socketIn(control []byte) socket {
	messages, _ := syscall.ParseSocketControlMessage(control)
	if len(messages) != 1 {
		return nil
	}
	fds, _ := syscall.ParseUnixRights(&messages[0])
	if len(fds) != 1 {
		return nil
	}
	file := os.NewFile(uintptr(fds[0]), "socket")
	defer file.Close()
	conn, _ := host.KeepQueueShort(net.FileConn(file))
	s, _ := conn.(socket)
	return s
}

// A socket is what roles use of a *net.TCPConn. Its WriteTo would skip what has been read.
type socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(int) error
}

// A resumed connection gives again what has been read of it.
type resumed struct {
	socket
	unread []byte
}

func (c *resumed) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.socket.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}
