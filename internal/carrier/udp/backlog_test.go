package udp

import "testing"

func TestAFlowsAllowance(t *testing.T) {
	const packet, packets = 1200, 1_000_000
	for name, c := range map[string]struct {
		read, written int // for each packet that arrives
		kept          bool
	}{
		"a stream that is read, less its headers": {read: 1100, kept: true},
		"acknowledgements of a download":          {written: 10 * packet, kept: true},
		"nothing is read":                         {},
		"reading before a hole frees no more":     {read: 1},
		"half is hoarded":                         {read: packet / 2},
	} {
		var b backlog
		kept := true
		for i := 0; i < packets && kept; i++ {
			kept = b.add(packet)
			b.subtract(c.read, c.written)
		}
		if kept != c.kept {
			t.Errorf("%s: kept is %v", name, kept)
		}
	}
}

func TestADownloadSavesUpNoAllowance(t *testing.T) {
	var b backlog
	if b.subtract(0, 1<<30); b.add(2 * minWindow) {
		t.Error("the flow holds two windows")
	}
}
