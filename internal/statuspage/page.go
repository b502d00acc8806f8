package statuspage

import (
	"fmt"
	"strings"

	"example.com/hopscotch/internal/phrase"
)

// A Page is what to show. All its strings are plain text.
type Page struct {
	Title    string
	Mood     Mood
	Headline string
	Text     []string // paragraphs under the headline
	Field    *Field
	Buttons  []Button
	Error    string // why the last button failed
	Warnings []string
	Sections []Section
	Figures  []Figure
	Charts   []Chart
	Footer   string
	Last     bool // the program is ending, as the person asked

	Language *phrase.Language // if not nil, the page offers the others
}

// A Section is a box about one thing. Any part but its ID may be left out.
type Section struct {
	ID      string // unique in the page, and the same for as long as it is about the same thing
	Mood    Mood
	Heading string
	Text    []string // paragraphs
	Field   *Field
	Picture []byte // a PNG
	File    *File
	Buttons []Button
	Error   string // why its last button failed
}

// A Field is a box of text. A button sends it as "text".
type Field struct {
	Label, Text string
	ReadOnly    bool
	OneLine     bool // for a name, in any script. Enter presses the first button
}

// A File is offered for saving.
type File struct {
	Label, Name string
	Data        []byte
}

// A Button sends its name as "do".
type Button struct {
	Name, Label string
	Grave       bool // It cannot be undone, so it ignores a click that was meant for what was in its place a moment ago.
}

// AddButton adds one that sends its name as "do".
func (p *Page) AddButton(name, label string) {
	p.Buttons = append(p.Buttons, Button{Name: name, Label: label})
}

// A Mood colours the headline.
type Mood string

const (
	Working Mood = "working"
	Waiting Mood = "waiting"
	Failing Mood = "failing"
)

// A Figure is one value, with what it is and what it means.
type Figure struct{ Label, Value, Note string }

// A Chart has a bar for each of one or more periods, oldest first.
type Chart struct {
	Title  string
	Bars   []Bar
	Format func(int64) string // of a value
}

// A Bar is one period's value.
type Bar struct {
	Label string
	Value int64
}

// Bytes formats an amount of traffic, in the decimal units that the flags use.
func Bytes(n int64) string {
	value, units := float64(n), strings.Fields("B KB MB GB TB PB EB")
	for value >= 999.5 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}
