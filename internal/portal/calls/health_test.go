package calls

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/carrier"
	"example.com/hopscotch/internal/proto/record"
)

func TestOnlyAnUnheardRelayIsSentAwayAndOnlyOnceAnHour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, times := NewExchange(nil, nil), 0
		e.Attach(contact, beaconKey, nil)
		for sent := range uint64(10) {
			e.hear(carrier.Secret(beaconKey).Box("a beacon").Seal(nil, binary.BigEndian.AppendUint64(nil, sent), nil), contact.Addr)
			if time.Sleep(3 * 25 * time.Second); len(e.Unheard(func(record.Key) bool { return true })) > 0 {
				t.Fatal("two lost beacons sent it away")
			}
		}
		for range 90 {
			time.Sleep(time.Minute)
			times += len(e.Unheard(func(record.Key) bool { return true }))
		}
		if times != 2 {
			t.Errorf("it was sent away %d times in 90 minutes", times)
		}
	})
}
