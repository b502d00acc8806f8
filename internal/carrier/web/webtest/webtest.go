// Package webtest runs real web servers with the example configurations in
// deploy/relay-site. Only tests and benchmarks import it.
package webtest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"time"
)

// Name is the domain of every site.
const Name = "site.example"

// Page is what every site has at its root.
const Page = "a volunteer's own site\n"

// An Authority is a certificate for Name, which is its own root.
type Authority struct {
	Roots     *x509.CertPool
	cert, key []byte
}

// NewAuthority returns a new certificate.
func NewAuthority() *Authority {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{DNSNames: []string{Name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour)}
	a := &Authority{
		Roots: x509.NewCertPool(),
		cert:  pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}),
		key:   pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: must(x509.MarshalECPrivateKey(key))}),
	}
	a.Roots.AppendCertsFromPEM(a.cert)
	return a
}

// Certificate returns the certificate as PEM, for another process to trust.
func (a *Authority) Certificate() []byte { return a.cert }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A Server is a web server's program.
type Server struct {
	Program string
	example string // in deploy/relay-site
	site    string // the rest of its configuration
	args    []string
}

var (
	Nginx = Server{"nginx", "nginx.conf", `daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }
http {
	access_log off;
	client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
	server {
		listen $IP:$PORT ssl http2;
		ssl_protocols TLSv1.2 TLSv1.3;
		ssl_certificate site.crt;
		ssl_certificate_key site.key;
		root www;
		$EXAMPLE
	}
}`, []string{"-e", "stderr", "-p", ".", "-c", "config"}}

	Caddy = Server{"caddy", "Caddyfile", `{
	admin off
	auto_https off
}
https://site.example:$PORT {
	bind $IP
	tls site.crt site.key
	root * www
	file_server
	$EXAMPLE
}`, []string{"run", "--adapter", "caddyfile", "--config", "config"}}
)

// Start serves a site at addr, keeping its files in dir. Each path in relays is
// passed to the address beside it.
func (s Server) Start(dir string, a *Authority, addr netip.AddrPort, relays map[string]string) (stop func(), err error) {
	_, here, _, _ := runtime.Caller(0)
	example, err := os.ReadFile(filepath.Join(here, "../../../../../deploy/relay-site", s.example))
	if err != nil {
		return nil, err
	}
	var examples strings.Builder
	for path, backend := range relays {
		strings.NewReplacer("/SECRET-PATH", path, "127.0.0.1:8471", backend).WriteString(&examples, string(example))
	}
	config := strings.NewReplacer("$IP", addr.Addr().String(), "$PORT", fmt.Sprint(addr.Port()), "$EXAMPLE", examples.String()).Replace(s.site)
	page := filepath.Join(dir, "www/index.html")
	err = errors.Join(
		os.MkdirAll(filepath.Dir(page), 0o700),
		os.WriteFile(page, []byte(Page), 0o600),
		os.Chtimes(page, time.Time{}, time.Unix(1e9, 0)),
		os.WriteFile(filepath.Join(dir, "site.crt"), a.cert, 0o600),
		os.WriteFile(filepath.Join(dir, "site.key"), a.key, 0o600),
		os.WriteFile(filepath.Join(dir, "config"), []byte(config), 0o600),
	)
	if err != nil {
		return nil, err
	}

	var output strings.Builder
	cmd := exec.Command(s.Program, s.args...)
	cmd.Dir, cmd.Stderr = dir, &output
	cmd.Env = append(os.Environ(), "HOME="+dir, "XDG_DATA_HOME="+dir, "XDG_CONFIG_HOME="+dir)
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	stop = func() {
		cmd.Process.Signal(syscall.SIGKILL)
		cmd.Wait()
	}
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", addr.String()); err == nil {
			conn.Close()
			return stop, nil
		}
	}
	stop()
	return nil, fmt.Errorf("%s did not start: %s", s.Program, &output)
}
