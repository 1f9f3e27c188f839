//go:build debian

package judge_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

func goCommand(t *testing.T, environment []string, args ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", args...)
	command.Env = append(append(os.Environ(), "CGO_ENABLED=0"), environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("go %s: %v\n%s", strings.Join(args, " "), err, output)
	}
	return string(output)
}

// The standard library's Exp and Log give different bits under each of these.
func TestGoldenOnEveryKindOfCPU(t *testing.T) {
	for name, c := range map[string]struct {
		environment []string
		runner      string
	}{
		"amd64":             {[]string{"GOARCH=amd64", "GOAMD64=v1"}, "env"},
		"amd64 without FMA": {[]string{"GOARCH=amd64", "GOAMD64=v1"}, "env GODEBUG=cpu.fma=off"},
		"amd64 v3":          {[]string{"GOARCH=amd64", "GOAMD64=v3"}, "env"},
		"arm64":             {[]string{"GOARCH=arm64"}, "qemu-aarch64"},
	} {
		t.Run(name, func(t *testing.T) {
			output := goCommand(t, c.environment, "test", "-count=1", "-v", "-run=^TestGolden$", "-exec="+c.runner, "../frozen/judge/v1", "../score/v2")
			if strings.Count(output, "--- PASS: TestGolden ") != 2 {
				t.Errorf("the test did not run:\n%s", output)
			}
		})
	}
}

// A golden run covers only the paths that it takes, and this covers the rest.
func TestScorerHasNoFusedOrLibraryArithmetic(t *testing.T) {
	forbidden := regexp.MustCompile(`(?m)^.*\t(FN?M(ADD|SUB)[DS]\t|CALL\tmath\.(?i:(arch)?(Exp|Log|Pow|Erf|Lgamma))).*$`)
	for _, name := range []string{"exact", "robust", "frozen/score/v1/blame", "frozen/score/v1", "score/v2/...", "evidence", "frozen/judge/v1", "judge/ruling", "judge/v2", "judge/v2/conviction"} {
		assembly := goCommand(t, []string{"GOARCH=arm64"}, "build", "-gcflags=-S", "../"+name)
		if !strings.Contains(assembly, "FMULD") {
			t.Errorf("no arithmetic found in the assembly of %s", name)
		}
		for _, line := range forbidden.FindAllString(assembly, -1) {
			t.Errorf("%s", line)
		}
	}
}
