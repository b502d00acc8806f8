package exit

import (
	"context"
	"net"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
)

// hidesABlock gives a machine of the test's own 203.0.113.10, among others, by a command.
func hidesABlock(t *testing.T, command string) {
	twoAddresses(t)
	if out, err := exec.Command("sh", "-c", command).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	service, err := net.Listen("tcp4", ":0")
	if err != nil {
		t.Fatal(err)
	}
	defer service.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if conn, err := New(Config{Host: new(host.Host)}).Open(ctx, "203.0.113.10:"+strconv.Itoa(service.Addr().(*net.TCPAddr).Port)); err == nil {
		conn.Close()
		t.Error("a client reached a service on the portal's machine")
	}
}

func TestTheExitHidesABlockOnLoopback(t *testing.T) {
	hidesABlock(t, "ip address add 203.0.113.9/29 dev lo")
}

func TestTheExitHidesABlockThatIsRoutedLocally(t *testing.T) {
	hidesABlock(t, "ip route add local 203.0.113.8/29 dev lo")
}
