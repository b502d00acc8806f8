package uplinkserver

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/limit/quota"
	"example.com/hopscotch/internal/uplink"
)

func uplinkPair(t *testing.T, pool *quota.Pool) (relay, portal *uplink.Uplink) {
	near, far := net.Pipe()
	relay, err := uplink.RelayEnd(near, carrier.Shape{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(relay.Close)
	if portal, err = PortalEnd(far, carrier.Shape{}, pool.Open(nil, nil)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(portal.Close)
	return relay, portal
}

func send(t *uplink.Uplink, bytes int) {
	if stream, err := t.OpenForward(context.Background(), uplink.ClientGroups{}); err == nil {
		stream.Write(make([]byte, bytes))
		stream.Close()
	}
}

func TestWhatIsReadOrClosedIsNotCharged(t *testing.T) {
	const size = 16 << 20
	pool := quota.NewPool(size / 4)
	relay, portal := uplinkPair(t, pool)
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

func TestAnUplinkThatPilesUpBytesIsClosed(t *testing.T) {
	relay, portal := uplinkPair(t, quota.NewPool(1<<20))
	for range 6 {
		send(relay, 200_000)
	}
	<-portal.Done()
}

// An honest relay passes on each of a client's records as a frame, however small.
func TestTinyFramesCostTheirStreamAndNotTheUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := quota.NewPool(1 << 20)
		relay, portal := uplinkPair(t, pool)
		sender, _ := relay.OpenForward(t.Context(), uplink.ClientGroups{})
		stream, _ := portal.Accept()
		var err error
		for i := 0; i < 200_000 && err == nil; i++ {
			_, err = sender.Write([]byte{0})
			synctest.Wait()
		}
		select {
		case <-portal.Done():
			t.Fatal("the uplink was closed")
		default:
		}
		if stream.Close(); err == nil || pool.Held() != 0 {
			t.Errorf("the writer got %v, and %d bytes are charged", err, pool.Held())
		}
	})
}

func TestTheListOfFramesIsChargedAfterTheyAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frames = 2000
		pool := quota.NewPool(1 << 20)
		relay, portal := uplinkPair(t, pool)
		sender, _ := relay.OpenForward(t.Context(), uplink.ClientGroups{})
		stream, _ := portal.Accept()
		for range frames {
			sender.Write([]byte{0})
		}
		synctest.Wait()
		io.ReadFull(stream, make([]byte, openingSize+frames))
		if pool.Held() < 24*frames {
			t.Errorf("only %d bytes are charged", pool.Held())
		}
	})
}

func TestAnswersToThePortalAreChargedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := quota.NewPool(1 << 20)
		relay, portal := uplinkPair(t, pool)
		own, _ := portal.OpenForward(t.Context(), uplink.ClientGroups{})
		stream, _ := relay.Accept()
		stream.Write(make([]byte, 100_000))
		synctest.Wait()
		held := pool.Held()
		if own.Close(); held < 100_000 || pool.Held() != 0 {
			t.Errorf("%d bytes were charged, and %d after closing", held, pool.Held())
		}
	})
}

// A relay sends a byte on each of many streams that the portal might be about to open.
func TestStreamsThatWereNeverOpenedAreCharged(t *testing.T) {
	const limit = 1 << 20
	var frames []byte
	for id := range uint32(limit / 64) {
		frames = append(binary.BigEndian.AppendUint32(append(frames, 0, typeData, 0, 0), 2+2*id), 0, 0, 0, 1, 'x')
	}
	near, far := net.Pipe()
	defer near.Close()
	go io.Copy(io.Discard, near)
	portal, err := PortalEnd(far, carrier.Shape{}, quota.NewPool(limit).Open(nil, nil))
	if err != nil {
		t.Fatal(err)
	}
	defer portal.Close()
	if _, err := near.Write(frames); err == nil {
		t.Error("the portal keeps a record of each, and they are more than its limit")
	}
}

// A frame's buffer may be twice its size, and a relay's frames are often one packet each.
func TestAWholeWindowOfOrdinaryFramesMayWait(t *testing.T) {
	for _, size := range []int{513, 1100, 8<<10 + 41} {
		synctest.Test(t, func(t *testing.T) {
			relay, portal := uplinkPair(t, quota.NewPool(1<<20))
			sender, _ := relay.OpenForward(t.Context(), uplink.ClientGroups{})
			stream, _ := portal.Accept()
			frames := (maxFrame - openingSize) / size
			for range frames {
				sender.Write(make([]byte, size))
			}
			synctest.Wait()
			if _, err := io.ReadFull(stream, make([]byte, openingSize+frames*size)); err != nil {
				t.Errorf("frames of %d bytes: %v", size, err)
			}
		})
	}
}
