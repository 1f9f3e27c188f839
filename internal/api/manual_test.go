package api_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var updateManual = flag.Bool("update-manual", false, "rewrite the table of routes in docs/api.md")

// routeTable lists the routes of the OpenAPI document in Markdown, by path.
func routeTable(t *testing.T) string {
	paths := start(t).paths()
	var table strings.Builder
	table.WriteString("| route | scope | does |\n| --- | --- | --- |\n")
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		for _, method := range slices.Sorted(maps.Keys(paths[path])) {
			operation := paths[path][method]
			scope := needs.FindStringSubmatch(operation.Description)[1]
			if scope == "no" {
				scope = "none"
			}
			firstSentence, _, _ := strings.Cut(strings.TrimSuffix(operation.Summary, "."), ". ")
			fmt.Fprintf(&table, "| `%s %s` | %s | %s. |\n", strings.ToUpper(method), path, scope, firstSentence)
		}
	}
	return table.String()
}

func TestEveryRouteIsInTheManual(t *testing.T) {
	const path = "../../docs/api.md"
	manual, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	listed, want := regexp.MustCompile(`(?m)^\| route \|.*\n(\|.*\n)*`).FindString(string(manual)), routeTable(t)
	if *updateManual {
		if err := os.WriteFile(path, []byte(strings.Replace(string(manual), listed, want, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if listed != want {
		t.Errorf("the routes in docs/api.md are out of date; run this test with -update-manual to write:\n%s", want)
	}
}
