package browse

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
)

// A product is a browser, and the names by which each system knows it.
type product struct {
	id, name      string
	commands      []string // on Linux
	snap, flatpak string
	mac, windows  string // within a folder of applications
}

var products = []product{
	{
		"firefox", "Firefox", []string{"firefox", "firefox-esr"}, "firefox", "org.mozilla.firefox",
		"Firefox.app/Contents/MacOS/firefox", "Mozilla Firefox/firefox.exe",
	},
	{
		"chrome", "Chrome", []string{"google-chrome-stable", "google-chrome"}, "", "com.google.Chrome",
		"Google Chrome.app/Contents/MacOS/Google Chrome", "Google/Chrome/Application/chrome.exe",
	},
	{
		"chromium", "Chromium", []string{"chromium", "chromium-browser"}, "chromium", "org.chromium.Chromium",
		"Chromium.app/Contents/MacOS/Chromium", "Chromium/Application/chrome.exe",
	},
	{
		"edge", "Edge", []string{"microsoft-edge-stable", "microsoft-edge"}, "", "com.microsoft.Edge",
		"Microsoft Edge.app/Contents/MacOS/Microsoft Edge", "Microsoft/Edge/Application/msedge.exe",
	},
}

// A browser is a product that is installed.
type browser struct {
	product
	command  []string
	profiles string // a folder that it can write to, and that only this client uses
}

// A machine is where to look. Tests imitate other systems with it.
type machine struct {
	system, root, home, clientDir string
	getenv                        func(string) string
	lookPath                      func(string) (string, error)
}

func thisMachine(clientDir string) machine {
	home, _ := os.UserHomeDir()
	absolute, err := filepath.Abs(clientDir)
	if err == nil {
		clientDir = absolute
	}
	return machine{runtime.GOOS, "/", home, clientDir, os.Getenv, exec.LookPath}
}

func (m machine) ownProfiles() string { return filepath.Join(m.clientDir, "browser-profiles") }

// browsers returns one of each product that is installed.
func (m machine) browsers() (found []browser) {
	for _, p := range products {
		if command, profiles := m.find(p); command != nil {
			found = append(found, browser{p, command, profiles})
		}
	}
	return found
}

func (m machine) find(p product) (command []string, profiles string) {
	switch m.system {
	case "darwin":
		return firstOf(p.mac, filepath.Join(m.root, "Applications"), filepath.Join(m.home, "Applications")), m.ownProfiles()
	case "windows":
		return firstOf(p.windows, m.getenv("ProgramFiles"), m.getenv("ProgramFiles(x86)"), m.getenv("ProgramW6432"), m.getenv("LOCALAPPDATA")), m.ownProfiles()
	}
	// A browser in a sandbox cannot read the client's directory. A snap comes first, since Ubuntu's commands only lead to it.
	sum := sha256.Sum256([]byte(m.clientDir))
	ours, hasHome := fmt.Sprintf("profiles-%x", sum[:8]), filepath.IsAbs(m.home)
	if snap := firstOf(p.snap, filepath.Join(m.root, "snap/bin"), filepath.Join(m.root, "var/lib/snapd/snap/bin")); snap != nil && hasHome {
		return snap, filepath.Join(m.home, "snap", p.snap, "common", ours)
	}
	for _, name := range p.commands {
		if path, err := m.lookPath(name); err == nil {
			return []string{path}, m.ownProfiles()
		}
	}
	if firstOf(p.flatpak, filepath.Join(m.root, "var/lib/flatpak/exports/bin"), filepath.Join(m.home, ".local/share/flatpak/exports/bin")) != nil && hasHome {
		return []string{"flatpak", "run", "--die-with-parent", p.flatpak}, filepath.Join(m.home, ".var/app", p.flatpak, "cache", ours)
	}
	return nil, ""
}

// firstOf returns the command that runs a file in the first folder that has it, or nil.
func firstOf(file string, folders ...string) []string {
	for _, folder := range folders {
		path := filepath.Join(folder, file)
		if info, err := os.Stat(path); err == nil && !info.IsDir() && filepath.IsAbs(folder) {
			return []string{path}
		}
	}
	return nil
}
