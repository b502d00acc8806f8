package inventory

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/BurntSushi/toml"
)

// A document is a TOML file, and the mistakes that have been found in it.
type document struct {
	meta     toml.MetaData
	mistakes []mistake
}

type mistake struct {
	line int // 0 if it is about the whole file
	error
}

// err returns all the mistakes, in the order of their lines.
func (d *document) err() (all error) {
	slices.SortStableFunc(d.mistakes, func(a, b mistake) int { return a.line - b.line })
	for _, m := range d.mistakes {
		all = errors.Join(all, atLine(m.line, "%w", m.error))
	}
	return all
}

func atLine(line int, format string, args ...any) error {
	if line > 0 {
		format = fmt.Sprintf("line %d: %s", line, format)
	}
	return fmt.Errorf(format, args...)
}

// A table is one of a document's. It remembers which keys were asked for, so that it can refuse the rest.
type table struct {
	*document
	line   int
	values map[string]toml.Primitive
	known  []string
}

// refusal fails to decode, since only in an error does package toml give a line.
type refusal struct{}

func (*refusal) UnmarshalTOML(any) error { return errors.ErrUnsupported }

// lineOf returns the line of a key, or if that is missing of the table.
func (t *table) lineOf(key string) int {
	if value, ok := t.values[key]; ok {
		where, _ := errors.AsType[toml.ParseError](t.meta.PrimitiveDecode(value, new(refusal)))
		if where.Position.Line > 0 {
			return where.Position.Line
		}
		inner := table{document: t.document} // A table with no heading of its own has the line of one in it.
		if t.meta.PrimitiveDecode(value, &inner.values) == nil && len(inner.values) > 0 {
			return inner.lineOf(inner.keys()[0])
		}
	}
	return t.line
}

func (t *table) keys() []string { return slices.Sorted(maps.Keys(t.values)) }

func (t *table) has(key string) bool {
	_, ok := t.values[key]
	return ok
}

func (t *table) refuse(key, format string, args ...any) {
	t.mistakes = append(t.mistakes, mistake{t.lineOf(key), fmt.Errorf(format, args...)})
}

// table returns the one at key, which is empty if there is none.
func (t *table) table(key string) *table {
	inner := &table{document: t.document, line: t.lineOf(key)}
	if _, ok := read[map[string]any](t, key, "a heading, such as [council.ann]"); ok {
		_ = t.meta.PrimitiveDecode(t.values[key], &inner.values) // Any table decodes so.
	}
	return inner
}

// close refuses the keys that were not asked for.
func (t *table) close() {
	for _, key := range t.keys() {
		if !slices.Contains(t.known, key) {
			t.refuse(key, "%+q is not known here: write one of %s", key, strings.Join(t.known, ", "))
		}
	}
}

// require refuses a table that lacks key.
func (t *table) require(key, example string) {
	if !t.has(key) {
		t.refuse(key, "%s is missing: add a line such as %[1]s = %s", key, example)
	}
}

// read returns the value at key, if there is one and it has the type that form describes.
func read[T any](t *table, key, form string) (v T, ok bool) {
	if t.known = append(t.known, key); !t.has(key) {
		return v, false
	}
	var value any
	_ = t.meta.PrimitiveDecode(t.values[key], &value) // Anything decodes so.
	if v, ok = value.(T); !ok {
		t.refuse(key, "%+q must be %s", key, form)
	}
	return v, ok
}

// text gives any string at key to take.
func (t *table) text(key string, take func(string) error) {
	if s, ok := read[string](t, key, "text in quotes"); ok {
		if err := take(strings.TrimSpace(s)); err != nil {
			t.refuse(key, "%s: %w", key, err)
		}
	}
}

// texts gives take each string in any list at key.
func (t *table) texts(key string, take func(string) error) {
	items, _ := read[[]any](t, key, `a list, such as ["a", "b"]`)
	for i, item := range items {
		if s, ok := item.(string); !ok {
			t.refuse(key, "%s: item %d must be text in quotes", key, i+1)
		} else if err := take(strings.TrimSpace(s)); err != nil {
			t.refuse(key, "%s: item %d: %w", key, i+1, err)
		}
	}
}
