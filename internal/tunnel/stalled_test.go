package tunnel_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"example.com/hopscotch/internal/tunnel"
	"example.com/hopscotch/internal/tunnel/mux"
	"example.com/hopscotch/internal/tunnel/tunnelserver"
)

// A deafTarget says nothing, and reads nothing until the test does.
type deafTarget struct {
	net.Conn
	stalled, closed context.CancelFunc
}

func (c deafTarget) Write(p []byte) (int, error) {
	c.stalled()
	return c.Conn.Write(p)
}

func (c deafTarget) Close() error {
	c.closed()
	return c.Conn.Close()
}

func TestAPortalDropsAStalledUploadThatWasReset(t *testing.T) {
	w := newWorld(t)
	stalled, markStalled := context.WithCancel(w.ctx)
	closed, markClosed := context.WithCancel(w.ctx)
	near, far := net.Pipe()
	portal := must(tunnelserver.New(tunnelserver.Config{Key: w.operator,
		Dial: func(context.Context, string) (net.Conn, error) { return deafTarget{near, markStalled, markClosed}, nil }}))
	defer portal.Close()
	defer far.Close()
	route, _ := w.relay(portal, nil)
	stream := must(w.session(route).Open(w.ctx, "site:80"))
	stream.Write([]byte("an upload"))
	<-stalled.Done()
	stream.Abort()
	if <-closed.Done(); w.ctx.Err() != nil {
		t.Error("the connection to the site is still open")
	}
}

type fated struct {
	net.Conn
	fate tunnel.Fate
}

func (c fated) Fate() tunnel.Fate { return c.fate }

func TestHowLongAStalledCopyLasts(t *testing.T) {
	const patience = 2 * time.Hour // of the test
	for fate, want := range map[tunnel.Fate]time.Duration{tunnel.Present: patience, tunnel.Left: time.Hour, tunnel.Failed: 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			program, fromProgram := net.Pipe()
			site, toSite := net.Pipe()
			go program.Write([]byte("an upload"))
			defer time.AfterFunc(patience, func() { site.Close() }).Stop()
			began := time.Now()
			if tunnel.Join(fated{fromProgram, fate}, toSite); time.Since(began) != want {
				t.Errorf("with fate %d it lasted %v, want %v", fate, time.Since(began), want)
			}
		})
	}
}

// The site reads 300 bytes a second, which opens a stream's window every seven minutes.
func TestAFinishedUploadArrivesWhileItsSiteReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 128 << 10
		program, fromProgram := net.Pipe()
		site, toSite := net.Pipe()
		defer site.Close()
		go func() { program.Write(make([]byte, 3*step)); program.Close() }()
		go tunnel.Join(fated{fromProgram, tunnel.Left}, toSite)
		for range 3 {
			time.Sleep(step / 300 * time.Second)
			if _, err := io.ReadFull(site, make([]byte, step)); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// A sink has finished sending, but still reads.
type sink struct{ net.Conn }

func (sink) Read([]byte) (int, error) { return 0, io.EOF }

// A halved can be half-closed.
type halved struct{ net.Conn }

func (halved) CloseWrite() error { return nil }

// The same site has shut its sending half down.
func TestASlowReaderSurvivesAHalfClose(t *testing.T) {
	for _, pause := range []time.Duration{7 * time.Minute, 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			program, fromProgram := net.Pipe()
			site, toSite := net.Pipe()
			defer site.Close()
			go func() { program.Write([]byte("an upload")); program.Close() }()
			go tunnel.Join(halved{fromProgram}, sink{toSite})
			time.Sleep(pause)
			if got, _ := io.ReadAll(site); string(got) != "an upload" {
				t.Errorf("after %v the site got %q", pause, got)
			}
		})
	}
}

// The site reads three bytes in every second, so the portal can see that it is there.
func TestAFinishedUploadArrivesWhileItsSiteReadsATrickle(t *testing.T) {
	trickle(t, 3)
}

func TestAFinishedUploadArrivesAtThirtyBytesASecond(t *testing.T) { trickle(t, 30) }

