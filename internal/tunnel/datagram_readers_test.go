package tunnel_test

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/tunnel"
)

func TestSeveralReadersGetWholeDatagrams(t *testing.T) {
	near, far := net.Pipe()
	in, out := tunnel.Datagrams(near), tunnel.Datagrams(far)
	var whole atomic.Int32
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			defer in.Close()
			buf := make([]byte, 200)
			for n, err := in.Read(buf); err == nil; n, err = in.Read(buf) {
				if n == 100 && bytes.Count(buf[:n], buf[:1]) == n {
					whole.Add(1)
				}
			}
		})
	}
	for i := range 2000 {
		out.Write(bytes.Repeat([]byte{byte(i)}, 100))
	}
	out.Close()
	if readers.Wait(); whole.Load() != 2000 {
		t.Errorf("%d of 2000 were whole", whole.Load())
	}
}
