package e2e

import (
	"testing"

	"example.com/hopscotch/internal/testbed/tier"
)

func TestABoundClientSendsFromNoOtherAddress(t *testing.T) {
	tier.Slow(t)
	sendsFromNoOtherAddress(t, func(*resident) {})
}

func TestABoundClientAsksNoNameServerOnItsMachine(t *testing.T) {
	tier.Timed(t)
	sendsFromNoOtherAddress(t, func(r *resident) {
		r.resolver(r.inside, "127.0.0.53", "local-zone: \"test.\" nodefault\nforward-zone:\nname: \".\"\nforward-addr: "+ownResolver)
		r.useResolver(r.inside, "127.0.0.53")
		r.under = []string{"sh", "-ec", `mount -t tmpfs none /run; mkdir -p /run/systemd/resolve
			echo "nameserver $0" >/run/systemd/resolve/resolv.conf; exec "$@"`, ownResolver}
	})
}

func sendsFromNoOtherAddress(t *testing.T, prepare func(*resident)) {
	c, link := newWatchedCountry(t)
	c.shell(c.inside, "ip address add 10.0.0.9/24 dev line")
	c.shell(c.border, "nft 'insert rule inet watch seen ip saddr 10.0.0.2 add @leaks4 { ip daddr . meta l4proto }'")
	r := &resident{country: c, name: "client", socks: "127.0.0.1:1080"}
	prepare(r)
	r.connect(link, "--bind", "10.0.0.9")
	eventually(t, "the proxy works", func() error {
		return contains([]byte(r.curl("--proxy", "http://"+r.socks, "http://four.test")), egress4)
	})
	check(t, contains(c.log("resolver-"+ownResolver), "gateway.test"))
	c.sawNothing()
}
