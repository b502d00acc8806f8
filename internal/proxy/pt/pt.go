// Package pt is the client's side of Tor's pluggable transport specification,
// version 1: the environment that Tor sets, and the lines that it reads.
// It trusts the Tor process that started it.
package pt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"example.com/hopscotch/internal/host"
)

// Method is the transport's name in Tor's configuration.
const Method = "hopscotch"

// Managed reports whether the process was started as a pluggable transport.
func Managed(getenv func(string) string) bool { return getenv("TOR_PT_MANAGED_TRANSPORT_VER") != "" }

// A Tor is the parent process, and what it asked for.
type Tor struct {
	StateDir    string     // the transport's own
	Proxy, Bind string     // a SOCKS5 URL and an IPv4 address, or empty
	Bind6       netip.Addr // or zero

	closesStdin bool
	out         io.Writer
}

// Greet reads Tor's settings from the environment, and answers on out, which should be standard
// output. If it fails it has told Tor why, and the process should exit.
// Otherwise Tor waits for [Tor.Offer] or [Tor.Fail].
func Greet(getenv func(string) string, out io.Writer) (*Tor, error) {
	t := &Tor{Proxy: escapeLogin(getenv("TOR_PT_PROXY")), Bind: getenv("TOR_PT_OUTBOUND_BIND_ADDRESS_V4"), out: out}
	if !slices.Contains(strings.Split(getenv("TOR_PT_MANAGED_TRANSPORT_VER"), ","), "1") {
		t.say("VERSION-ERROR no-version")
		return nil, errors.New("only version 1 of the pluggable transport protocol is supported")
	}
	t.say("VERSION 1")
	methods, state := getenv("TOR_PT_CLIENT_TRANSPORTS"), getenv("TOR_PT_STATE_LOCATION")
	if methods == "" || state == "" {
		const why = "a client transport needs TOR_PT_CLIENT_TRANSPORTS and TOR_PT_STATE_LOCATION"
		t.say("ENV-ERROR " + why)
		return nil, errors.New(why)
	}
	if text := getenv("TOR_PT_OUTBOUND_BIND_ADDRESS_V6"); text != "" {
		if t.Bind6, _ = netip.ParseAddr(strings.Trim(text, "[]")); !t.Bind6.Is6() {
			const why = "TOR_PT_OUTBOUND_BIND_ADDRESS_V6 is no IPv6 address"
			t.say("ENV-ERROR " + why)
			return nil, errors.New(why)
		}
	}
	t.StateDir, t.closesStdin = filepath.Join(state, Method), getenv("TOR_PT_EXIT_ON_STDIN_CLOSE") == "1"
	if t.Proxy != "" {
		if _, err := host.ParseProxy(t.Proxy); err != nil {
			t.say("PROXY-ERROR only a SOCKS5 proxy is supported")
			return nil, err
		}
		t.say("PROXY DONE")
	}
	wanted := false
	for name := range strings.SplitSeq(methods, ",") {
		if name == Method || name == "*" {
			wanted = true
		} else {
			t.say("CMETHOD-ERROR " + name + " no such method")
		}
	}
	if !wanted {
		t.say("CMETHODS DONE")
		return nil, fmt.Errorf("name the transport %q in ClientTransportPlugin", Method)
	}
	return t, nil
}

// escapeLogin makes a URL of Tor's description of a proxy, which has the user and the password as they are in torrc.
func escapeLogin(proxy string) string {
	scheme, rest, _ := strings.Cut(proxy, "://")
	at := strings.LastIndexByte(rest, '@')
	if at < 0 {
		return proxy
	}
	user, password, _ := strings.Cut(rest[:at], ":")
	return scheme + "://" + url.UserPassword(user, password).String() + rest[at:]
}

// Offer tells Tor where the SOCKS5 proxy listens.
func (t *Tor) Offer(socks net.Addr, version string) {
	t.say("STATUS TYPE=version IMPLEMENTATION=" + Method + " VERSION=" + quote(version))
	t.say(fmt.Sprint("CMETHOD ", Method, " socks5 ", socks))
	t.say("CMETHODS DONE")
}

// Fail tells Tor that the transport could not start.
func (t *Tor) Fail(err error) {
	t.say("CMETHOD-ERROR " + Method + " " + err.Error())
	t.say("CMETHODS DONE")
}

// Log puts a line in Tor's log, at the level that Tor shows by default.
func (t *Tor) Log(message string) { t.say("LOG SEVERITY=notice MESSAGE=" + quote(message)) }

// UntilGone returns a context that also ends when stdin closes, if Tor has said that it signals its exit that way.
func (t *Tor) UntilGone(ctx context.Context, stdin io.Reader) context.Context {
	if !t.closesStdin {
		return ctx
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() { // until the process ends, if the input stays open
		io.Copy(io.Discard, stdin)
		cancel()
	}()
	return ctx
}

// say writes one line, in the printable ASCII that the protocol allows.
func (t *Tor) say(line string) {
	fmt.Fprintln(t.out, strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return ' '
		}
		return r
	}, line))
}

func quote(s string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace(s) + `"`
}
