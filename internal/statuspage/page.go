package statuspage

import (
	_ "embed"
	"fmt"
	"html"
	"io"
	"strings"
)

// A Page is what to show. All its strings are plain text.
type Page struct {
	Title    string
	Mood     Mood
	Headline string
	Text     []string // paragraphs under the headline
	Warnings []string
	Figures  []Figure
	Charts   []Chart
	Footer   string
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
	fmt.Fprintf(w, `<!doctype html><html lang="en"><meta name="viewport" content="width=device-width"><style>%s</style>`, style)
	write(`<title>%s</title><header>%[1]s</header><section class="%s"><h1>%s</h1>`, p.Title, p.Mood, p.Headline)
	for _, text := range p.Text {
		write(`<p>%s</p>`, text)
	}
	write(`</section>`)
	for _, warning := range p.Warnings {
		write(`<section class="waiting">%s</section>`, warning)
	}
	write(`<div class="figures">`)
	for _, f := range p.Figures {
		write(`<section><h2>%s</h2><strong>%s</strong><small>%s</small></section>`, f.Label, f.Value, f.Note)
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

// Bytes formats an amount of traffic, in the decimal units that the flags use.
func Bytes(n int64) string {
	value, units := float64(n), strings.Fields("B KB MB GB TB PB EB")
	for value >= 999.5 {
		value, units = value/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", value, units[0])
}
