package line_test

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/host/line"
)

func TestEarlyWritesLeaveTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			c := line.Cork(near)
			write := func(sizes ...int) {
				for _, size := range sizes {
					c.Write(make([]byte, size))
				}
			}
			write(100, 1, 2, 3)
			time.Sleep(time.Second)
			write(4, 5)
			c.Close()
		}()
		var packets []int
		for buf := make([]byte, 1000); ; {
			n, err := far.Read(buf)
			if err == io.EOF {
				break
			}
			packets = append(packets, n)
		}
		if want := []int{100, 6, 9}; !slices.Equal(packets, want) {
			t.Errorf("got %v, want %v", packets, want)
		}
	})
}
