//go:build debian

package demo_test

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"github.com/lanternhold/lanternhold/internal/local/localtest"
)

// The demo takes minutes, so it runs with the slow tests. It needs no Debian package.
func TestDemoConvictsTheRingAndNobodyElse(t *testing.T) {
	command := exec.Command(localtest.Binary(t), "demo")
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	// Member 33 is the one of the ring that cannot be dialled.
	ringConvicted := regexp.MustCompile(`\| ring-everywhere +\| 6 +\| 5 +\| 1 +\| [\d.]+% +\| 0\.\d+% `) // and under 1% of its fake bytes are paid
	lastReferred := regexp.MustCompile(`(?m)^ *33 +ring-everywhere +(\S+) +(\S+) +(\S+) .* referred *$`).FindSubmatch(output)
	fakerUnpaid := regexp.MustCompile(`faker-choking-constant +0\.0 +[\d.]+ +0\.\d +[\d.]+ +0\.0 +suspect`)
	if err != nil || !ringConvicted.Match(output) || lastReferred == nil || !fakerUnpaid.Match(output) {
		t.Fatalf("error %v, output:\n%s", err, output)
	}
	const copyMB = 2.1
	var sent, claimed, credited float64
	if _, err := fmt.Sscan(string(bytes.Join(lastReferred[1:], []byte(" "))), &sent, &claimed, &credited); err != nil || credited-sent > max((claimed-sent)/20, copyMB) {
		t.Errorf("the referred member must get at most 5%% of its fake bytes, or one copy: %s", lastReferred[0])
	}
}
