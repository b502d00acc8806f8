package browse

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// These systems are imitated: only their files are there.
func TestEachSystemsBrowsersAreFound(t *testing.T) {
	const own = "home/client/browser-profiles"
	for _, c := range []struct {
		system string
		files  []string
		want   map[string]string // the command, and where its profiles go
	}{
		{"linux", nil, nil},
		{"linux", []string{"bin/firefox-esr", "bin/google-chrome", "bin/microsoft-edge", "bin/opera"}, map[string]string{
			"Firefox": "bin/firefox-esr in " + own, "Chrome": "bin/google-chrome in " + own, "Edge": "bin/microsoft-edge in " + own,
		}},
		{"linux", []string{"bin/firefox", "snap/bin/firefox", "var/lib/snapd/snap/bin/chromium"}, map[string]string{
			"Firefox": "snap/bin/firefox in home/snap/firefox/common/profiles", "Chromium": "var/lib/snapd/snap/bin/chromium in home/snap/chromium/common/profiles",
		}},
		{"linux", []string{"var/lib/flatpak/exports/bin/com.google.Chrome", "home/.local/share/flatpak/exports/bin/org.mozilla.firefox"}, map[string]string{
			"Chrome":  "flatpak run --die-with-parent com.google.Chrome in home/.var/app/com.google.Chrome/cache/profiles",
			"Firefox": "flatpak run --die-with-parent org.mozilla.firefox in home/.var/app/org.mozilla.firefox/cache/profiles",
		}},
		{"darwin", []string{"Applications/Google Chrome.app/Contents/MacOS/Google Chrome", "home/Applications/Firefox.app/Contents/MacOS/firefox"}, map[string]string{
			"Chrome":  "Applications/Google Chrome.app/Contents/MacOS/Google Chrome in " + own,
			"Firefox": "home/Applications/Firefox.app/Contents/MacOS/firefox in " + own,
		}},
		{"windows", []string{"ProgramFiles(x86)/Microsoft/Edge/Application/msedge.exe", "LOCALAPPDATA/Google/Chrome/Application/chrome.exe"}, map[string]string{
			"Edge":   "ProgramFiles(x86)/Microsoft/Edge/Application/msedge.exe in " + own,
			"Chrome": "LOCALAPPDATA/Google/Chrome/Application/chrome.exe in " + own,
		}},
	} {
		root := t.TempDir()
		for _, file := range c.files {
			os.MkdirAll(filepath.Dir(filepath.Join(root, file)), 0o700)
			if err := os.WriteFile(filepath.Join(root, file), nil, 0o700); err != nil {
				t.Fatal(err)
			}
		}
		found := imitate(c.system, root).browsers()
		for _, b := range found {
			got := strings.ReplaceAll(strings.Join(b.command, " ")+" in "+b.profiles, root+"/", "")
			if regexp.MustCompile(`-[0-9a-f]{16}$`).ReplaceAllString(got, "") != c.want[b.name] {
				t.Errorf("on %s, %s is %q", c.system, b.name, got)
			}
		}
		if len(found) != len(c.want) {
			t.Errorf("on %s it found %d browsers among %q", c.system, len(found), c.files)
		}
	}
}

func imitate(system, root string) machine {
	return machine{
		system, root, filepath.Join(root, "home"), filepath.Join(root, "home/client"),
		func(name string) string { return filepath.Join(root, name) },
		func(name string) (string, error) { return exec.LookPath(filepath.Join(root, "bin", name)) },
	}
}

func TestNoProgramIsTakenFromTheWorkingDirectory(t *testing.T) {
	t.Chdir(t.TempDir())
	os.MkdirAll("Mozilla Firefox", 0o700)
	os.WriteFile("Mozilla Firefox/firefox.exe", nil, 0o700)
	if found := (machine{system: "windows", getenv: func(string) string { return "" }}).browsers(); found != nil {
		t.Error(found)
	}
}
