package kinds

import "testing"

func TestEveryKindHasANameAndACarrier(t *testing.T) {
	for _, kind := range All() {
		parsed, _ := Parse(kind.String())
		if c, _ := kind.Carrier(); parsed != kind || c == nil {
			t.Errorf("%v does not", kind)
		}
	}
	if _, err := Kind(200).Carrier(); err == nil {
		t.Error("an unknown kind has a carrier")
	}
}

func TestVolunteersAreSpread(t *testing.T) {
	kinds, ports := map[Kind]int{}, map[uint16]bool{}
	for i := range 200 {
		kind, port := Choose([32]byte{byte(i)})
		kinds[kind]++
		ports[port] = true
	}
	if kinds[TCP] < 70 || kinds[UDP] < 70 || kinds[Web] > 0 || len(ports) < 190 {
		t.Errorf("200 volunteers have %v, on %d ports", kinds, len(ports))
	}
}
