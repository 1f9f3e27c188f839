package internal_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheJournalsIndexListsEveryDecision(t *testing.T) {
	index, err := os.ReadFile("../journal/README.md")
	if err != nil {
		t.Fatal(err)
	}
	paths, err := filepath.Glob("../journal/*.md")
	if err != nil || len(paths) < 2 {
		t.Fatalf("%d files, error %v", len(paths), err)
	}
	for _, path := range paths {
		if name := filepath.Base(path); name != "README.md" && !strings.Contains(string(index), "]("+name+")") {
			t.Errorf("journal/README.md lacks %s", name)
		}
	}
}
