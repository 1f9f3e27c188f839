package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"github.com/lanternhold/lanternhold/internal/api/apitest"
)

func TestPaddedNumbersAreDecimal(t *testing.T) {
	site := apitest.Start(t)
	runAgainst(t, site, "member set 15 --passkey "+strings.Repeat("a", 32))
	runAgainst(t, site, "member set 17 --passkey "+strings.Repeat("b", 32))
	for _, step := range [][2]string{
		{"member set 0017 --up-percent 050 --download-slots 010 --json", `"up_percent":50`}, {"member show 17 --json", `"download_slots":10`},
		{"member erase 0017", "ok: true"}, {"member show 17", "erased: true"}, {"member show 15", "erased: false"},
	} {
		if got := runAgainst(t, site, step[0]); !strings.Contains(got, step[1]) {
			t.Errorf("%s: got %q, want %q", step[0], got, step[1])
		}
	}
}

func TestTheOccurrencesOfAListAddUp(t *testing.T) {
	site := apitest.Start(t)
	for _, step := range [][2]string{
		{"policy site --clients=-qB4 --clients=-TR4,-lt0 --json", `"clients":["-qB4","-TR4","-lt0"]`},
		{"policy site --denied-clients=-A --denied-clients=-B --json", `"denied_clients":["-A","-B"]`},
		{"policy site --moving-in --json", `"clients":["-qB4",`}, {"policy site --clients= --json", `"clients":[]`},
	} {
		if got := runAgainst(t, site, step[0]); !strings.Contains(got, step[1]) {
			t.Errorf("%s: got %q, want %q", step[0], got, step[1])
		}
	}
}

func TestACommandLineThatCouldBeMisreadIsRefused(t *testing.T) {
	for line, want := range map[string]string{
		"member erase 0x11": "decimal", "member erase 1_7": "decimal", "member set 1 --up-percent 70000": "decimal", "up --nodes 0b11": "decimal",
		"member set 1 --up-percent 1 --up-percent 2":            "--up-percent is given twice",
		"member set 1 --disabled --disabled=false":              "--disabled is given twice",
		"cluster vouch --config parser.go --api http://node:70": "cannot be used with",
		"backup -": "must be a path", "salvage --config node.toml -": "must be a path", "verify -": "must be a path", "up --dir=-": "must be a path",
	} {
		parser := kong.Must(&commands{}, append(parserOptions(t.Context()), kong.Vars{"version": ""})...)
		if _, err := parser.Parse(strings.Fields(line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", line, err, want)
		}
	}
}

func TestAccessLogSparesItsInputsAndHidesItsOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	site := `{"type":"member","id":1,"passkey":"` + strings.Repeat("k", 32) + `"}` + "\n"
	files := map[string]string{"site.jsonl": site, "access.log": "not an announce\n", "old.jsonl": strings.Repeat("old\n", 100)}
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o644); err != nil { //nolint:gosec // the readable file is the point
			t.Fatal(err)
		}
	}
	if err := os.Symlink("access.log", "link"); err != nil {
		t.Fatal(err)
	}
	convert := func(out string) error {
		return (&accessLogCommand{Site: "site.jsonl", Out: out, Logs: []string{"access.log"}}).Run(t.Context())
	}
	for _, out := range []string{"access.log", "./site.jsonl", "link"} {
		if err := convert(out); err == nil || !strings.Contains(err.Error(), "is also the input") {
			t.Errorf("--out %s: got %v", out, err)
		}
	}
	for name, text := range files {
		if got, _ := os.ReadFile(filepath.Clean(name)); string(got) != text {
			t.Errorf("%s has become %q", name, got)
		}
	}
	_ = convert("old.jsonl") // a log without announces may be an error, after the site's lines are written
	written, _ := os.ReadFile("old.jsonl")
	if info, err := os.Stat("old.jsonl"); err != nil || info.Mode().Perm() != 0o600 || strings.Contains(string(written), "old") {
		t.Errorf("the trace is %v (%v): %q", info.Mode(), err, written)
	}
}

func TestAnAccessLogThatWasInterruptedFails(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("empty", nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if err := (&accessLogCommand{Site: "empty", Out: "trace.jsonl", Logs: []string{"empty"}}).Run(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAListThatIsNotSeparatedByCommasIsRefused(t *testing.T) {
	for list, refused := range map[string]bool{"-qB4\n-TR4": true, "-qB4\r\n-TR4": true, "-qB4 -TR4": true, "-qB4, -TR4\r": false} {
		parser := kong.Must(&commands{}, append(parserOptions(t.Context()), kong.Vars{"version": ""})...)
		if _, err := parser.Parse([]string{"policy", "site", "--clients=" + list}); (err != nil && strings.Contains(err.Error(), "commas")) != refused {
			t.Errorf("%q: got %v", list, err)
		}
	}
}
