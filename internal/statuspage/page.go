package statuspage

import (
	"cmp"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html"
	"io"
	"strings"
	"time"

	"example.com/hopscotch/internal/phrase"
)

// A Page is what to show. All its strings are plain text.
type Page struct {
	Title    string
	Mood     Mood
	Headline string
	Text     []string // paragraphs under the headline
	Warnings []string
	Sections []Section
	Figures  []Figure
	Charts   []Chart
	Footer   string

	Language *phrase.Language // if not nil, the page offers the others
	Notice   string           // about the page itself
	Refresh  time.Duration    // zero for never, as while the person may be typing

	Error   string // why the last button failed
	Field   *Field
	Picture []byte // a PNG, which shows the same as Field
	buttons []Button
}

// A Section is a box about one thing. Any part but its ID may be left out.
type Section struct {
	ID      string // unique in the page, and the same for as long as it is about the same thing
	Mood    Mood
	Heading string
	Text    []string // paragraphs
	Field   *Field
	Picture []byte // a PNG
	Buttons []Button
}

// A Field is a box of text. A button sends it as "text".
type Field struct {
	Label, Text string
	ReadOnly    bool
	OneLine     bool // for a name, in any script. Enter presses the first button
}

// A Button sends its name as "do".
type Button struct{ Name, Label string }

// AddButton adds one that sends its name as "do".
func (p *Page) AddButton(name, label string) { p.buttons = append(p.buttons, Button{name, label}) }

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

//go:embed page.css
var style string

// render does not use html/template, which would add megabytes to every user's download.
// Everything goes through write, which escapes it.
func (p Page) render(w io.Writer) {
	write := func(format string, values ...any) {
		for i, v := range values {
			values[i] = html.EscapeString(fmt.Sprint(v))
		}
		fmt.Fprintf(w, format+"\n", values...)
	}
	l := cmp.Or(p.Language, &phrase.English)
	write(`<!doctype html><html lang="%s" dir="%s"><meta name="viewport" content="width=device-width">`, l.Tag, map[bool]string{false: "ltr", true: "rtl"}[l.RightToLeft])
	fmt.Fprintf(w, `<style>%s</style>`, style)
	write(`<header>%s<span>%s</span><nav>`, p.Title, p.Notice) // A <title> would be kept in the browser's history.
	if p.Language != nil {
		for _, other := range phrase.Languages {
			write(`<a lang="%s" href="?lang=%[1]s">%s</a>`, other.Tag, other.Name)
		}
	}
	write(`</nav></header><section class="%s"><h1>%s</h1>`, p.Mood, p.Headline)
	for _, text := range p.Text {
		write(`<p>%s</p>`, text)
	}
	write(`</section>`)
	for _, warning := range p.Warnings {
		write(`<section class="waiting">%s</section>`, warning)
	}
	if p.Error != "" {
		write(`<section class="failing" role="alert">%s</section>`, p.Error)
	}
	if len(p.buttons) > 0 {
		Section{ID: "controls", Field: p.Field, Picture: p.Picture, Buttons: p.buttons}.render(write)
	}
	for _, s := range p.Sections {
		s.render(write)
	}
	write(`<div class="figures">`)
	for _, f := range p.Figures {
		write(`<section><h2>%s</h2><strong><bdi>%s</bdi></strong><small>%s</small></section>`, f.Label, f.Value, f.Note)
	}
	write(`</div><div class="charts">`)
	for _, c := range p.Charts {
		var top int64
		for _, b := range c.Bars {
			top = max(top, b.Value)
		}
		write(`<section><h2>%s</h2><small>highest: %s</small><div class="bars">`, c.Title, c.Format(top))
		for _, b := range c.Bars {
			write(`<i role="img" title="%s: %s" style="height:%s%%"></i>`, b.Label, c.Format(b.Value), 100*b.Value/max(top, 1))
		}
		write(`</div><small class="axis"><span>%s</span><span>%s</span></small></section>`, c.Bars[0].Label, c.Bars[len(c.Bars)-1].Label)
	}
	write(`</div><footer>%s</footer>`, p.Footer)
}

func (s Section) render(write func(format string, values ...any)) {
	write(`<section id="%s" class="%s"><form method="post" autocomplete="off">`, s.ID, s.Mood)
	if s.Heading != "" {
		write(`<h2>%s</h2>`, s.Heading)
	}
	for _, text := range s.Text {
		write(`<p>%s</p>`, text)
	}
	if f := s.Field; f != nil && f.OneLine { // A spelling checker may send the text to its maker.
		write(`<label>%s<input name="text" dir="auto" spellcheck="false" value="%s"></label>`, f.Label, f.Text)
	} else if f != nil {
		write(`<label>%s<textarea name="text" rows="8" dir="ltr" spellcheck="false" translate="no" autofocus %s>%s</textarea></label>`,
			f.Label, map[bool]string{true: "readonly"}[f.ReadOnly], f.Text)
	}
	if s.Picture != nil {
		write(`<img alt="" src="data:image/png;base64,%s">`, base64.StdEncoding.EncodeToString(s.Picture))
	}
	write(`<div class="buttons">`)
	for _, b := range s.Buttons {
		write(`<button name="do" value="%s">%s</button>`, b.Name, b.Label)
	}
	write(`</div></form></section>`)
}

// Bytes formats an amount of traffic, in the decimal units that the flags use.
func Bytes(n int64) string {
	value, units := float64(n), strings.Fields("B KB MB GB TB PB EB")
	for value >= 999.5 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}
