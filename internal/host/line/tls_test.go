package line

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
)

func TestALongHandshakeMessageIsNotKept(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	go func() {
		defer near.Close()
		record := slices.Concat([]byte{22, 3, 1, 0x40, 0}, []byte{1, 0, 0xff, 0xff}, make([]byte, 16<<10-4))
		near.Write(slices.Repeat(record, 3)[:20<<10])
		near.Write(slices.Repeat(record, 3)[20<<10:])
		near.Write([]byte{22})
	}()
	if _, err := io.ReadAll(TLSServer(far, new(tls.Config))); !errors.Is(err, errUnproductive) {
		t.Errorf("got %v", err)
	}
}
