package trunk

import (
	"context"
	"io"
	"net"
	"testing"

	"example.com/hopscotch/internal/server/quota"
	"example.com/hopscotch/internal/tunnel/carrier"
)

func trunkPair(t *testing.T, pool *quota.Pool) (relay, portal *Trunk) {
	near, far := net.Pipe()
	relay, err := RelayEnd(near, carrier.Shape{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(relay.Close)
	if portal, err = PortalEnd(far, carrier.Shape{}, Timing{Lag: new(Lag)}, pool.Open(nil, nil)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(portal.Close)
	return relay, portal
}

func send(t *Trunk, bytes int) {
	if stream, err := t.OpenCarrier(context.Background(), Labels{}); err == nil {
		stream.Write(make([]byte, bytes))
		stream.Close()
	}
}

func TestWhatIsReadOrClosedIsNotCharged(t *testing.T) {
	const size = 16 << 20
	pool := quota.NewPool(size / 4)
	relay, portal := trunkPair(t, pool)
	go send(relay, size)
	stream, err := portal.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if n, err := io.Copy(io.Discard, stream); n != size+int64(openingSize) || pool.Held() != 0 {
		t.Errorf("read %d bytes, error %v, with %d still charged", n, err, pool.Held())
	}

	send(relay, 100_000)
	if stream, err = portal.Accept(); err != nil {
		t.Fatal(err)
	}
	if stream.Close(); pool.Held() != 0 {
		t.Errorf("%d bytes of a closed stream are charged", pool.Held())
	}
}

func TestATrunkThatPilesUpBytesIsClosed(t *testing.T) {
	relay, portal := trunkPair(t, quota.NewPool(1<<20))
	for range 6 {
		send(relay, 200_000)
	}
	<-portal.Done()
}
