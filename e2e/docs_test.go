package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	// linkTarget matches the target of a Markdown link or image.
	linkTarget = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	// repoPath matches a path from the repository's root, in prose or in a command.
	repoPath = regexp.MustCompile("(?:^|[\\s`(\\[]|\\s\\./)((?:bench|client|cmd|deploy|docs|e2e|internal|journal|outsider|scenarios)/[\\w@*./-]*[\\w*])")
	heading  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	// notInAnchor matches what is left out of a heading to make its anchor.
	notInAnchor = regexp.MustCompile(`[^\w -]`)
)

func glob(t *testing.T, pattern string) []string {
	files, err := filepath.Glob(filepath.Join("..", pattern))
	check(t, err)
	return files
}

func pages(t *testing.T) []string { return slices.Concat(glob(t, "*.md"), glob(t, "docs/*.md")) }

func hasAnchor(page []byte, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllSubmatch(page, -1), func(h [][]byte) bool {
		title := notInAnchor.ReplaceAllString(strings.ToLower(string(h[1])), "")
		return strings.ReplaceAll(title, " ", "-") == anchor
	})
}

func TestDocsLinksLeadSomewhere(t *testing.T) {
	checkLinks(t, append(pages(t), glob(t, "journal/*.md")...))
}

func checkLinks(t *testing.T, pages []string) {
	if len(pages) == 0 {
		t.Error("there are no pages")
	}
	for _, page := range pages {
		for _, link := range linkTarget.FindAllStringSubmatch(string(read(t, page)), -1) {
			if strings.Contains(link[1], "://") {
				continue
			}
			name, anchor, _ := strings.Cut(link[1], "#")
			target := page
			if name != "" {
				target = filepath.Join(filepath.Dir(page), name)
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s links to %s, which does not exist", page, link[1])
			} else if anchor != "" && !hasAnchor(read(t, target), anchor) {
				t.Errorf("%s links to %s, which has no such heading", page, link[1])
			}
		}
	}
}

// The journal is left out, because it names files as they were at the time.
func TestDocsNameOnlyPathsThatExist(t *testing.T) {
	for _, page := range pages(t) {
		for _, path := range repoPath.FindAllStringSubmatch(string(read(t, page)), -1) {
			if len(glob(t, path[1])) == 0 {
				t.Errorf("%s names %s, which does not exist", page, path[1])
			}
		}
	}
}

func TestDocsIndexListsEveryJournalEntry(t *testing.T) {
	index := string(read(t, "..", "journal", "README.md"))
	for _, file := range glob(t, "journal/*") {
		name := filepath.Base(file)
		number, _, _ := strings.Cut(name, "-")
		if line := "\n- [" + number + "](" + name + ")"; name != "README.md" && !strings.Contains(index, line) {
			t.Errorf("journal/README.md has no line for %s", name)
		}
	}
}

func TestDocsKnownIssuesAreTheMarkedBugs(t *testing.T) {
	numbers := func(pattern string, text []byte) (found []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			found = append(found, string(match[1]))
		}
		return found
	}
	marked := numbers(`(?m)^bug = (\d+)`, read(t, "../internal/varnia/trial/terms.toml"))
	check(t, filepath.WalkDir("..", func(path string, _ os.DirEntry, err error) error {
		if strings.HasSuffix(path, "_test.go") {
			marked = append(marked, numbers(`knownbug\.(?:Open|Racy)\(t, (\d+),`, read(t, path))...)
		}
		return err
	}))
	_, open, _ := strings.Cut(string(read(t, "../README.md")), "\n## Known issues\n")
	untested := numbers(`(?m)^\| (\d+) \|.*\| no test`, []byte(open))
	listed := slices.DeleteFunc(numbers(`(?m)^\| (\d+) \|`, []byte(open)), func(bug string) bool { return slices.Contains(untested, bug) })
	slices.Sort(marked)
	slices.Sort(listed)
	if marked = slices.Compact(marked); !slices.Equal(marked, listed) {
		t.Errorf("tests mark the bugs %v, and the README names tests for %v", marked, listed)
	}
}
