package live

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestADownloadNoticesBytesLostOrRepeated(t *testing.T) {
	sent := make([]byte, 3*chunkSize)
	io.ReadFull(content(7), sent)
	const cut = chunkSize + 100
	for name, resumeAt := range map[string]int{"intact": cut, "lost": cut + 1, "repeated": cut - 1} {
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			http.ReadRequest(bufio.NewReader(far))
			far.Write(sent[:cut])
			far.Write(sent[resumeAt:])
		}()
		last, altered, err := fetchEndless(near, 7)
		near.Close()
		if last.IsZero() || altered != (name != "intact") {
			t.Errorf("%s: altered is %v, with %v", name, altered, err)
		}
	}
}
