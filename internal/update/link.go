package update

import (
	"bytes"
	"io"
	"os"
	"slices"
)

// A program that is handed out is a release's, followed by a line with a network's link. No system loads that line.
// So an operator needs no release key to add it, an update can carry it over, and the rest can be compared with the release.
const (
	linkBegins, linkEnds = "\nhopscotch-link ", " end-of-link\n"
	maxLink              = 16 << 10
)

// WithLink returns a program with a link in it, unless that is empty.
func WithLink(program []byte, link string) []byte {
	if link == "" {
		return program
	}
	return slices.Concat(program, []byte(linkBegins+link+linkEnds))
}

// LinkIn returns the link in a program's file, or "". Nobody has signed it.
func LinkIn(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return "", err
	}
	tail, err := io.ReadAll(io.NewSectionReader(f, max(0, info.Size()-maxLink), maxLink))
	tail, ended := bytes.CutSuffix(tail, []byte(linkEnds))
	i := bytes.LastIndex(tail, []byte(linkBegins))
	if err != nil || !ended || i < 0 {
		return "", err
	}
	return string(tail[i+len(linkBegins):]), nil
}
