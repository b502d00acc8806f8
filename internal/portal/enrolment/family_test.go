package enrolment

import (
	"net/netip"
	"reflect"
	"testing"

	"example.com/hopscotch/internal/proto/message/control"
	"example.com/hopscotch/internal/proto/record"
)

// A relay's address is hidden from the council, so it could keep an IPv6 one from clients without IPv6 only if it were told.
func TestTheCouncilCanTellAnIPv6Relay(t *testing.T) {
	told := func(addr string) control.Event {
		e := NewOperator(record.Seed{1}).Attached(record.Key{2}, record.Contact{Addr: netip.MustParseAddrPort(addr), Carrier: 1}, control.Tags{}, 0)
		e.Commitment = record.Hash{} // which shows nothing
		return e
	}
	if reflect.DeepEqual(told("203.0.113.7:443"), told("[2001:db8::7]:443")) {
		t.Error("it is told the same of both")
	}
}
