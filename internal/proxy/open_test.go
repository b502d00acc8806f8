package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"example.com/hopscotch/internal/knownbug"
)

func TestASiteWithManyNamesLeavesAPlaceForLargeHeads(t *testing.T) {
	knownbug.Open(t, 1461, "another site has no place")
	var places largeHeads
	for i := range 2 * maxLargeHeads {
		places.take(t.Context(), fmt.Sprint("n", i, ".site.invalid"))
	}
	if !places.take(t.Context(), "other.invalid") {
		t.Error("another site has no place")
	}
}

func TestAPipelinedBarePercentSignMayComeInPieces(t *testing.T) {
	knownbug.Open(t, 1264, "/100% got 400")
	synctest.Test(t, func(t *testing.T) {
		p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) {
			site, toSite := net.Pipe()
			go func() {
				defer site.Close()
				site.Read(make([]byte, 4096))
				io.WriteString(site, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
			}()
			return toSite, nil
		}}
		program, fromProgram := net.Pipe() // No read spans two writes.
		defer program.Close()
		go p.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(fromProgram)}, p.newTransport(), func() {})
		go func() {
			io.WriteString(program, "GET http://site.invalid/ HTTP/1.1\r\nHost: x\r\n\r\nGET ht")
			io.WriteString(program, "tp://site.invalid/100% HTTP/1.1\r\nHost: x\r\n\r\n")
		}()
		in := bufio.NewReader(program)
		for _, path := range []string{"/", "/100%"} {
			answer, err := http.ReadResponse(in, nil)
			if err != nil {
				t.Fatal(err)
			}
			if answer.StatusCode != http.StatusNoContent {
				t.Fatalf("%s got %s", path, answer.Status)
			}
		}
	})
}
