package live

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/hopscotch/internal/varnia/founding"
	"example.com/hopscotch/internal/varnia/scenario"
)

func TestAMachineThatRejoinsLeavesItsNodesDisksAlone(t *testing.T) {
	s, layout := planWith(t, "").Scenario, planWith(t, "").Layout
	layout.Council = 4
	w, err := founding.Found(s, layout, false)
	if err == nil {
		err = w.Begin(time.Now(), time.Minute)
	}
	if err != nil {
		t.Fatal(err)
	}
	m := &machine{country: &country{setup: setup{State: t.TempDir()}, World: w}}
	if err := m.writeKeys(); err != nil {
		t.Fatal(err)
	}
	files, _ := filepath.Glob(filepath.Join(m.dirOf(w.Members(scenario.Node)[0]), "data", "*"))
	if len(files) == 0 {
		t.Fatal("a node was founded with no files")
	}
	const saved = "what the node has saved since"
	for _, file := range files {
		os.WriteFile(file, []byte(saved), 0o600)
	}
	m.Boot++
	if err := m.writeKeys(); err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		if text, _ := os.ReadFile(file); string(text) != saved {
			t.Errorf("%s was overwritten", filepath.Base(file))
		}
	}
}
