package internal_test

import (
	"os/exec"
	"regexp"
	"slices"
	"testing"
)

// runQueue runs the steps that a script adds, and returns the lines that begin with "== ", and whether the report passed.
func runQueue(t *testing.T, steps string) (lines []string, passed bool) {
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("the script needs Linux's taskset")
	}
	queue := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", "source .ci/queue.sh\n"+steps+`
		run_queue "$0"
		report "$0"`, t.TempDir())
	queue.Dir = ".."
	output, err := queue.Output()
	lines = regexp.MustCompile(`(?m)^== .*$`).FindAllString(string(output), -1)
	slices.Sort(lines)
	return lines, err == nil
}

func TestCIReportsEveryStepThatDidNotSucceed(t *testing.T) {
	got, passed := runQueue(t, `
		signal() { kill "-$1" "$BASHPID"; }
		quietly() { trap - EXIT; false; }
		midway() { false; true; }
		step 1 terminated signal TERM
		step 1 killed signal KILL
		step 1 silent quietly
		step 1 midway midway
		step 1 good true`)
	if want := []string{"== FAILED: killed", "== FAILED: midway", "== FAILED: silent", "== FAILED: terminated", "== good"}; passed || !slices.Equal(got, want) {
		t.Errorf("the steps are reported as %q, and the run passed: %t", got, passed)
	}
}

func TestCIGivesNoCoreToTwoStepsAndKeepsTheirOrder(t *testing.T) {
	got, passed := runQueue(t, `
		hold() {
			mapfile -t cores < <(own_cores)
			mkdir "${cores[@]/#/$0/core}"
			sleep 0.1
			rmdir "${cores[@]/#/$0/core}"
			touch "$0/$1"
		}
		after=last step 1 follower test -e "$0/last"
		step 1 first hold first
		step 1 second hold second
		step 9999 last hold last`)
	if want := []string{"== first", "== follower", "== last", "== second"}; !passed || !slices.Equal(got, want) {
		t.Errorf("the steps are reported as %q, and the run passed: %t", got, passed)
	}
}
