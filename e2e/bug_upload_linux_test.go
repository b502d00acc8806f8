package e2e

import (
	"io"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/proxy"
)

// The site reads only after its portal has gone. The kernels can hold all of the smaller upload, but not of the larger.
func TestBugAFinishedUploadIsLostWhenItsPortalRestarts(t *testing.T) {
	n := startDemo(t)
	for signal, size := range map[syscall.Signal]int64{syscall.SIGTERM: 400_000, syscall.SIGKILL: 200_000} {
		n.browse(n.client)
		addr, accept := acceptOne(t)
		dialer, _ := proxy.SOCKS5("tcp", n.client.Addrs["socks"], nil, nil)
		program, err := dialer.Dial("tcp", addr)
		check(t, err)
		site := accept()
		_, err = program.Write(make([]byte, size))
		check(t, err)
		program.Close()
		time.Sleep(5 * time.Second)
		portal := n.portalThatMade(site)
		n.end(signal, portal)
		if got, err := io.Copy(io.Discard, site); got != size || err != nil {
			t.Errorf("the portal was %v: the site got %d bytes of %d: %v", signal, got, size, err)
		}
		n.run(portal)
	}
}
