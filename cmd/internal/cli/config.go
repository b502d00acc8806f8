package cli

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
)

const maxConfig = 16 << 20

var (
	lineEnd = regexp.MustCompile(`\r\n|[\r\n]`)
	// setting matches a name, and then a value in quotes or a bare one, and then perhaps a comment.
	setting = regexp.MustCompile(`^-{0,2}([\w-]+)(?:\s+#.*|(?:\s*=\s*|:?\s+)(?:"([^"]*)"|'([^']*)'|([^"'\s].*?))(?:\s+#.*)?)?$`)
)

// given returns the names of the flags that have been set.
func (fs *Flags) given() map[string]bool {
	names := map[string]bool{}
	fs.Visit(func(f *flag.Flag) { names[f.Name] = true })
	return names
}

// readEnvironment sets the flags that have not been given yet.
func (fs *Flags) readEnvironment() (err error) {
	given := fs.given()
	fs.VisitAll(func(f *flag.Flag) {
		variable := "HOPSCOTCH_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !given[f.Name] && err == nil {
			if err = fs.Set(f.Name, value); err != nil {
				err = fmt.Errorf("%s: %w", variable, err)
			}
		}
	})
	return err
}

// readConfig sets the flags that have not been given yet. It fails unless it understands every line.
// Its errors give a line's number and not its text, which may be a secret.
func (fs *Flags) readConfig(path string) error {
	text, err := readText(path, maxConfig)
	if err != nil {
		return err
	}
	given := fs.given()
	for i, line := range lineEnd.Split(string(text), -1) {
		if err := fs.readLine(strings.TrimSpace(line), given); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}

func (fs *Flags) readLine(line string, given map[string]bool) error {
	if line == "" || line[0] == '#' {
		return nil
	}
	parts := setting.FindStringSubmatch(line)
	if parts == nil {
		return errors.New("write a flag's name, a space and its value")
	}
	f, value := fs.Lookup(strings.ToLower(parts[1])), strings.Join(parts[2:], "")
	if f == nil {
		return errors.New("it does not begin with the name of a flag")
	}
	if f.Name == "config" {
		return errors.New("one file cannot include another")
	}
	if b, ok := f.Value.(interface{ IsBoolFlag() bool }); ok && b.IsBoolFlag() && value == "" {
		value = "true"
	}
	if value == "" {
		return fmt.Errorf("a value must follow %s", f.Name)
	}
	if given[f.Name] {
		return nil
	}
	if err := fs.Set(f.Name, value); err != nil {
		return fmt.Errorf("%s: %w", f.Name, err)
	}
	return nil
}
