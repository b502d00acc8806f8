package uplink

import "testing"

func TestStreamsShareTheSpareWindow(t *testing.T) {
	s := new(spare)
	first, _ := s.allowance()
	first.ReserveMemory(256<<10, 0)
	if err := first.ReserveMemory(spareWindow, 0); err != nil {
		t.Fatal(err)
	}
	second, _ := s.allowance()
	if second.ReserveMemory(256<<10, 0) != nil || second.ReserveMemory(1, 0) == nil {
		t.Error("a stream must open when nothing is spare, but not grow")
	}
	first.Done()
	if first.ReserveMemory(1, 0) == nil || second.ReserveMemory(spareWindow, 0) != nil {
		t.Error("a finished stream must give back all that it had")
	}
}
