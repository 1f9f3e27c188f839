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

// routeTable lists the routes of the OpenAPI document in Markdown, by scope and path.
func routeTable(t *testing.T) string {
	paths, byScope := start(t).paths(), map[string][]string{}
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		for _, method := range slices.Sorted(maps.Keys(paths[path])) {
			scope := strings.Join(slices.DeleteFunc(needs.FindStringSubmatch(paths[path][method].Description)[1:], func(s string) bool { return s == "" }), " or ")
			if scope == "no" {
				scope = "none"
			}
			byScope[scope] = append(byScope[scope], fmt.Sprintf("`%s %s`", strings.ToUpper(method), path))
		}
	}
	var table strings.Builder
	table.WriteString("| scope | routes |\n| --- | --- |\n")
	for _, scope := range slices.Sorted(maps.Keys(byScope)) {
		fmt.Fprintf(&table, "| %s | %s |\n", scope, strings.Join(byScope[scope], ", "))
	}
	return table.String()
}

func TestEveryRouteIsInTheManual(t *testing.T) {
	const path = "../../docs/api.md"
	manual, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	listed, want := regexp.MustCompile(`(?m)^\| scope \|.*\n(\|.*\n)*`).FindString(string(manual)), routeTable(t)
	if *updateManual {
		if err := os.WriteFile(path, []byte(strings.Replace(string(manual), listed, want, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	} else if listed != want {
		t.Errorf("the routes in docs/api.md are out of date; run this test with -update-manual to write:\n%s", want)
	}
}
