package carrier

import (
	"net"
	"syscall"
	"testing"
)

// Nothing but eviction ends a stranger's connection, so that must begin while the process still has files.
func TestScannersCannotUseUpTheDescriptors(t *testing.T) {
	var old syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &old)
	const files = 1024
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: old.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &old)
	l := NewListener(nil, NewKey([32]byte{}), func() error { return nil })
	defer l.Close()
	for n := range files {
		l.TrackPending(&net.TCPAddr{IP: net.IP{198, 51, byte(n >> 8), byte(n)}})
	}
	if l.pending.Len() > files/2 {
		t.Errorf("strangers hold %d of %d files", l.pending.Len(), files)
	}
}
