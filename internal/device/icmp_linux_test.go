package device

import (
	"net"
	"os/exec"
	"testing"
	"time"
)

func (m *machine) shell(script string) {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		m.t.Skipf("needs ip and IPv6: %s", out)
	}
}

func TestNoPingIsAnsweredHoweverLarge(t *testing.T) {
	newMachine(t).shell("ip address add " + IPv6 + " dev tun nodad; ip -6 route add default dev tun")
	for network, to := range map[string]struct {
		ip   string
		kind byte
	}{"ip4:1": {"192.0.2.1", 8}, "ip6:58": {"2001:db8::1", 128}} {
		conn, err := net.Dial(network, to.ip)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for _, size := range []int{8, 9000} {
			conn.Write(append([]byte{to.kind, 0, ^to.kind, 0xff}, make([]byte, size)...))
		}
		conn.SetDeadline(time.Now().Add(200 * time.Millisecond))
		if n, err := conn.Read(make([]byte, 10000)); err == nil {
			t.Errorf("%s answered with %d bytes", to.ip, n)
		}
	}
}
