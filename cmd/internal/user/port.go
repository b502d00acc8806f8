package user

import (
	"errors"
	"fmt"
	"net"

	"example.com/hopscotch/internal/panel"
	"example.com/hopscotch/internal/phrase"
	"example.com/hopscotch/internal/statuspage"
)

const usualProxy = "127.0.0.1:1080"

var errNoPort = errors.New("cannot offer the proxy; choose another address with --socks")

// listen opens the proxy's port. If the usual one is taken, someone on the page gets another, and a notice that says so.
// It is the same one each time where possible, since their apps are set to it. A command fails instead: its script would not notice.
func (c *connection) listen() (net.Listener, []panel.Part, error) {
	ln, err := net.Listen("tcp", c.socks)
	if err == nil {
		return ln, nil, nil
	}
	if c.started != nil && c.socks == usualProxy {
		for _, port := range []string{"11080", "21080", "0"} {
			if other, err := net.Listen("tcp", "127.0.0.1:"+port); err == nil {
				return other, []panel.Part{movedProxy(other.Addr().String())}, nil
			}
		}
	}
	return nil, nil, fmt.Errorf("%w: %w", errNoPort, err)
}

// movedProxy is the proxy's address, when that is not the usual one.
type movedProxy string

func (movedProxy) Press(_, _ string) error { return nil }

func (address movedProxy) Sections(l phrase.Language) []statuspage.Section {
	return []statuspage.Section{{ID: "moved-proxy", Mood: statuspage.Waiting, Text: []string{
		l.Say("Another program is using port 1080, so the proxy is at %s instead. An app that is still set to port 1080 is not protected.", address),
	}}}
}
