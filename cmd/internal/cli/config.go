package cli

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/hopscotch/internal/host"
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

// AsksFor reports whether a switch is on, or would have been but for a mistake before it.
func (fs *Flags) AsksFor(name string) bool {
	if fs.given()[name] {
		return fs.Lookup(name).Value.String() == "true"
	}
	values := []string{os.Getenv(variableOf(name))}
	for _, arg := range fs.args {
		if found, value := splitSetting(arg); found == name && arg[0] == '-' {
			values = append(values, cmp.Or(value, "true"))
		}
	}
	for _, value := range cmp.Or(fs.config, new(Config)).All(name) {
		values = append(values, cmp.Or(value, "true"))
	}
	return slices.ContainsFunc(values, func(value string) bool {
		on, _ := strconv.ParseBool(value)
		return on
	})
}

func variableOf(flag string) string {
	return "HOPSCOTCH_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// readEnvironment sets the flags that have not been given yet.
func (fs *Flags) readEnvironment() (err error) {
	given := fs.given()
	fs.VisitAll(func(f *flag.Flag) {
		variable := variableOf(f.Name)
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
	conf, err := fs.openConfig(path)
	if err != nil {
		return err
	}
	fs.config = conf
	given := fs.given()
	for i, line := range conf.lines {
		if err := fs.readLine(strings.TrimSpace(line), given); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}

// openConfig returns the settings that the process before this one ran with, or else the file's.
func (fs *Flags) openConfig(path string) (*Config, error) {
	if fs.config != nil {
		return fs.config, nil
	}
	conf, err := ReadConfig(path)
	info, unseen := os.Stat(path)
	if err == nil && len(conf.lines) == 0 && unseen == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		return nil, fmt.Errorf("%s is a pipe with nothing in it, so the settings are missing: start the program again with them", path)
	}
	return conf, err
}

func (fs *Flags) readLine(line string, given map[string]bool) error {
	if line == "" || line[0] == '#' {
		return nil
	}
	name, value := splitSetting(line)
	if name == "" {
		return errors.New("write a flag's name, a space and its value")
	}
	f := fs.Lookup(name)
	if f == nil {
		return errors.New("it does not begin with the name of a flag")
	}
	if f.Name == "config" {
		return errors.New("one file cannot include another")
	}
	if isSwitch(f) && value == "" {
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

// splitSetting returns no name for a line that is not a setting.
func splitSetting(line string) (name, value string) {
	if parts := setting.FindStringSubmatch(strings.TrimSpace(line)); parts != nil {
		return strings.ToLower(parts[1]), strings.Join(parts[2:], "")
	}
	return "", ""
}

// A Config is a file of flags, which a program may edit without losing what a person wrote there.
type Config struct {
	lines   []string
	changed bool
}

// ReadConfig returns an empty Config with any error.
func ReadConfig(path string) (*Config, error) {
	text, err := host.ReadText(path, maxConfig)
	if err != nil || len(text) == 0 {
		return new(Config), err
	}
	return &Config{lines: lineEnd.Split(strings.TrimRight(string(text), "\r\n"), -1)}, nil
}

// last returns the index of the line that decides a flag, or -1.
func (c *Config) last(flag string) (int, string) {
	for i, line := range slices.Backward(c.lines) {
		if name, value := splitSetting(line); name == flag {
			return i, value
		}
	}
	return -1, ""
}

// Get returns a flag's value, or "".
func (c *Config) Get(flag string) string {
	_, value := c.last(flag)
	return value
}

// All returns the value on each line that has a flag.
func (c *Config) All(flag string) (values []string) {
	for _, line := range c.lines {
		if name, value := splitSetting(line); name == flag {
			values = append(values, value)
		}
	}
	return values
}

// Set gives a flag a value that is not empty, and no other: some flags add up their lines.
func (c *Config) Set(flag, value string) {
	if len(c.All(flag)) > 1 {
		c.Unset(flag)
	}
	switch i, old := c.last(flag); {
	case i < 0:
		c.lines, c.changed = append(c.lines, flag+" "+value), true
	case old != value:
		c.lines[i], c.changed = flag+" "+value, true
	}
}

// Unset removes each line that has a flag.
func (c *Config) Unset(flag string) {
	for i, _ := c.last(flag); i >= 0; i, _ = c.last(flag) {
		c.lines, c.changed = slices.Delete(c.lines, i, i+1), true
	}
}

// Changed reports whether Set or Unset has made a difference.
func (c *Config) Changed() bool { return c.changed }

// Bytes returns the file.
func (c *Config) Bytes() []byte { return []byte(strings.Join(c.lines, "\n") + "\n") }
