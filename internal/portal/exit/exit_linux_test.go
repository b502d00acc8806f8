package exit

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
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
	e := New(Config{Host: new(host.Host)})
	conn, err := e.OpenUDP(t.Context(), "203.0.113.255:"+strconv.Itoa(service.LocalAddr().(*net.UDPAddr).Port))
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

// twoAddresses gives the test a machine of its own, whose default address is the first.
func twoAddresses(t *testing.T) (first, second netip.Addr) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	script := "ip link set lo up && ip address add 203.0.113.2 dev lo && ip address add 198.51.100.2 dev lo && ip route add default dev lo src 203.0.113.2"
	if out, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("needs ip: %s", out)
	}
	return netip.MustParseAddr("203.0.113.2"), netip.MustParseAddr("198.51.100.2")
}

// A name server on the machine asks a client's own from the default address, which is the first.
func TestALocalNameServerDoesNotShowTheIngress(t *testing.T) {
	first, second := twoAddresses(t)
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

func TestANameServerAtAnotherOwnAddressDoesNotShowTheIngress(t *testing.T) {
	ingress, egress := twoAddresses(t)
	guard := (&Config{Egress: egress}).newResolverGuard(ingress)
	for server, asked := range map[string]bool{"198.51.100.2:53": false, "0.0.0.0:53": false, "192.0.2.53:53": true} {
		conn, err := dialNameServer(t.Context(), egress, guard, "udp", server)
		if (err == nil) != asked {
			t.Errorf("%s: got %v", server, err)
		}
		if err == nil {
			conn.Close()
		}
	}
}

// The machine has systemd-resolved, and its operator has made the default address the ingress.
func TestAPortalThatCanLookUpNoNameDoesNotStart(t *testing.T) {
	first, second := twoAddresses(t)
	conf := filepath.Join(t.TempDir(), "resolv.conf")
	if err := errors.Join(
		os.WriteFile(conf, nil, 0o600), syscall.Unshare(syscall.CLONE_NEWNS),
		syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""),
	); err != nil {
		t.Skipf("needs a mount namespace: %v", err)
	}
	if err := syscall.Mount(conf, "/etc/resolv.conf", "", syscall.MS_BIND, ""); err != nil {
		t.Skipf("needs a resolv.conf to cover: %v", err)
	}
	const local = "nameserver 127.0.0.53\n"
	for _, c := range []struct {
		ingress, egress netip.Addr
		conf, bridge    string
		starts          bool
	}{
		{first, second, local, "", false},
		{first, second, "# nameserver 192.0.2.53\n", "", false},
		{first, second, local + "nameserver 192.0.2.53\n" + local, "", true},
		{first, second, local, "192.0.2.9:9001", true},
		{second, first, local, "", true},
		{first, first, "nameserver 127.0.0.11\n", "", true}, // as in a container, or standalone
	} {
		os.WriteFile(conf, []byte(c.conf), 0o600)
		err := New(Config{Host: new(host.Host), Ingress: netip.AddrPortFrom(c.ingress, 1), Egress: c.egress, Policy: Policy{Bridge: c.bridge}}).CanResolve()
		if errors.Is(err, errResolverShowsIngress) == c.starts {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// The portal lists its addresses once. One that the machine gets later (a floating address, a new lease, or
// a temporary one of IPv6) leads clients over loopback, past any firewall, to all that listens on 0.0.0.0.
func TestTheExitRefusesAnOwnAddressThatCameLater(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skipf("needs root, to make a network namespace: %v", err)
	}
	run := func(command string) {
		if out, err := exec.Command("sh", "-c", command).CombinedOutput(); err != nil {
			t.Skipf("needs ip: %s", out)
		}
	}
	run("ip link set lo up && ip address add 203.0.113.2/32 dev lo")
	service, err := net.Listen("tcp4", ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	e := New(Config{Host: new(host.Host)})
	run("ip address add 198.51.100.7/32 dev lo")
	for _, own := range []string{"203.0.113.2", "198.51.100.7"} { // The first is the control.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if conn, err := e.Open(ctx, own+":"+strconv.Itoa(service.Addr().(*net.TCPAddr).Port)); err == nil {
			conn.Close()
			t.Errorf("a client reached a service on the portal's machine, at %s", own)
		}
	}
}
