package gatewayhttp

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/hopscotch/internal/proto/record"
)

// resolvers speak DNS over HTTPS (RFC 8484) at addresses that their certificates name: Cloudflare's,
// Google's and Quad9's. A false answer costs only time, since the front must still prove its name.
var resolvers = []string{"https://1.1.1.1/dns-query", "https://8.8.8.8/dns-query", "https://9.9.9.9/dns-query"}

// resolverTimeout lets all be asked, in turn, within dialTimeout.
const resolverTimeout = 4 * time.Second

// reserved matches the names that no public resolver should be asked for (RFC 6761).
var reserved = regexp.MustCompile(`(?i)^[^.]*$|(^|\.)(example(\.com|\.net|\.org)?|test|invalid|localhost|local|internal|onion)$`)

// PublicName returns the name by which a front is dialled, if that is one in the public DNS.
func PublicName(front record.Gateway) string {
	name, _, _ := net.SplitHostPort(front.DialAddr())
	name = strings.TrimSuffix(name, ".")
	if _, err := netip.ParseAddr(name); err == nil || reserved.MatchString(name) {
		return ""
	}
	return name
}

// address returns the host:port to dial.
func (c *Client) address(ctx context.Context, way Way) (string, error) {
	_, port, _ := net.SplitHostPort(way.Front.DialAddr())
	switch way.Method {
	case ByName:
		return way.Front.DialAddr(), nil
	case ByAddress:
		return net.JoinHostPort(way.Front.IP.String(), port), nil
	}
	for _, url := range resolvers {
		if ip, err := c.resolve(ctx, url, PublicName(way.Front)); err == nil {
			return net.JoinHostPort(ip.String(), port), nil
		}
	}
	return "", &net.DNSError{Err: "no public resolver gave an address"}
}

func (c *Client) resolve(ctx context.Context, url, name string) (ip netip.Addr, err error) {
	ctx, cancel := context.WithTimeout(ctx, resolverTimeout)
	defer cancel()
	question := dnsmessage.Question{Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
	if question.Name, err = dnsmessage.NewName(name + "."); err != nil {
		return ip, err
	}
	m := dnsmessage.Message{Header: dnsmessage.Header{RecursionDesired: true}, Questions: []dnsmessage.Question{question}}
	query, err := m.Pack()
	if err != nil {
		return ip, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(query))
	if err != nil {
		return ip, err
	}
	req.Header = http.Header{"Content-Type": {"application/dns-message"}, "Accept": {"application/dns-message"}, "User-Agent": {""}}
	t := newTrial(Way{Front: record.Gateway{URL: url}})
	if err := c.open(ctx, t, func() {}); err != nil {
		return ip, err
	}
	defer t.conn.Close()
	resp, err := t.conn.RoundTrip(req)
	if err != nil {
		return ip, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, 1<<16))
	if err = errors.Join(err, m.Unpack(answer)); err != nil {
		return ip, err
	}
	for _, r := range m.Answers {
		if a, ok := r.Body.(*dnsmessage.AResource); ok {
			return netip.AddrFrom4(a.A), nil
		}
	}
	return ip, errors.New("the name has no address")
}
