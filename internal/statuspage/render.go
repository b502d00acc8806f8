package statuspage

import (
	"cmp"
	"crypto/sha256"
	_ "embed"
	"encoding/base64"
	"fmt"
	"html"
	"io"
	"slices"

	"example.com/hopscotch/internal/phrase"
)

var (
	//go:embed page.css
	style string
	//go:embed page.js
	script    string
	scriptSum = sha256.Sum256([]byte(script))
	// policy lets no script run but that one, and lets it talk only to this server.
	policy = "default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'self'; frame-ancestors 'none'; base-uri 'none'; " +
		"connect-src 'self'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(scriptSum[:]) + "'"
)

// A writer does not use html/template, which would add megabytes to every user's download.
type writer struct {
	out      io.Writer
	language *phrase.Language
}

// write escapes its values.
func (w writer) write(format string, values ...any) {
	for i, v := range values {
		values[i] = html.EscapeString(fmt.Sprint(v))
	}
	fmt.Fprintf(w.out, format, values...)
}

// render writes the page. By run its script knows this process's answers from those of another that takes the port later.
func (p Page) render(out io.Writer, run string) {
	l := cmp.Or(p.Language, &phrase.English)
	w := writer{out, l}
	w.write(`<!doctype html><html lang="%s" dir="%s"><meta name="viewport" content="width=device-width">`, l.Tag, l.Direction())
	if p.Field == nil && !slices.ContainsFunc(p.Sections, func(s Section) bool { return s.Field != nil }) {
		w.write(`<noscript><meta http-equiv="refresh" content="3"></noscript>`)
	}
	fmt.Fprintf(out, `<style>%s</style><script type="module">%s</script>`, style, script)
	notice := ""
	if l.Tag != phrase.English.Tag {
		notice = l.Say("This is a machine translation, and may have mistakes.")
	}
	w.write(`<body data-run="%s" data-last="%v"><header>%s<span>%s</span><nav>`, run, p.Last, p.Title, notice) // A <title> would be kept in the browser's history.
	if p.Language != nil {
		for _, other := range phrase.Languages {
			w.write(`<a lang="%s" href="?lang=%[1]s">%s</a>`, other.Tag, other.Name)
		}
	}
	w.write(`</nav></header><section id="ended" class="failing" role="alert"><h1>%s</h1><p>%s</p></section><main>`,
		l.Say("Hopscotch has stopped, or does not answer."), l.Say("Start it again to get a new page. You can close this one."))
	w.section(Section{ID: "status", Mood: p.Mood, Heading: p.Headline, Text: p.Text, Field: p.Field, Buttons: p.Buttons}, 1)
	if p.Error != "" {
		w.write(`<section id="error" class="failing" role="alert">%s</section>`, p.Error)
	}
	for _, warning := range p.Warnings {
		w.write(`<section class="waiting">%s</section>`, warning)
	}
	for _, s := range p.Sections {
		w.section(s, 2)
	}
	w.write(`<div id="figures" class="figures">`)
	for _, f := range p.Figures {
		w.write(`<section><h2>%s</h2><strong><bdi>%s</bdi></strong><small>%s</small></section>`, f.Label, f.Value, f.Note)
	}
	w.write(`</div><div id="charts" class="charts">`)
	for _, c := range p.Charts {
		w.chart(c)
	}
	w.write(`</div></main><footer>%s</footer>`, p.Footer)
}

func (w writer) section(s Section, level int) {
	w.write(`<section id="%s" class="%s"><form method="post" autocomplete="off">`, s.ID, s.Mood)
	if level == 1 {
		w.write(`<h1 aria-live="polite" tabindex="-1">%s</h1>`, s.Heading)
	} else if s.Heading != "" {
		w.write(`<h2>%s</h2>`, s.Heading)
	}
	for _, text := range s.Text {
		w.write(`<p>%s</p>`, text)
	}
	switch f := s.Field; { // A spelling checker may send the text to its maker.
	case f == nil:
	case f.OneLine:
		w.write(`<label>%s<input name="text" dir="auto" spellcheck="false" value="%s"></label>`, f.Label, f.Text)
	case f.ReadOnly:
		w.write(`<label>%s<textarea name="text" rows="4" dir="ltr" spellcheck="false" translate="no" readonly>%s</textarea></label>`, f.Label, f.Text)
		w.write(`<p><button type="button" class="copy">%s</button> <span class="copied" role="status">%s</span></p>`, w.language.Say("Copy"), w.language.Say("Copied."))
	default:
		w.write(`<label>%s<textarea name="text" rows="6" dir="ltr" spellcheck="false" translate="no" autofocus>%s</textarea></label>`, f.Label, f.Text)
	}
	if s.Picture != nil {
		w.write(`<img alt="" src="data:image/png;base64,%s">`, base64.StdEncoding.EncodeToString(s.Picture))
	}
	if f := s.File; f != nil {
		w.write(`<a download="%s" href="data:application/octet-stream;base64,%s">%s</a>`, f.Name, base64.StdEncoding.EncodeToString(f.Data), f.Label)
	}
	if s.Error != "" {
		w.write(`<p class="failing error" role="alert">%s</p>`, s.Error)
	}
	w.write(`<div class="buttons">`)
	for _, b := range s.Buttons {
		if b.Grave {
			w.write(`<button name="do" value="%s" class="grave">%s</button>`, b.Name, b.Label)
		} else {
			w.write(`<button name="do" value="%s">%s</button>`, b.Name, b.Label)
		}
	}
	w.write(`</div></form></section>`)
}

func (w writer) chart(c Chart) {
	var top int64
	for _, b := range c.Bars {
		top = max(top, b.Value)
	}
	w.write(`<section><h2>%s</h2><small>%s</small><div class="bars">`, c.Title, w.language.Say("highest: %s", c.Format(top)))
	for _, b := range c.Bars {
		w.write(`<i role="img" title="%s: %s" style="height:%v%%"></i>`, b.Label, c.Format(b.Value), 100*b.Value/max(top, 1))
	}
	w.write(`</div><small class="axis"><span>%s</span><span>%s</span></small></section>`, c.Bars[0].Label, c.Bars[len(c.Bars)-1].Label)
}
