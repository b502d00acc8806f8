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
	leavesAPlace(t, "n%d.site.invalid")
	leavesAPlace(t, "2001:db8::%d")
}

func TestASiteWithManyDomainsLeavesAPlaceForLargeHeads(t *testing.T) {
	knownbug.Open(t, 1461, "another site has no place")
	leavesAPlace(t, "site%d.invalid")
}

func leavesAPlace(t *testing.T, names string) {
	var places largeHeads
	for i := range 2 * maxLargeHeads {
		places.take(t.Context(), fmt.Sprintf(names, i))
	}
	if !places.take(t.Context(), "other.invalid") {
		t.Error("another site has no place")
	}
}

func TestAPipelinedBarePercentSignMayComeInPieces(t *testing.T) {
	for _, rest := range []string{"\r\n", "\n", "Content-Length: 3\r\n\r\nabc", "Content-Length: 3\r\n\r\na\n\n\r\n", "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\n0\r\nA: b\r\n\r\n"} {
		both := "POST http://site.invalid/ HTTP/1.1\r\nHost: x\r\n" + rest + "GET http://site.invalid/100% HTTP/1.1\r\nHost: x\r\n\r\n"
		for i := 1; i < len(both); i++ {
			bothAreAnswered(t, both[:i], both[i:])
		}
	}
}

func bothAreAnswered(t *testing.T, first, second string) {
	synctest.Test(t, func(t *testing.T) {
		p := Proxy{Dial: func(context.Context, string, string) (net.Conn, error) {
			site, toSite := net.Pipe()
			go func() {
				defer site.Close()
				if r, err := http.ReadRequest(bufio.NewReader(site)); err == nil {
					io.Copy(io.Discard, r.Body)
				}
				io.WriteString(site, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
			}()
			return toSite, nil
		}}
		program, fromProgram := net.Pipe() // No read spans two writes.
		defer program.Close()
		go p.serveHTTP(t.Context(), bufferedConn{fromProgram, bufio.NewReader(fromProgram)}, p.newTransport(), func() {})
		go func() {
			io.WriteString(program, first)
			io.WriteString(program, second)
		}()
		in := bufio.NewReader(program)
		for _, path := range []string{"/", "/100%"} {
			answer, err := http.ReadResponse(in, nil)
			if err != nil {
				t.Fatal(err)
			}
			if answer.StatusCode != http.StatusNoContent {
				t.Fatalf("after %q, %s got %s", first, path, answer.Status)
			}
		}
	})
}
