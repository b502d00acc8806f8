package frontdoor

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

func head(w *http2.Framer, id uint32, end bool, fields ...string) {
	var block bytes.Buffer
	for f := range slices.Chunk(fields, 2) {
		hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: end})
}

var get = []string{":method", "GET", ":scheme", "https", ":authority", "door", ":path", "/"}

// transcript sends a preface and some frames, and describes all that comes back within five seconds.
func transcript(conn net.Conn, send func(*http2.Framer)) (lines []string) {
	io.WriteString(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	frames.AllowIllegalWrites, frames.ReadMetaHeaders = true, hpack.NewDecoder(tableSize, nil)
	send(frames)
	conn.SetReadDeadline(time.Now().Add(5 * time.Second))
	for {
		frame, err := frames.ReadFrame()
		if err != nil {
			slices.Sort(lines) // Package http's own order varies.
			return append(lines, fmt.Sprint("closed: ", !strings.Contains(err.Error(), "timeout")))
		}
		line := fmt.Sprint(frame.Header().Type, frame.Header().Flags, frame.Header().StreamID)
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			f.ForeachSetting(func(s http2.Setting) error { line += s.String(); return nil })
		case *http2.WindowUpdateFrame:
			line += fmt.Sprint(" ", f.Increment)
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				line += " " + field.String()
			}
			line, _, _ = strings.Cut(line, `"date"`)
		case *http2.DataFrame:
			line += " " + string(f.Data())
		case *http2.RSTStreamFrame:
			line += " " + f.ErrCode.String()
		case *http2.GoAwayFrame:
			line += " " + f.ErrCode.String()
		}
		lines = append(lines, line)
	}
}

// Anyone who knows the protocol can tell a door by asking it something. A scan that does not should see package http's server.
func TestAScanSeesWhatItWouldOfAnyGoServer(t *testing.T) {
	then := func(f func(*http2.Framer)) func(*http2.Framer) {
		return func(w *http2.Framer) {
			w.WriteSettings()
			time.Sleep(time.Second)
			f(w)
		}
	}
	probes := map[string]func(*http2.Framer){
		"settings alone": then(func(*http2.Framer) {}),
		"no settings":    func(*http2.Framer) {},
		"a ping first":   func(w *http2.Framer) { time.Sleep(time.Second); w.WritePing(false, [8]byte{}) },
		"GET":            then(func(w *http2.Framer) { head(w, 1, true, get...) }),
		"HEAD":           then(func(w *http2.Framer) { head(w, 1, true, append([]string{":method", "HEAD"}, get[2:]...)...) }),
		"a ping":         then(func(w *http2.Framer) { w.WritePing(false, [8]byte{1}) }),
		"an even stream": then(func(w *http2.Framer) { head(w, 2, true, get...) }),
		"no method":      then(func(w *http2.Framer) { head(w, 1, true, get[2:]...) }),
		"no scheme":      then(func(w *http2.Framer) { head(w, 1, true, append(get[:2:2], get[4:]...)...) }),
		"two table sizes": then(func(w *http2.Framer) {
			w.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize}, http2.Setting{ID: http2.SettingHeaderTableSize, Val: tableSize})
			head(w, 1, true, get...)
		}),
		"no path":             then(func(w *http2.Framer) { head(w, 1, true, get[:6]...) }),
		"a capital":           then(func(w *http2.Framer) { head(w, 1, true, append(get[:8:8], "A", "b")...) }),
		"idle data":           then(func(w *http2.Framer) { w.WriteData(1, true, []byte{1}) }),
		"an idle reset":       then(func(w *http2.Framer) { w.WriteRSTStream(1, 0) }),
		"an idle window":      then(func(w *http2.Framer) { w.WriteWindowUpdate(1, 1) }),
		"a window of none":    then(func(w *http2.Framer) { w.WriteWindowUpdate(0, 0) }),
		"too wide a window":   then(func(w *http2.Framer) { w.WriteWindowUpdate(0, 1<<31-1) }),
		"a bad setting":       then(func(w *http2.Framer) { w.WriteSettings(http2.Setting{ID: http2.SettingEnablePush, Val: 2}) }),
		"an unknown frame":    then(func(w *http2.Framer) { w.WriteRawFrame(99, 0, 0, nil) }),
		"too large a frame":   then(func(w *http2.Framer) { w.WriteRawFrame(99, 0, 0, make([]byte, frameSize+1)) }),
		"a lone continuation": then(func(w *http2.Framer) { w.WriteContinuation(1, true, nil) }),
		"a push": then(func(w *http2.Framer) {
			w.WritePushPromise(http2.PushPromiseParam{StreamID: 1, PromiseID: 2, EndHeaders: true})
		}),
		"a priority":   then(func(w *http2.Framer) { w.WritePriority(1, http2.PriorityParam{}) }),
		"it goes away": then(func(w *http2.Framer) { w.WriteGoAway(0, 0, nil) }),
	}
	withOrigin(t, func(o *origin) {
		usual := &http.Server{
			MaxHeaderBytes: maxHead, ErrorLog: log.New(io.Discard, "", 0),
			HTTP2: &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: frameSize, MaxReceiveBufferPerConnection: connWindow, MaxReceiveBufferPerStream: streamWindow},
			Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Cache-Control", "no-store")
				http.NotFound(w, r)
			}),
		}
		usual.TLSConfig, _ = tlsConfig(Config{Host: o.peer})
		ln, _ := o.peer.Listen(":443")
		go usual.ServeTLS(ln, "", "")
		defer usual.Close()
		for name, send := range probes {
			raw, _ := o.peer.Dial(o.t.Context(), "192.0.2.1:443")
			defer raw.Close()
			want := transcript(tls.Client(raw, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}), send)
			if got := transcript(o.dial("h2"), send); !slices.Equal(got, want) {
				o.t.Errorf("%s:\n got %q\nwant %q", name, got, want)
			}
		}
	})
}
