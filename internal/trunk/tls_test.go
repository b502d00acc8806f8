package trunk

import (
	"crypto/tls"
	"net"
	"testing"

	"example.com/hopscotch/internal/record"
)

func TestAStrangerCannotChooseADearCurve(t *testing.T) {
	desk, err := NewIdentity(record.Seed{1}.Signer())
	if err != nil {
		t.Fatal(err)
	}
	for curve, want := range map[tls.CurveID]bool{tls.X25519: true, tls.CurveP384: false, tls.CurveP521: false} {
		near, far := net.Pipe()
		go tls.Client(near, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{curve}}).Handshake()
		if _, _, err := desk.Accept(t.Context(), far); (err == nil) != want {
			t.Errorf("%v: got %v", curve, err)
		}
		far.Close()
	}
}
