package launcher

import (
	"context"
	"net"
	"os/exec"
	"testing"
	"time"

	"example.com/hopscotch/internal/proxy"
)

func TestReadyNeedsAPageAndALookup(t *testing.T) {
	page, err := servePage()
	if err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	direct := func(_ context.Context, network, target string) (net.Conn, error) { return net.Dial(network, target) }
	go proxy.Proxy{Dial: direct}.Serve(t.Context(), ln)
	client := &process{Addrs: map[string]string{"socks": ln.Addr().String()}}

	// These programs stand in for a lookup that works, and one that does not.
	for lookup, wait := range map[string]time.Duration{"true": time.Minute, "false": time.Second} {
		binary, err := exec.LookPath(lookup)
		if err != nil {
			t.Skip(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), wait)
		defer cancel()
		d := &demo{network: network{binary: binary}}
		if err := d.await(ctx, client, "http://"+page.Addr); (err == nil) != (lookup == "true") {
			t.Errorf("with the lookup %q: %v", lookup, err)
		}
	}
}
