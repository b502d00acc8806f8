package proxy

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"golang.org/x/net/proxy"

	"example.com/hopscotch/internal/tunnel"
)

// serve runs p for the rest of the test, and returns its address.
func serve(t *testing.T, p Proxy) string {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go func() { served <- p.Serve(t.Context(), ln) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return ln.Addr().String()
}

func start(t *testing.T, p Proxy, auth *proxy.Auth) proxy.Dialer {
	d, err := proxy.SOCKS5("tcp", serve(t, p), auth, nil)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestRequestsArriveUnresolved(t *testing.T) {
	d := start(t, Proxy{Dial: func(_ context.Context, _, target string) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			io.WriteString(far, target)
			far.Close()
		}()
		return near, nil
	}}, &proxy.Auth{User: "u", Password: "p"})
	for _, target := range []string{"nowhere.invalid:443", "192.0.2.1:80", "[2001:db8::1]:65535"} {
		conn, err := d.Dial("tcp", target)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(conn); err != nil || string(got) != target {
			t.Errorf("%s: got %q, %v", target, got, err)
		}
		conn.Close()
	}
}

func TestFailedDial(t *testing.T) {
	d := start(t, Proxy{Dial: func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no tunnel") }}, nil)
	if _, err := d.Dial("tcp", "nowhere.invalid:80"); err == nil {
		t.Error("the proxy reported success")
	}
}

// refusing is a stream that the portal refuses after the first write.
type refusing struct{ net.Conn }

func (c refusing) Read([]byte) (int, error) {
	c.Conn.Read(nil)
	return 0, tunnel.ErrNoSuchHost
}

func TestLateRefusalResetsAndIsReported(t *testing.T) {
	refused := make(chan tunnel.Refusal, 1)
	d := start(t, Proxy{
		Dial: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go func() {
				far.Read(make([]byte, 1))
				far.Close()
			}()
			return refusing{near}, nil
		},
		Refused: func(r tunnel.Refusal) { refused <- r },
	}, nil)
	conn, err := d.Dial("tcp", "nowhere.invalid:80")
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Write([]byte{0})
	if _, err := io.ReadAll(conn); err == nil {
		t.Error("a refusal looked like an empty answer")
	}
	if r := <-refused; r != tunnel.ErrNoSuchHost {
		t.Error(r)
	}
}

type script struct {
	io.Reader
	io.Writer
}

func TestHandshakeRefusals(t *testing.T) {
	for name, c := range map[string]struct{ sent, wantPrefix string }{
		"SOCKS4":     {"\x04\x01\x00\x50", ""},
		"GSSAPI":     {"\x05\x01\x01", "\x05\xff"},
		"BIND":       {"\x05\x01\x00\x05\x02\x00\x01\x01\x02\x03\x04\x00\x35", "\x05\x00\x05\x07"},
		"odd type":   {"\x05\x01\x00\x05\x01\x00\x09", "\x05\x00\x05\x08"},
		"short port": {"\x05\x01\x00\x05\x01\x00\x03\x01a\x00", "\x05\x00"},
	} {
		var said strings.Builder
		if _, _, err := new(Proxy).handshake(script{strings.NewReader(c.sent), &said}); err == nil || !strings.HasPrefix(said.String(), c.wantPrefix) {
			t.Errorf("%s: said %q, error %v", name, said.String(), err)
		}
	}
}

func FuzzHandshake(f *testing.F) {
	f.Add("\x05\x01\x02\x01\x01u\x01p\x05\x01\x00\x03\x01a\x00\x50data")
	f.Fuzz(func(t *testing.T, sent string) {
		if _, target, err := new(Proxy).handshake(script{strings.NewReader(sent), io.Discard}); err == nil && target == "" {
			t.Error("a request without a target")
		}
	})
}

func TestAnotherKindOfProxyWorksOrIsExplained(t *testing.T) {
	for sent, want := range map[string]string{
		"\x04\x01\x00\x50\x01\x02\x03\x04p\x00":           "1.2.3.4:80",
		"\x04\x01\x00\x50\x00\x00\x00\x01p\x00a.test\x00": "a.test:80",
		"\x04\x01\x00\x50\x01\x02\x03\x04\x00":            errPassword4.Error(),
		"\x04\x02\x00\x50\x01\x02\x03\x04p\x00":           errBind.Error(),
		"\x16\x03\x01":                                    errTLS.Error(),
		"GET /proxy.pac HTTP/1.1\r\n\r\n":                 errNoProxy.Error(),
		"\xef":                                            errNoProxy.Error(),
	} {
		got := make(chan string, 1)
		dial := func(_ context.Context, _, target string) (net.Conn, error) { got <- target; return nil, io.EOF }
		dialProxy(t, serve(t, Proxy{Password: "p", Dial: dial, Mistaken: func(err error) { got <- err.Error() }}), sent)
		if got := <-got; got != want {
			t.Errorf("%q: got %q, want %q", sent, got, want)
		}
	}
}
