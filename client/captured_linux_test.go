package client

import (
	"net"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"example.com/hopscotch/internal/host"
)

// Bug 2141.
func TestAClientOpensNothingInsideAnothersTUN(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		t.Skipf("needs ip: %s", out)
	}
	relay, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	cfg := Config{Store: Dir(t.TempDir())}
	inner, err := cfg.parse()
	if err != nil {
		t.Fatal(err)
	}
	dials := func() bool {
		conn, err := inner.Host.Dial(t.Context(), relay.Addr().String())
		return err == nil && conn.Close() == nil
	}
	if !dials() {
		t.Fatal("it cannot dial at all")
	}
	if out, err := exec.Command("ip", "tuntap", "add", host.CaptureInterface, "mode", "tun").CombinedOutput(); err != nil {
		t.Skipf("needs TUN interfaces: %s", out)
	}
	if dials() {
		t.Error("it dials through the tunnel")
	}
}
