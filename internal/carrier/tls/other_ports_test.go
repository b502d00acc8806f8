package tls

import (
	"testing"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/knownbug"
	"example.com/hopscotch/internal/testbed/memnet"
)

func TestARelayOnPort443AnswersAtPort80AsASiteDoes(t *testing.T) {
	knownbug.Open(t, 1439, "connection refused")
	network := memnet.New(time.Millisecond)
	ln := must(Carrier{}.Listen(carrier.ListenConfig{Sockets: network.Host("10.1.0.1").Sockets(), Addr: "10.1.0.1:443", Key: carrier.NewKey([32]byte{1}), Now: time.Now}))
	defer ln.Close()
	conn, err := network.Host("10.9.0.1").Dial(t.Context(), "10.1.0.1:80")
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
