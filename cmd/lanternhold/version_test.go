package main

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestTheChangelogListsTheVersionThatIsPrinted(t *testing.T) {
	changelog, err := os.ReadFile("../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	printed, _, _ := strings.Cut(buildVersion(), " ")
	row := regexp.MustCompile(fmt.Sprintf(`(?m)^\| %s \|.*\| %d \|$`, regexp.QuoteMeta(printed), model.LevelMax))
	if !row.Match(changelog) {
		t.Errorf("no row has %s at feature level %d", printed, model.LevelMax)
	}
}
