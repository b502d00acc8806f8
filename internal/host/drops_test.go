package host

import (
	"testing"
	"testing/fstest"
)

func TestDropsAreCountedAtEachQueue(t *testing.T) {
	dir := fstest.MapFS{
		"softnet_stat": {Data: []byte("0000ffff 00000010 00000007\n0000ffff 00000000 00000007\n")},
		"snmp":         {Data: []byte("Ip: InReceives\nIp: 9\nUdp: NoPorts RcvbufErrors\nUdp: 9 100\n")},
		"snmp6":        {Data: []byte("Udp6NoPorts \t9\nUdp6RcvbufErrors \t2000\n")},
		"netstat":      {Data: []byte("TcpExt: TW ListenDrops\nTcpExt: 9 30000\n")},
	}
	if count, known := countDrops(dir); count != 32116 || !known {
		t.Errorf("got %d, known: %v", count, known)
	}
	if _, known := countDrops(fstest.MapFS{}); known {
		t.Error("a system with no counters is taken to drop nothing")
	}
}
