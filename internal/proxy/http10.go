package proxy

import (
	"errors"
	"net/http"
	"strings"
	"sync"
)

// HTTP/1.0 has no transfer codings. Package http drops that field from such a message without a word,
// and so takes chunks for the body, or for no body. RFC 9112, 6.1, says that the message is faulty.
var errCodedHTTP10 = errors.New("an HTTP/1.0 message has a Transfer-Encoding")

// A headScanner sees the bytes that package http reads, and notes whether the next head names a transfer coding.
// It also counts that head's bytes and lines.
type headScanner struct {
	mu    sync.Mutex
	line  []byte // the start of the one that is being read
	first string // the start of the head's first line, once that has been read
	size  int
	lines int
	ended bool
	coded bool
}

// maxLineStart is enough for a status code, and for the field with its value.
// A run of spaces is kept as one, since package http allows any number before the code.
const maxLineStart = 64

// restart is called between messages.
func (s *headScanner) restart() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.line, s.first, s.size, s.lines, s.ended, s.coded = s.line[:0], "", 0, 0, false, false
}

// scan returns how many bytes and lines there have been, with those of any interim heads.
func (s *headScanner) scan(p []byte) (size, lines int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := 0; i < len(p) && !s.ended; i++ {
		if s.size++; p[i] == '\n' {
			s.endLine(strings.TrimSuffix(string(s.line), "\r"))
			s.line, s.lines = s.line[:0], s.lines+1
		} else if n := len(s.line); n < maxLineStart && (p[i] != ' ' || n == 0 || s.line[n-1] != ' ') {
			s.line = append(s.line, p[i])
		}
	}
	return s.size, s.lines
}

func (s *headScanner) endLine(line string) {
	switch name, value, _ := strings.Cut(line, ":"); {
	case s.first == "":
		s.first = line
	case line == "":
		_, status, _ := strings.Cut(s.first, " ")
		status = strings.TrimSpace(status)
		s.ended = !strings.HasPrefix(status, "1") || strings.HasPrefix(status, "101") // Another head follows any other 1xx.
		s.first, s.coded = "", s.coded && s.ended
	case strings.EqualFold(strings.TrimRight(name, " \t"), "Transfer-Encoding") && !strings.EqualFold(strings.TrimSpace(value), "identity"):
		s.coded = true
	}
}

func (s *headScanner) sawCoding() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.coded
}

// mayHaveBody does not go by the answer's fields.
func mayHaveBody(answer *http.Response) bool {
	return answer.Request.Method != http.MethodHead && answer.StatusCode != http.StatusNoContent && answer.StatusCode != http.StatusNotModified
}

// A finalOnly keeps 1xx answers from an HTTP/1.0 program, which would take one for the last.
type finalOnly struct{ http.ResponseWriter }

func (w finalOnly) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w finalOnly) WriteHeader(status int) {
	if status/100 != 1 {
		w.ResponseWriter.WriteHeader(status)
	}
}
