package cli

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func parseConfig(t *testing.T, text string, args ...string) (*Flags, error) {
	file := filepath.Join(t.TempDir(), "conf")
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	fs := &Flags{FlagSet: flag.NewFlagSet("", flag.ContinueOnError)}
	fs.String("direct", "", "")
	fs.String("proxy", "", "")
	fs.Bool("private", false, "")
	return fs, fs.parse(append(args, "--config", file), "")
}

func TestEveryLineOfAConfigFileIsObeyed(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("private\r\nproxy a b#c\r\n")
	for name, text := range map[string]string{
		"a long line":      "private\ndirect " + strings.Repeat("10.0.0.0/24,", 50_000) + "\nproxy a b#c",
		"carriage returns": "# mine\rprivate\rproxy a b#c\r",
		"a mark":           "\ufeffproxy a b#c\nprivate true",
		"UTF-16":           utf16,
		"comments":         "private # yes\nproxy\ta b#c # Tor",
		"quotes":           "--private\nProxy = \"a b#c\" # Tor",
	} {
		fs, err := parseConfig(t, text)
		if proxy := fs.Lookup("proxy").Value.String(); err != nil || proxy != "a b#c" || fs.Lookup("private").Value.String() != "true" {
			t.Errorf("%s: the proxy is %q: %v", name, proxy, err)
		}
	}
}

func TestAValueMayBeginWithAColon(t *testing.T) {
	fs, err := parseConfig(t, "proxy :4433\ndirect: ::1/128")
	if got := fs.Lookup("proxy").Value.String() + " " + fs.Lookup("direct").Value.String(); err != nil || got != ":4433 ::1/128" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAConfigFileThatIsNotUnderstoodIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"private\ndirect":                "line 2: a value must follow direct",
		"proxy # later":                  "line 1: a value must follow proxy",
		"\n\nhunter2":                    "line 3: it does not begin",
		`proxy "hunter2`:                 "line 1: write",
		"config other":                   "cannot include",
		strings.Repeat("#", maxConfig+1): "too long",
	} {
		if _, err := parseConfig(t, text); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%.20q: got %v, want %q", text, err, want)
		}
	}
}

func TestTheCommandLineComesFirstAndThenTheEnvironment(t *testing.T) {
	t.Setenv("HOPSCOTCH_PROXY", "environment")
	t.Setenv("HOPSCOTCH_DIRECT", "environment")
	fs, err := parseConfig(t, "proxy file\ndirect file", "--direct", "line")
	if got := fs.Lookup("direct").Value.String() + " " + fs.Lookup("proxy").Value.String(); err != nil || got != "line environment" {
		t.Errorf("got %q, %v", got, err)
	}
}
