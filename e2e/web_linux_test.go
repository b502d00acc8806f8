package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"time"
)

// get fetches a URL, through a SOCKS5 proxy unless that is empty.
func get(socks, target string) (string, error) {
	transport := &http.Transport{DisableKeepAlives: true}
	if socks != "" {
		transport.Proxy = http.ProxyURL(&url.URL{Scheme: "socks5", Host: socks})
	}
	resp, err := (&http.Client{Transport: transport, Timeout: 20 * time.Second}).Get(target)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", resp.Status, body)
	}
	return string(body), err
}

// browse waits until a client can fetch a page, and returns the address that
// the web server saw.
func (n *network) browse(client *member) (seen string) {
	n.t.Helper()
	web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { io.WriteString(w, r.RemoteAddr) }))
	defer web.Close()
	eventually(n.t, "a page comes through", func() (err error) {
		seen, err = get(client.Addrs["socks"], web.URL)
		return err
	})
	return seen
}

// healthy waits until the members pass their health checks.
func (n *network) healthy(members ...*member) {
	n.t.Helper()
	for _, m := range members {
		eventually(n.t, m.Dir+" is healthy", func() error {
			_, err := get("", "http://"+m.Addrs["metrics"]+"/healthz")
			return err
		})
	}
}
