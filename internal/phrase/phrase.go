// Package phrase translates what the pages and the commands tell people. Each language has a file here, from the
// English text to its own. They were made by a machine, and no native speaker has checked them.
package phrase

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/language"
)

//go:embed *.json
var files embed.FS

// A Language is one that the page comes in.
type Language struct {
	Tag, Name   string // Name is in the language itself
	RightToLeft bool
	phrases     func() map[string]string
}

var (
	// English is what the code is written in.
	English = Language{"en", "English", false, func() map[string]string { return nil }}
	// Languages begins with the one for people who ask for none of them.
	Languages = []Language{English, {"fa", "فارسی", true, load("fa")}, {"ru", "Русский", false, load("ru")}, {"zh", "中文", false, load("zh")}}
)

func load(tag string) func() map[string]string {
	return sync.OnceValue(func() (phrases map[string]string) {
		text, _ := files.ReadFile(tag + ".json")
		if err := json.Unmarshal(text, &phrases); err != nil {
			panic(err) // The file is built in, and tested.
		}
		return phrases
	})
}

// Choose returns the first language that is asked for, in lists with the form of an Accept-Language header.
func Choose(lists ...string) Language {
	for _, list := range lists {
		tags, _, _ := language.ParseAcceptLanguage(list)
		for _, tag := range tags {
			base, _ := tag.Base()
			for _, l := range Languages {
				if l.Tag == base.String() {
					return l
				}
			}
		}
	}
	return English
}

// OfTerminal returns the language that the environment asks for, as in LANG=fa_IR.UTF-8.
func OfTerminal() Language {
	locale := cmp.Or(os.Getenv("LC_ALL"), os.Getenv("LC_MESSAGES"), os.Getenv("LANG"))
	return Choose(locale[:strings.IndexAny(locale+".", "_.@")])
}

// Direction is the value of HTML's attribute "dir".
func (l Language) Direction() string {
	if l.RightToLeft {
		return "rtl"
	}
	return "ltr"
}

// Say is fmt.Sprintf in the language.
func (l Language) Say(format string, args ...any) string {
	if translated, ok := l.phrases()[format]; ok {
		return fmt.Sprintf(translated, args...)
	}
	return fmt.Sprintf(format, args...)
}

// joints are where a text that has no translation is cut into pieces that may, the strongest first.
var joints = []string{"\n", ": ", ". ", "; "}

// Repeat translates text that was made elsewhere, such as an error's. A piece that has no translation stays in English.
func (l Language) Repeat(text string) string {
	if translated, ok := l.phrases()[text]; ok {
		return translated
	}
	for _, joint := range joints {
		if head, rest, ok := strings.Cut(text, joint); ok {
			return l.Repeat(head) + joint + l.Repeat(rest)
		}
	}
	return text
}

// Sentence makes one, with a space after it, of a reason or an error's text.
func (l Language) Sentence(reason string) string {
	if reason == "" {
		return ""
	}
	letters := []rune(l.Repeat(reason))
	letters[0] = unicode.ToUpper(letters[0])
	return l.Say("%s. ", string(letters))
}
