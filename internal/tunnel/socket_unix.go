//go:build unix

package tunnel

import "syscall"

const seesDisconnects = true

// disconnected reports whether the kernel is done with conn, so that no write to it can wait.
func disconnected(conn tcpSocket) bool {
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	closed := raw.Control(func(fd uintptr) { _, err = syscall.Getpeername(int(fd)) })
	return closed != nil || err != nil
}

// takeError returns why conn broke, unless the kernel has told another call. It then tells no other.
func takeError(conn tcpSocket) error {
	var errno int
	if raw, err := conn.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { errno, _ = syscall.GetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_ERROR) })
	}
	if errno <= 0 {
		return nil
	}
	return syscall.Errno(errno)
}

// AwaitRead implements [awaiter].
func (s *socket) AwaitRead() {
	raw, err := s.tcp.SyscallConn()
	if err != nil || s.filled.Load() {
		return
	}
	raw.Read(func(fd uintptr) bool {
		var b [1]byte
		_, _, err := syscall.Recvfrom(int(fd), b[:], syscall.MSG_PEEK)
		if err != syscall.EAGAIN && err != syscall.EINTR {
			s.note(err)
		}
		return err != syscall.EAGAIN
	})
}