// trickle has a site read, at so many bytes a second, a stream whose program has gone.
func trickle(t *testing.T, rate int) {
	synctest.Test(t, func(t *testing.T) {
		const size = 390_000
		var site *mux.Stream
		client := mux.New(mux.Config{Limits: tunnel.SessionLimits, Client: true, Growth: 2, Wake: func() {}})
		portal := mux.New(mux.Config{Limits: tunnel.SessionLimits, Growth: 2, Wake: func() {}, Accept: func(s *mux.Stream) { site = s }})
		defer client.End(net.ErrClosed)
		program, fromProgram := net.Pipe()
		go func() { program.Write(make([]byte, size)); program.Close() }()
		go tunnel.Join(fated{fromProgram, tunnel.Left}, must(client.Open(nil)))
		buf := make([]byte, 64<<10)
		pass := func(from, to *mux.Mux) int {
			synctest.Wait()
			n := from.Fill(buf)
			to.Receive(buf[:n])
			return n
		}
		for got := 0; got < size; time.Sleep(time.Second) {
			for pass(client, portal)+pass(portal, client) > 0 {
			}
			n, err := site.Read(buf[:rate])
			if got += n; err != nil {
				t.Fatalf("it was cut after %d bytes: %v", got, err)
			}
		}
	})
}

// An uploader sends what it has and half-closes, and then reads from its Conn.
type uploader struct {
	net.Conn
	upload io.Reader
}

func (u uploader) Read(p []byte) (int, error) { return u.upload.Read(p) }
func (uploader) Fate() tunnel.Fate            { return tunnel.Present }

// Buffers take all of an upload at once. The site reads it from them at 500 bytes a second, and then answers.
func TestTheAnswerToABufferedUploadArrives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 200_000
		program, fromProgram := net.Pipe()
		site, toSite := net.Pipe()
		go tunnel.Join(uploader{fromProgram, bytes.NewReader(make([]byte, size))}, halved{toSite})
		io.ReadFull(site, make([]byte, size))
		time.Sleep(size / 500 * time.Second)
		go func() { site.Write([]byte("saved")); site.Close() }()
		if got, _ := io.ReadAll(program); string(got) != "saved" {
			t.Errorf("the program got %q", got)
		}
	})
}

// lateAnswer has one end finish sending, and the other answer 400 s later.
func lateAnswer(t *testing.T, join func(sender, answerer net.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		sender, fromSender := net.Pipe()
		answerer, toAnswerer := net.Pipe()
		go join(sink{fromSender}, halved{toAnswerer})
		time.Sleep(400 * time.Second)
		go func() { answerer.Write([]byte("saved")); answerer.Close() }()
		if got, _ := io.ReadAll(sender); string(got) != "saved" {
			t.Errorf("the answer was %q", got)
		}
	})
}

// So it is on Windows.
func TestALateAnswerArrivesThoughItsProgramIsNotKnownToBeThere(t *testing.T) {
	lateAnswer(t, func(program, site net.Conn) { tunnel.Join(fated{program, tunnel.Unknown}, site) })
}

func TestAProgramsLateAnswerToASiteThatHasFinishedArrives(t *testing.T) {
	lateAnswer(t, func(site, program net.Conn) { tunnel.Join(program, fated{site, tunnel.Present}) })
}

// The kernel tells only one call of a reset, and the others read a clean end.
func TestAskingForASocketsFateHidesNoReset(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it knows only Linux's errors")
	}
	w := newWorld(t)
	for want, wantErr := range map[tunnel.Fate]bool{tunnel.Left: false, tunnel.Failed: true} {
		ln := must(net.Listen("tcp", "127.0.0.1:0"))
		defer ln.Close()
		program := must(net.Dial("tcp", ln.Addr().String()))
		conn := tunnel.Guard(must(ln.Accept()))
		defer conn.Close()
		if got := tunnel.FateOf(conn); got != tunnel.Present {
			t.Errorf("an open connection has fate %d", got)
		}
		if want == tunnel.Left {
			program.Close()
			conn.Write([]byte{0}) // which is answered by a reset
		} else {
			tunnel.Abort(program)
		}
		w.eventually("the reset", func() bool { return tunnel.FateOf(conn) != tunnel.Present })
		got := tunnel.FateOf(conn)
		if _, err := conn.Read(make([]byte, 1)); got != want || errors.Is(err, io.EOF) == wantErr {
			t.Errorf("fate %d, want %d; a read then gave %v", got, want, err)
		}
	}
}
