package portal

import (
	"net"
	"net/netip"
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
	e := &exit{own: cfg.ownAddresses(), resolve: resolver(cfg.Egress, new(resolverGuard)), dialUDP: cfg.Host.Sockets().DialUDP}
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

// A name server on the machine asks a client's own from the default address, which is the first.
func TestBugALocalNameServerShowsTheIngress(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	first, second := netip.MustParseAddr("203.0.113.2"), netip.MustParseAddr("198.51.100.2")
	script := "ip link set lo up && ip address add 203.0.113.2 dev lo && ip address add 198.51.100.2 dev lo && ip route add default dev lo src 203.0.113.2"
	if out, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("needs ip: %s", out)
	}
	for _, c := range []struct {
		ingress, egress netip.Addr
		asked           bool
	}{{first, second, false}, {second, first, true}, {first, first, true}} {
		guard := (&Config{Egress: c.egress}).newResolverGuard(c.ingress)
		conn, err := dialNameServer(t.Context(), c.egress, guard, "udp", "127.0.0.53:53")
		if (err == nil) != c.asked || (guard.check() == nil) != c.asked {
			t.Errorf("%+v: got %v, and its health is %v", c, err, guard.check())
		}
		if err == nil {
			conn.Close()
		}
	}
}
