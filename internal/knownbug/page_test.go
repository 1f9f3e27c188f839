package knownbug

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestThePageListsEveryKnownBugAndNoOther(t *testing.T) {
	project := os.DirFS("../..")
	var tested, listed []string
	declaration := regexp.MustCompile(`(?m)^func TestKnownBug(\w+)`)
	err := fs.WalkDir(project, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(project, path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			tested = append(tested, string(match[1]))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := fs.ReadFile(project, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, lastColumn := range regexp.MustCompile("(?m)\\| (`[`, \\w]+`) \\|$").FindAllSubmatch(page, -1) {
		listed = append(listed, strings.Split(strings.ReplaceAll(string(lastColumn[1]), "`", ""), ", ")...)
	}
	for _, name := range slices.Concat(tested, listed) {
		if hasTest, hasLine := slices.Contains(tested, name), slices.Contains(listed, name); !hasTest || !hasLine {
			t.Errorf("%s: has a test: %t, is on the page: %t", name, hasTest, hasLine)
		}
	}
}
