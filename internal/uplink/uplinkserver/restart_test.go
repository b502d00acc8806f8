package uplinkserver

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"example.com/hopscotch/internal/host"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/proto/record"
	"example.com/hopscotch/internal/testbed/memnet"
	"example.com/hopscotch/internal/uplink"
)

// A recordingConn keeps what is first written to it.
type recordingConn struct {
	net.Conn
	first *[]byte
}

func (c recordingConn) Write(p []byte) (int, error) {
	if *c.first == nil {
		*c.first = slices.Clone(p)
	}
	return c.Conn.Write(p)
}

func TestASiblingsEnrollerAnswersNoRecordedFlight(t *testing.T) {
	knownbug.Open(t, 1438, "it answered a recorded flight")
	operator, network := record.Seed{1}.Signer(), memnet.New(time.Millisecond)
	for _, ip := range []string{"10.1.0.1", "10.2.0.1"} {
		ln, err := ListenEnroller(network.Host(ip), ip+":443", record.Hash{}, operator)
		if err != nil {
			t.Fatal(err)
		}
		defer ln.Close()
	}
	var flight []byte
	line := network.Host("10.9.0.1")
	watched := &host.Host{DialFunc: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := line.Dial(ctx, addr)
		return recordingConn{conn, &flight}, err
	}}
	conn, err := uplink.Dial(t.Context(), watched, uplink.Enroller(record.Hash{}, operator.Key(), "10.1.0.1:443"), operator, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
	if conn, err = line.Dial(t.Context(), "10.2.0.1:443"); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(20 * time.Second))
	conn.Write(flight)
	if n, _ := conn.Read(make([]byte, 1)); n > 0 {
		t.Error("it answered a recorded flight")
	}
}
