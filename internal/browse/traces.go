package browse

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// A browser and its libraries write outside the profile too: caches, lists of recent files, and temporary files.
// On Linux those folders are moved into the profile. What cannot be moved is erased with it.

// folder returns one of the person's, which a variable may name.
func (m machine) folder(variable, usual string) string {
	if named := m.getenv(variable); filepath.IsAbs(named) {
		return named
	}
	return filepath.Join(m.home, usual)
}

func (m machine) configFolder() string {
	if m.system == "darwin" {
		return filepath.Join(m.home, "Library/Application Support")
	}
	return m.folder("XDG_CONFIG_HOME", ".config")
}

func (m machine) cacheFolder() string {
	if m.system == "darwin" {
		return filepath.Join(m.home, "Library/Caches")
	}
	return m.folder("XDG_CACHE_HOME", ".cache")
}

// cacheOf returns where Chromium would keep the cache of a profile, or of a folder of them, or "" if that is within it.
func (m machine) cacheOf(profile string) string {
	within, err := filepath.Rel(m.configFolder(), profile)
	if err != nil || !filepath.IsLocal(within) || m.system == "windows" {
		return ""
	}
	return filepath.Join(m.cacheFolder(), within)
}

var downloadsLine = regexp.MustCompile(`(?m)^XDG_DOWNLOAD_DIR="(.+)"`)

// hiddenDownload matches the name of one that Chromium, Chrome or Edge is still asking about. It stays if the browser is ended then.
var hiddenDownload = regexp.MustCompile(`^\.(org\.chromium\.Chromium|com\.google\.Chrome|com\.microsoft\.Edge)\.\w{6}$`)

// eraseUnaccepted spares those that the person's ordinary browser may be asking about, since they look the same.
func (m machine) eraseUnaccepted() {
	folder := filepath.Join(m.home, "Downloads")
	text, _ := os.ReadFile(filepath.Join(m.configFolder(), "user-dirs.dirs"))
	if found := downloadsLine.FindSubmatch(text); found != nil {
		named := filepath.Clean(strings.Replace(string(found[1]), "$HOME", m.home, 1))
		if named != m.home { // which means that there is none
			folder = named
		}
	}
	files, _ := os.ReadDir(folder)
	for _, f := range slices.DeleteFunc(files, func(f os.DirEntry) bool { return !hiddenDownload.MatchString(f.Name()) }) {
		if info, err := f.Info(); err == nil && time.Since(info.ModTime()) > 24*time.Hour || !m.mayRunChromium() {
			os.Remove(filepath.Join(folder, f.Name()))
		}
	}
}

func (m machine) mayRunChromium() bool {
	processes, _ := filepath.Glob(filepath.Join(m.root, "proc/*/exe"))
	return m.system != "linux" || slices.ContainsFunc(processes, func(link string) bool {
		program, _ := os.Readlink(link)
		return slices.Contains([]string{"chromium", "chromium-browser", "chrome", "msedge"}, strings.TrimSuffix(filepath.Base(program), " (deleted)"))
	})
}

// traces are the folders that one window may leave. Any but the profile may be empty.
type traces struct{ profile, cache, temporary string }

// temporaryLink is in a profile, and leads to its temporary files. Their path must be short enough for a socket's.
const temporaryLink = "temporary"

func (m machine) tracesOf(profile string) traces {
	temporary, _ := os.Readlink(filepath.Join(profile, temporaryLink))
	if filepath.Base(temporary) != "w"+filepath.Base(profile) { // It is not the link that enclose made.
		temporary = ""
	}
	return traces{profile, m.cacheOf(profile), temporary}
}

func (t traces) erase() {
	for _, path := range []string{t.temporary, t.cache, t.profile} {
		os.RemoveAll(path)
	}
}

// eraseAll erases what any window of this client's has left, in any release. None may be open.
func (m machine) eraseAll() {
	m.eraseUnaccepted()
	for _, b := range append(m.browsers(), browser{profiles: m.ownProfiles()}) {
		cache := m.cacheOf(b.profiles)
		for _, folder := range []string{b.profiles, cache} {
			left, _ := os.ReadDir(folder)
			for _, window := range left {
				m.tracesOf(filepath.Join(b.profiles, window.Name())).erase()
			}
		}
		os.RemoveAll(b.profiles)
		for cache != "" && cache != m.cacheFolder() && os.Remove(cache) == nil { // Its empty parents name this program.
			cache = filepath.Dir(cache)
		}
	}
}

// sharedSettings are only read by a browser, and say where downloads go, how to type, and how text looks.
var sharedSettings = []string{"user-dirs.dirs", "ibus", "fcitx", "fontconfig", "dconf"}

// longestTemporary leaves room for the name of Chromium's socket.
const longestTemporary = 45

// enclose returns the variables that move a browser's other folders into its profile. The person's own can still be read.
// The home folder itself stays, or a download that was saved there would be erased. A sandbox has folders of its own.
func (m machine) enclose(b browser, profile string) (variables []string, err error) {
	if m.system == "darwin" || m.system == "windows" || b.profiles != m.ownProfiles() {
		return nil, nil
	}
	for _, kind := range []string{"CONFIG", "CACHE", "DATA", "STATE"} {
		folder := filepath.Join(profile, "xdg", strings.ToLower(kind))
		err = errors.Join(err, os.MkdirAll(folder, 0o700))
		variables = append(variables, "XDG_"+kind+"_HOME="+folder)
	}
	for _, name := range sharedSettings {
		own := filepath.Join(m.configFolder(), name)
		if _, absent := os.Stat(own); absent == nil {
			err = errors.Join(err, os.Symlink(own, filepath.Join(profile, "xdg/config", name)))
		}
	}
	base := os.TempDir()
	if len(base) > longestTemporary {
		base = "/tmp"
	}
	temporary := filepath.Join(base, "w"+filepath.Base(profile))
	if err := cmp.Or(err, os.Mkdir(temporary, 0o700)); err != nil {
		return nil, err
	}
	// Chromium starts this program at any click on a page, with no question. It heeds no proxy.
	commands := filepath.Join(profile, "xdg")
	err = errors.Join(os.Symlink(temporary, filepath.Join(profile, temporaryLink)), os.Symlink("/bin/false", filepath.Join(commands, "xdg-email")))
	return append(variables, "TMPDIR="+temporary, "PATH="+commands+":"+os.Getenv("PATH"),
		"XDG_CONFIG_DIRS="+m.configFolder()+":"+cmp.Or(m.getenv("XDG_CONFIG_DIRS"), "/etc/xdg"),
		"XDG_DATA_DIRS="+m.folder("XDG_DATA_HOME", ".local/share")+":"+cmp.Or(m.getenv("XDG_DATA_DIRS"), "/usr/local/share:/usr/share"),
	), err
}
