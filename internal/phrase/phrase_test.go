package phrase

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// literal returns the text of a string literal, or of a sum of them.
func literal(n ast.Node) string {
	switch n := n.(type) {
	case *ast.BasicLit:
		if n.Kind == token.STRING {
			return constant.StringVal(constant.MakeFromLiteral(n.Value, n.Kind, 0))
		}
	case *ast.BinaryExpr:
		return literal(n.X) + literal(n.Y)
	}
	return ""
}

// notePieces notes a text, and each piece of it that Repeat could look up.
func notePieces(texts map[string]bool, text string) {
	if !texts[text] {
		texts[text] = false
	}
	for _, joint := range joints {
		if head, rest, ok := strings.Cut(text, joint); ok {
			notePieces(texts, head)
			notePieces(texts, rest)
			return
		}
	}
}

// inTheCode returns the programs' strings. Those that are given to Say are true.
func inTheCode(t *testing.T) map[string]bool {
	texts := map[string]bool{}
	note := func(n ast.Node) bool {
		if call, ok := n.(*ast.CallExpr); ok {
			if method, ok := call.Fun.(*ast.SelectorExpr); ok && method.Sel.Name == "Say" && len(call.Args) > 0 {
				texts[literal(call.Args[0])] = true
			}
		} else {
			notePieces(texts, literal(n))
		}
		return true
	}
	for _, tree := range []string{"..", "../../client", "../../cmd"} {
		if err := filepath.WalkDir(tree, func(path string, _ fs.DirEntry, err error) error {
			if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
			ast.Inspect(file, note)
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	return texts
}

func TestEachLanguageSaysWhatTheCodeDoes(t *testing.T) {
	texts, verb := inTheCode(t), regexp.MustCompile(`%[.\d]*.|--[a-z-]+`)
	for _, l := range Languages[1:] {
		for text, said := range texts {
			if said && l.phrases()[text] == "" {
				t.Errorf("%s.json lacks %q", l.Tag, text)
			}
		}
		for text, translated := range l.phrases() {
			if _, found := texts[text]; !found {
				t.Errorf("%s.json has %q, which the code no longer says", l.Tag, text)
			}
			if !slices.Equal(verb.FindAllString(text, -1), verb.FindAllString(translated, -1)) {
				t.Errorf("%s.json: %q has other values or flags than %q", l.Tag, translated, text)
			}
		}
	}
}

func TestThePersonsChoiceComesBeforeTheBrowsers(t *testing.T) {
	for asked, want := range map[[2]string]string{
		{"", "fa-IR,en;q=0.5"}: "fa", {"", "de,en;q=0.1,zh-CN;q=0.8"}: "zh", {"ru", "fa"}: "ru", {"en", "fa"}: "en", {"<", "ru"}: "ru", {"", "de"}: "en", {}: "en",
	} {
		if got := Choose(asked[:]...).Tag; got != want {
			t.Errorf("%q gave %s, want %s", asked, got, want)
		}
	}
}

func TestTextFromElsewhereIsNotAFormat(t *testing.T) {
	if got := Choose("ru").Repeat("the network is busy: 100%s full"); got != "сеть перегружена: 100%s full" {
		t.Error(got)
	}
}

func TestTheTerminalsLanguageIsTheLocales(t *testing.T) {
	for locale, want := range map[[3]string]string{
		{"", "", "fa_IR.UTF-8"}: "fa", {"", "ru", "fa_IR"}: "ru", {"C", "ru", "fa_IR"}: "en", {"zh_CN.utf8@pinyin"}: "zh", {"", "", "de_DE"}: "en", {}: "en",
	} {
		for i, name := range []string{"LC_ALL", "LC_MESSAGES", "LANG"} {
			t.Setenv(name, locale[i])
		}
		if got := OfTerminal().Tag; got != want {
			t.Errorf("%q gave %s, want %s", locale, got, want)
		}
	}
}
