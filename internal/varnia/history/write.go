package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"sync"
)

const (
	extension = ".history"
	// endLine closes a file, so that a process that died is noticed.
	endLine = "End"
	// maxInterned bounds a Writer's memory. Past it, some blobs are written twice.
	maxInterned = 1 << 18
)

// A Writer appends events to one process's file. It is safe for concurrent use.
type Writer struct {
	mu       sync.Mutex
	file     *os.File
	buf      *bufio.Writer // nil once closed
	interned map[Ref]bool
	err      error
}

// Create starts the file of the named process in dir, which it makes if needed.
func Create(dir, process string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.Create(filepath.Join(dir, process+extension))
	if err != nil {
		return nil, err
	}
	return &Writer{file: f, buf: bufio.NewWriterSize(f, 64<<10), interned: map[Ref]bool{}}, nil
}

// Log appends an event. Close reports any error; events after it are dropped.
func (w *Writer) Log(e Event) {
	text, err := json.Marshal(e)
	kind := reflect.Indirect(reflect.ValueOf(e)).Type().Name()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buf == nil || err != nil {
		w.err = cmp.Or(w.err, err)
		return
	}
	// A bufio.Writer keeps its first error for Flush.
	w.buf.WriteString(kind + " ")
	w.buf.Write(text)
	w.buf.WriteByte('\n')
	w.buf.Flush() // so that a process killed from outside loses nothing it logged
}

// Intern records b, unless this file has it already, and returns its Ref.
func (w *Writer) Intern(b []byte) Ref {
	ref := refOf(b)
	w.mu.Lock()
	known := ref == "" || w.interned[ref]
	if len(w.interned) >= maxInterned {
		clear(w.interned)
	}
	w.interned[ref] = true
	w.mu.Unlock()
	if !known {
		w.Log(blob(b))
	}
	return ref
}

// Close marks the file as whole, and returns the first error in writing it.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buf == nil {
		return w.err
	}
	if w.err == nil {
		w.buf.WriteString(endLine + "\n")
	}
	w.err = errors.Join(w.err, w.buf.Flush(), w.file.Close())
	w.buf = nil
	return w.err
}

// Seal marks the files in dir as whole. It is for a machine that was stopped
// from outside, and that logs the outage when it rejoins.
func Seal(dir string) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+extension))
	for _, path := range paths {
		text, unread := os.ReadFile(path)
		text = text[:bytes.LastIndexByte(text, '\n')+1]
		if unread == nil && !bytes.HasSuffix(text, []byte(endLine+"\n")) {
			unread = os.WriteFile(path, append(text, endLine+"\n"...), 0o644)
		}
		err = errors.Join(err, unread)
	}
	return err
}
