package statuspage

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/hopscotch/internal/phrase"
)

const hostile = `"><script>alert(1)</script>`

func serve(t *testing.T, dir string, press func(url.Values)) *url.URL {
	stop := Serve(dir, func(phrase.Language) Page {
		return Page{
			Error: hostile, Field: &Field{Label: hostile, Text: "</textarea>" + hostile}, Buttons: []Button{{Name: hostile, Label: hostile}},
			Sections: []Section{
				{hostile, hostile, hostile, []string{hostile}, &Field{Label: hostile, Text: hostile, OneLine: true}, nil, &File{hostile, hostile, nil}, []Button{{Name: hostile, Label: hostile}}, hostile},
				{Field: &Field{Label: hostile, Text: "</textarea>" + hostile, ReadOnly: true}},
			},
			Title: hostile, Headline: hostile, Text: []string{hostile}, Warnings: []string{hostile}, Footer: hostile,
			Figures: []Figure{{hostile, hostile, hostile}}, Charts: []Chart{{hostile, []Bar{{hostile, 0}}, Bytes}},
		}
	}, press)
	t.Cleanup(stop)
	address, _ := url.Parse(URL(dir))
	return address
}

// ask returns every byte of the answer to a request.
func ask(t *testing.T, address *url.URL, request, host string) string {
	conn, err := net.Dial("tcp", address.Host)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n", request, host)
	answer, _ := io.ReadAll(conn)
	return string(answer)
}

func TestOnlyTheSecretAtALoopbackNameIsAnswered(t *testing.T) {
	address := serve(t, t.TempDir(), nil)
	get := "GET " + address.Path
	for _, host := range []string{address.Host, "localhost:8080", "[::1]:8080"} {
		if answer := ask(t, address, get, host); !strings.HasPrefix(answer, "HTTP/1.1 200") {
			t.Errorf("at %s: %q", host, answer)
		}
	}
	for _, r := range [][2]string{
		{get, "rebound.example:" + address.Port()}, {get, "127.0.0.1.rebound.example"}, {get, "localhost.rebound.example"},
		{"GET /", address.Host}, {get + "x", address.Host}, {get[:len(get)-1], address.Host},
		{"POST " + address.Path, address.Host}, {"OPTIONS *", address.Host},
	} {
		if answer := ask(t, address, r[0], r[1]); answer != "" {
			t.Errorf("%q got %q", r, answer)
		}
	}
}

func TestOnlyThePageItselfPressesItsButtons(t *testing.T) {
	var presses atomic.Int32
	address := serve(t, t.TempDir(), func(url.Values) { presses.Add(1) })
	post := "POST " + address.Path
	for _, r := range [][2]string{
		{"POST /", address.Host}, {post + "x", address.Host}, {"PUT " + address.Path, address.Host}, {post, "rebound.example"},
		{post, address.Host + "\r\nSec-Fetch-Site: cross-site"}, {post, address.Host + "\r\nSec-Fetch-Site: same-site"},
		{post, address.Host + "\r\nOrigin: http://127.0.0.1:1"}, {post, address.Host + "\r\nOrigin: null"},
	} {
		if answer := ask(t, address, r[0], r[1]); answer != "" {
			t.Errorf("%q got %q", r, answer)
		}
	}
	ask(t, address, "GET "+address.Path+"?do=quit", address.Host)
	answer := ask(t, address, post+"?lang=fa", address.Host+"\r\nOrigin: http://"+address.Host)
	if presses.Load() != 1 || !strings.Contains(answer, "Location: "+address.Path+"?lang=fa") {
		t.Errorf("there were %d presses, and the page's own got %q", presses.Load(), answer)
	}
}

func TestWhatAPortalSaysCannotBecomeMarkup(t *testing.T) {
	address := serve(t, t.TempDir(), nil)
	resp, err := http.Get(address.String())
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body)
	if strings.Count(string(page), "<script") != 1 || strings.Contains(string(page), "<script>") || strings.Contains(string(page), "%!") || !strings.Contains(string(page), "&lt;script") {
		t.Errorf("%s", page)
	}
	if policy := resp.Header.Get("Content-Security-Policy"); !strings.Contains(policy, "default-src 'none'") || !strings.Contains(policy, "script-src 'sha256-") {
		t.Errorf("the policy is %q", policy)
	}
}

func TestBytes(t *testing.T) {
	for n, want := range map[int64]string{0: "0 B", 999: "999 B", 999_999: "1 MB", 1_234_567: "1.23 MB", 500e9: "500 GB"} {
		if got := Bytes(n); got != want {
			t.Errorf("%d is %q, want %q", n, got, want)
		}
	}
}

// Package http answers a request that it cannot parse before any handler sees it. A browser sends
// this one for any page that asks, with fetch("http://127.0.0.1:PORT/%zz", {mode: "no-cors"}).
func TestAWebPageGetsNoAnswerForABadPath(t *testing.T) {
	address := serve(t, t.TempDir(), nil)
	for _, request := range []string{"GET /", "GET /%zz"} { // The first is the control.
		if answer := ask(t, address, request, address.Host); answer != "" {
			t.Errorf("%q got %q", request, answer)
		}
	}
}
