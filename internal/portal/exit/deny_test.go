package exit

import (
	"testing"

	"golang.org/x/net/dns/dnsmessage"
)

func denying(add func(*Denied, string) error, items ...string) Policy {
	d := new(Denied)
	for _, item := range items {
		if err := add(d, item); err != nil {
			panic(err)
		}
	}
	return Policy{Denied: func() *Denied { return d }}
}

func TestAnEntryThatWouldDenyNothingIsRefused(t *testing.T) {
	for _, site := range []string{"", "*", "192.0.2.256", "192.0.2", "192.0.2.010", "192.0.2.1-192.0.2.9", "192.0.2.0/33", "192.0.2.1:80", "shop.example:443", "https://shop.example/", "a.example b.example", "shop*.example", "a..example", "64:ff9b::192.0.2.1"} {
		if new(Denied).AddSite(site) == nil {
			t.Errorf("the site %q is taken", site)
		}
	}
	for _, ports := range []string{"", "-", "25-", "-25", "9-8", "1-65536", "1-2-3", "smtp"} {
		if new(Denied).AddPorts(ports) == nil {
			t.Errorf("the ports %q are taken", ports)
		}
	}
}

func TestAWholeDeviceCannotResolveADeniedName(t *testing.T) {
	e := &Exit{policy: denying((*Denied).AddSite, "shop.example")} // It has no name server to ask.
	q := dnsmessage.Question{Name: dnsmessage.MustNewName("WWW.Shop.example."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}
	if reply := e.answer(t.Context(), &dnsmessage.Message{Questions: []dnsmessage.Question{q}}); reply.RCode != dnsmessage.RCodeNameError {
		t.Errorf("the answer is %v", reply.RCode)
	}
}
