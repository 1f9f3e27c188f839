package proof_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternhold/lanternhold/internal/longtest"
)

// Each error is planted in a copy of the source, and the oracle must find a world with less than is then counted.
func TestTheOracleCatchesPlantedErrors(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if testing.Short() {
		t.Skip("compiles the package once for each error")
	}
	for name, c := range map[string]struct{ file, right, wrong string }{
		"a reply that nobody read is trusted":  {"rule.go", "sure = r.prove(q, heard.readAfterMs)", "sure = r.prove(q, q.settledMs)"},
		"no request is ever overtaken":         {"request.go", "q.settledMs = nowMs - waitsMs", "q.settledMs = nowMs - waitsMs/1000"},
		"libtorrent's queue is forgotten":      {"request.go", "return plain, queuedPatienceMs", "return plain, patienceMs"},
		"every client resets at a resume":      {"rule.go", "(resets || q.habit == plain)", "true"},
		"Transmission has one counter":         {"rule.go", "case q.habit == tiered || p.endpoint == 0:", "case p.endpoint == 0:"},
		"the higher of two orders counts":      {"rule.go", "reached = reached.lower(", "reached = reached.higher("},
		"a backup URL follows the higher tier": {"tiers.go", "least, found = least.lower(r.totalInLine(p.line, q, readAfterMs)), true", "return r.totalInLine(r.facts[r.factCount-1].line, q, readAfterMs)"},
		"any start without an id is an edit":   {"tiers.go", "return false // the URLs", "return p.echoMs != 0 && !r.runsBeside(q, p) // the URLs"},
	} {
		t.Run(name, func(t *testing.T) {
			source, err := os.ReadFile(c.file)
			if err != nil || !strings.Contains(string(source), c.right) {
				t.Fatalf("%s lacks %q: %v", c.file, c.right, err)
			}
			dir := t.TempDir()
			planted, overlay := filepath.Join(dir, c.file), filepath.Join(dir, "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{c.file: planted}})
			for path, content := range map[string]string{planted: strings.Replace(string(source), c.right, c.wrong, 1), overlay: string(replace)} {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-run", "TestNoWorldHasLess", ".").CombinedOutput()
			if !strings.Contains(string(output), "but this has less") {
				t.Errorf("the error went unnoticed:\n%s", output)
			}
		})
	}
}
