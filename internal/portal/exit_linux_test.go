package portal

import (
	"net"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

// A public network's broadcast address looks public, but leads to the portal's own machine and all its neighbours.
func TestNoDatagramIsBroadcast(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	if out, err := exec.Command("sh", "-c", "ip link set lo up && ip address add 203.0.113.2/24 dev lo").CombinedOutput(); err != nil {
		t.Skipf("needs ip: %s", out)
	}
	service, err := net.ListenUDP("udp4", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	cfg := Config{Host: new(host.Host)}
	e := &exit{own: cfg.ownAddresses(), resolve: resolver(cfg.Egress), dialUDP: cfg.Host.Sockets().DialUDP}
	conn, err := e.openUDP(t.Context(), "203.0.113.255:"+strconv.Itoa(service.LocalAddr().(*net.UDPAddr).Port))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte("from a client"))
	service.SetDeadline(time.Now().Add(time.Second))
	if _, from, err := service.ReadFrom(make([]byte, 100)); err == nil {
		t.Errorf("a service on the portal's machine got a client's datagram, from %v", from)
	}
}
