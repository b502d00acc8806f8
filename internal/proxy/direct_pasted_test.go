package proxy

import (
	"reflect"
	"testing"
)

var cleanEntries = []string{"bank.test", "www.bank.com", "my-bank.co.uk", "www.my-bank.com", "me.github.io", "192.168.1.0/24", "2001:db8::/64"}

func TestInvisibleMarksChangeNoList(t *testing.T) {
	for _, entry := range cleanEntries {
		var clean Direct
		if err := clean.Add(entry); err != nil {
			t.Fatal(err)
		}
		for _, mark := range "\u200b\u200c\u200e\u200f\u00ad\u202a\u2060\u2066\ufeff\ufe0f\u034f" {
			for i := range len(entry) + 1 {
				var d Direct
				pasted := entry[:i] + string(mark) + entry[i:]
				if err := d.Add(pasted); err != nil || !reflect.DeepEqual(d, clean) {
					t.Fatalf("%+q lists %v: %v", pasted, d, err)
				}
			}
		}
	}
}

func TestABrokenEntryListsNoStrangers(t *testing.T) {
	for _, entry := range cleanEntries {
		for _, gap := range " \n,\u00a0\u200a#" {
			for i := range len(entry) {
				var d Direct
				pasted := entry[:i] + string(gap) + entry[i:]
				if d.Add(pasted) != nil {
					continue
				}
				for _, stranger := range []string{"news.test", "news.com", "news.co.uk", "news.github.io", "203.0.113.1", "[2002::1]"} {
					if d.lists(stranger + ":443") {
						t.Errorf("%+q lists %s", pasted, stranger)
					}
				}
			}
		}
	}
}

func TestDNSNeverGoesDirect(t *testing.T) {
	var d Direct
	d.Add("10.0.0.0/24 provider.example")
	for target, want := range map[string]bool{
		"10.0.0.1:80": true, "10.0.0.1:53": false, "10.0.0.1:053": false, "10.0.0.1:domain": false, "10.0.0.1:853": false, "ns.provider.example:53": false,
	} {
		if d.lists(target) != want {
			t.Errorf("%s goes direct: %v", target, !want)
		}
	}
}

func TestNoReservedNetworkOfIPv6ListsIPv4(t *testing.T) {
	for _, entry := range []string{"::ffff:0:0/96", "::ffff:0.0.0.0/96", "::ffff:0:0/97", "::ffff:0:0/95", "::/96", "::/8", "::/0", "64:ff9b::/96"} {
		var d Direct
		if d.Add(entry); d.lists("11.0.0.1:443") || d.lists("[::ffff:11.0.0.1]:443") {
			t.Errorf("%s lists %v", entry, d.Networks())
		}
	}
	var d Direct
	if err := d.Add("::ffff:10.0.0.0/104"); !d.lists("10.1.2.3:443") {
		t.Errorf("one network in that form is not listed: %v", err)
	}
}
