package internal_test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestCIReportsEveryStepThatDidNotSucceed(t *testing.T) {
	script, err := os.ReadFile("../.ci/run")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("the script needs bash")
	}
	functions := regexp.MustCompile(`(?ms)^(start|finish)\(\) \{$.*?^\}$`).FindAllString(string(script), -1)
	steps := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", strings.Join(functions, "\n")+`
		scratch=$0 titles=() running_max=100
		signal() { kill "-$1" "$BASHPID"; }
		quietly() { trap - EXIT; false; }
		midway() { false; true; }
		start terminated signal TERM
		start killed signal KILL
		start silent quietly
		start midway midway
		start good true
		finish`, t.TempDir())
	steps.Dir = ".."
	output, err := steps.Output()
	got := regexp.MustCompile(`(?m)^== .*$`).FindAllString(string(output), -1)
	if want := []string{"== FAILED: terminated", "== FAILED: killed", "== FAILED: silent", "== FAILED: midway", "== good"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("the steps are reported as %q, %v", got, err)
	}
}
