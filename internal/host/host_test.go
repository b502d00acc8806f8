package host

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func listen(t *testing.T) net.Listener {
	ln, err := (*Host)(nil).Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln
}

func TestDialLeavesFromBind(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs all of 127.0.0.0/8")
	}
	from := netip.MustParseAddr("127.9.9.9")
	conn, err := (*Host)(nil).From(from).Dial(t.Context(), listen(t).Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got := conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr(); got != from {
		t.Errorf("left from %v", got)
	}
}

func TestDialThroughProxy(t *testing.T) {
	ln := listen(t)
	go func() {
		if conn, err := ln.Accept(); err == nil {
			defer conn.Close()
			conn.Write([]byte("\x05\x00" + "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00" + "hello"))
			io.Copy(io.Discard, conn)
		}
	}()
	via, err := ParseProxy("socks5://user@" + ln.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	conn, err := (&Host{Proxy: via}).Dial(t.Context(), "example.invalid:80")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.(*net.TCPConn).CloseWrite()
	if got, err := io.ReadAll(conn); string(got) != "hello" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestSilentProxyDoesNotHang(t *testing.T) {
	via, _ := ParseProxy("socks5://" + listen(t).Addr().String())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := (&Host{Proxy: via}).Dial(ctx, "example.invalid:80"); err == nil {
		t.Error("dialed")
	}
}

func TestClockIgnoresWallJumps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset time.Duration
		clock := (&Host{NowFunc: func() time.Time { return time.Now().Add(offset) }}).NewClock()
		clock.Set(time.Now())
		offset = 2 * time.Hour
		time.Sleep(time.Second)
		if !clock.Now().Equal(time.Now()) || clock.Skew() != 2*time.Hour {
			t.Errorf("after a jump: now %v, skew %v", clock.Now(), clock.Skew())
		}
		honest := time.Now().Add(time.Hour)
		clock.Set(honest)
		if clock.Skew() != time.Hour {
			t.Errorf("after Set: skew %v", clock.Skew())
		}
	})
}

func TestWriteFile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(dir, "file")
	if err := errors.Join(WriteFile(path, []byte("old"), 0o600), WriteFile(path, []byte("new"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(path); string(got) != "new" {
		t.Errorf("read %q", got)
	}
	if WriteFile(dir, nil, 0o600) == nil {
		t.Error("replaced a directory")
	}
	if left, _ := os.ReadDir(filepath.Dir(dir)); len(left) != 1 {
		t.Errorf("a failed write left %v", left)
	}
}
