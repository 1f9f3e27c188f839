//go:build debian

package demo_test

import (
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
	ringConvicted := regexp.MustCompile(`\| ring-everywhere +\| 6 +\| 5 `)
	lastReferred := regexp.MustCompile(`(?m)^ *33 +ring-everywhere .* referred *$`)
	fakerUnpaid := regexp.MustCompile(`faker-choking-constant +0\.0 +[\d.]+ +0\.\d +[\d.]+ +0\.0 +suspect`)
	if err != nil || !ringConvicted.Match(output) || !lastReferred.Match(output) || !fakerUnpaid.Match(output) {
		t.Errorf("error %v, output:\n%s", err, output)
	}
}
