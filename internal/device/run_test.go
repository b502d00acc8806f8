package device

import (
	"bytes"
	"slices"
	"testing"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

type sample struct {
	six      bool
	host     byte
	port     uint16
	seq, ack uint32
	flags    header.TCPFlags // beside ACK
	options  string
	data     string
}

func (s sample) packet() []byte {
	tcp := append(make(header.TCP, header.TCPMinimumSize), s.options+s.data...)
	tcp.Encode(&header.TCPFields{SrcPort: s.port, SeqNum: s.seq, AckNum: s.ack, DataOffset: uint8(header.TCPMinimumSize + len(s.options)), Flags: header.TCPFlagAck | s.flags, WindowSize: uint16(s.ack)})
	if s.six {
		ip := make(header.IPv6, header.IPv6MinimumSize)
		ip.Encode(&header.IPv6Fields{PayloadLength: uint16(len(tcp)), TransportProtocol: header.TCPProtocolNumber, DstAddr: tcpip.AddrFrom16([16]byte{15: s.host})})
		return append(ip, tcp...)
	}
	ip := make(header.IPv4, header.IPv4MinimumSize)
	ip.Encode(&header.IPv4Fields{TotalLength: uint16(len(ip) + len(tcp)), Protocol: uint8(header.TCPProtocolNumber), DstAddr: tcpip.AddrFrom4([4]byte{3: s.host})})
	return append(ip, tcp...)
}

func joined(packets ...[]byte) (out [][]byte) {
	joinRuns(packets, func(v *buffer.View) { out = append(out, v.ToSlice()) })
	return out
}

func TestOnlyAnUnbrokenRunIsJoined(t *testing.T) {
	const stamp, later, sack = "\x01\x01\x08\x0a11112222", "\x01\x01\x08\x0a33334444", "\x01\x01\x05\x0a11112222"
	half := string(make([]byte, maxPacket/2))
	for name, c := range map[string]struct {
		in   []sample
		want *sample // nil if they stay as they are
	}{
		"data":                 {[]sample{{seq: 1<<32 - 1, data: "ab"}, {seq: 1, ack: 7, data: "c"}, {seq: 2, ack: 7, data: "d"}}, &sample{seq: 1<<32 - 1, ack: 7, data: "abcd"}},
		"stamped data in IPv6": {[]sample{{six: true, options: stamp, data: "a"}, {six: true, seq: 1, options: later, data: "b"}}, &sample{six: true, options: later, data: "ab"}},
		"acknowledgements":     {[]sample{{ack: 1<<32 - 1}, {ack: 5}}, &sample{ack: 5}},
		"repeated ones":        {in: []sample{{ack: 5}, {ack: 5}, {ack: 4}}},
		"selective ones":       {in: []sample{{ack: 1, options: sack}, {ack: 2, options: sack}}},
		"a gap, and a repeat":  {in: []sample{{data: "a"}, {seq: 2, data: "c"}, {seq: 2, data: "c"}}},
		"other connections":    {in: []sample{{data: "a"}, {port: 1, seq: 1, data: "b"}, {port: 1, host: 1, seq: 2, data: "c"}, {six: true, port: 1, host: 1, seq: 3, data: "d"}}},
		"an end":               {in: []sample{{data: "a"}, {seq: 1, flags: header.TCPFlagFin, data: "b"}, {seq: 2, data: "c"}}},
		"other options":        {in: []sample{{data: "a"}, {seq: 1, options: stamp, data: "b"}}},
		"too much":             {in: []sample{{data: half}, {seq: maxPacket / 2, data: half}}},
	} {
		var packets [][]byte
		for _, s := range c.in {
			packets = append(packets, s.packet())
		}
		want := packets
		if c.want != nil {
			want = [][]byte{c.want.packet()}
		}
		if got := joined(packets...); !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%s became %.80q", name, got)
		}
	}
}

func FuzzJoinRuns(f *testing.F) {
	for cut := range 45 {
		f.Add(sample{data: "abc"}.packet(), sample{seq: 3, data: "defgh"}.packet()[:cut+1])
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if got := joined(a, b); len(got) == 1 && plainSegment(got[0]).ip == nil {
			t.Errorf("they became %q", got)
		}
	})
}
