package history

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/scenario"
)

func TestFilesMergeInOrder(t *testing.T) {
	dir, start := t.TempDir(), time.Unix(1e9, 0)
	for p := range 3 {
		w, err := Create(fmt.Sprintf("%s/machine%d", dir, p), "worker")
		if err != nil {
			t.Fatal(err)
		}
		w.Log(Run{Start: start})
		var loggers sync.WaitGroup
		for i := range 100 {
			loggers.Go(func() {
				w.Log(&Write{
					Relay:  Member{scenario.Relay, i},
					End:    start.Add(time.Duration(3*i + p)),
					Record: w.Intern([]byte{byte(i % 5)}),
				})
			})
		}
		loggers.Wait()
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	h, err := Read(dir)
	if err != nil || len(h.Writes) != 300 || len(h.Notes) != 0 {
		t.Fatalf("read %+v, %v", h, err)
	}
	for i, e := range h.Writes {
		if e.End.Sub(start) != time.Duration(i) || !bytes.Equal(h.Bytes(e.Record), []byte{byte(e.Relay.Index % 5)}) {
			t.Fatalf("write %d is %+v", i, e)
		}
	}
}

func TestUnclosedFileVoidsTheRun(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "worker")
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	w.Log(Run{Start: time.Now()})
	w.buf.Flush()
	h, err := Read(dir)
	if err != nil || !slices.ContainsFunc(h.Notes, func(n Note) bool { return n.Void }) {
		t.Fatalf("read %+v, %v", h, err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte("Fault {\"Who\":[\"node/1\"]}\nblob \"AAAA\"\nEnd\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		events, _ := decode(bytes.NewReader(text))
		var h History
		for _, e := range events {
			h.Add(e)
		}
		h.Sort()
	})
}
