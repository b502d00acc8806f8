package cli

import (
	"encoding/base64"
	"fmt"
	"os"
	"slices"
	"strings"
)

// A restart hands over the text of --config, since a pipe cannot be read twice, and a file may have been changed or shredded.
// That goes in the environment, which is on no disk, and which other users cannot read. Later versions must keep this form.
const (
	settingsEnv = "HOPSCOTCH_SETTINGS_" // and a number from 0
	// Systems bound each variable, and all of them together. Longer settings are read again.
	settingsPiece, maxSettings = 30_000, 512 << 10
)

// handSettings returns the variables that give another process a Config, which may be nil.
func handSettings(c *Config) (env []string) {
	if c == nil || len(c.Bytes()) > maxSettings {
		return nil
	}
	for piece := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, c.Bytes()), settingsPiece) {
		env = append(env, fmt.Sprintf("%s%d=%s", settingsEnv, len(env), piece))
	}
	return env
}

// takeSettings returns what was handed to this process, or nil. Its children, such as a browser, do not get that.
func takeSettings() *Config {
	var encoded strings.Builder
	for i := 0; ; i++ {
		name := fmt.Sprint(settingsEnv, i)
		if os.Getenv(name) == "" {
			break
		}
		encoded.WriteString(os.Getenv(name))
		os.Unsetenv(name)
	}
	text, err := base64.StdEncoding.DecodeString(encoded.String())
	if err != nil || len(text) == 0 {
		return nil
	}
	return &Config{lines: strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")}
}
