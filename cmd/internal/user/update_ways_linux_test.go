package user

import (
	"errors"
	"net/url"
	"os"
	"testing"

	"example.com/hopscotch/cmd/internal/cli"
	"example.com/hopscotch/internal/host"
)

func TestUpdateAsksNoGatewayThatDoesNotKnowTheAddress(t *testing.T) {
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	dir, plain, proxied := cli.DefaultDir("client"), new(host.Host), &host.Host{Proxy: &url.URL{Host: "127.0.0.1:1"}}
	says := func(when string, h *host.Host, link string, want error) {
		t.Helper()
		err := mayAskDirectly(dir, h, link)
		if !errors.Is(err, want) {
			t.Errorf("%s: %v", when, err)
		}
	}
	if _, err := os.Stat("/var/lib/hopscotch/relay"); err != nil {
		says("where a relay may have a folder of its own", plain, "", errNoClient)
		says("for a newcomer with a link", plain, "link", nil)
	}
	os.MkdirAll(cli.DefaultDir("relay"), 0o700)
	says("beside a relay that has stopped", plain, "", errRelayStopped)
	says("with a link there", plain, "link", errRelayStopped)
	clientStore(dir).Save([]byte("a wallet"))
	says("where a client has connected", plain, "", nil)
	noteRoute(cli.Process{Dir: dir, Host: proxied})
	says("after a run with a proxy", plain, "link", errOtherRoute)
	says("with a proxy again", proxied, "", nil)
	noteRoute(cli.Process{Dir: dir, Host: plain})
	says("after a run without", plain, "", nil)
}
