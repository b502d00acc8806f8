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
	ports := map[uint16]bool{}
	for i := range 200 {
		ports[Port([32]byte{byte(i)})] = true
	}
	if len(ports) < 190 {
		t.Errorf("200 volunteers have %d ports", len(ports))
	}
}

// A relay's identity follows from its port.
func TestPortsOutlastAnUpdate(t *testing.T) {
	for i, want := range []uint16{1031, 18835, 5472} {
		if got := Port([32]byte{byte(i)}); got != want {
			t.Errorf("seed %d has port %d, and had %d", i, got, want)
		}
	}
}
