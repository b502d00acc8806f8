package host

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

func TestAChangeOfRoutesNamesOnlyTheFamiliesThatDependOnThem(t *testing.T) {
	parse := func(both string) (n network) {
		v4, v6, _ := strings.Cut(both, ",")
		n.v4, _ = netip.ParsePrefix(v4 + "/32")
		n.v6, _ = netip.ParsePrefix(v6 + "/64")
		return n
	}
	for _, c := range []struct {
		was, now string
		want     Families
	}{
		{"10.0.0.2,fd01::", "10.0.0.2,fd01::", 0},
		{"10.0.0.2,fd01::", "10.0.0.2,", IPv6},
		{"10.0.0.2,", "10.0.0.2,fd01::", IPv6},
		{"10.0.0.2,fd01::", "10.0.0.2,fd02::", IPv6},
		{"10.0.0.2,fd01::", ",fd01::", IPv4},
		{"10.0.0.2,fd01::", "10.0.1.2,fd02::", BothFamilies},
		{",", "10.0.0.2,", BothFamilies},
		{",fd01::", ",fd02::", BothFamilies},
		{"192.0.0.4,fd01::", "192.0.0.4,fd02::", BothFamilies},
	} {
		if got := parse(c.now).changedSince(parse(c.was)); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

// Bug 4402.
func TestAnotherPublicPrefixIsAnotherNetwork(t *testing.T) {
	var s site
	for i, c := range []struct {
		second int64
		prefix string
		want   bool
	}{
		{0, "2001:db8:1::", false}, {1, "", false}, {2, "fd01::", false}, {3, "2001:db8:1::", false},
		{4, "", false}, {5, "2001:db8:2::", true}, {6, "2001:db8:1::", false}, {7, "2001:db8:2::", false},
		{70, "2001:db8:2::", false}, {71, "2001:db8:1::", true},
	} {
		if to, _ := netip.ParsePrefix(c.prefix + "/64"); s.moved(to, time.Unix(c.second, 0)) != c.want {
			t.Errorf("step %d: %+v", i, c)
		}
	}
}
