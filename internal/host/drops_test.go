package host

import (
	"testing"
	"testing/fstest"
)

func TestDropsAreCountedAtEachQueue(t *testing.T) {
	dir := fstest.MapFS{
		"softnet_stat": {Data: []byte("0000ffff 00000010 00000007\n0000ffff 00000000 00000007\n")},
		"snmp":         {Data: []byte("Ip: InReceives\nIp: 9\nUdp: NoPorts RcvbufErrors SndbufErrors\nUdp: 9 60 40\n")},
		"snmp6":        {Data: []byte("Udp6NoPorts \t9\nUdp6RcvbufErrors \t2000\n")},
		"netstat":      {Data: []byte("TcpExt: TW ListenDrops\nTcpExt: 9 30000\n")},
	}
	if count, unsent, known := countDrops(dir); count != 32116 || unsent != 40 || !known {
		t.Errorf("got %d, with %d unsent, known: %v", count, unsent, known)
	}
	if _, _, known := countDrops(fstest.MapFS{}); known {
		t.Error("a system with no counters is taken to drop nothing")
	}
}
