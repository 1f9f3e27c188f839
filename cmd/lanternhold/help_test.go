package main

import (
	"strings"
	"testing"
)

func TestHelpAndVersionAreTakenAsCommands(t *testing.T) {
	for line, want := range map[string]string{
		"l help": "l --help", "l help member set": "l member set --help", "l version": "l --version", "l member show help": "l member show help", "l": "l",
	} {
		if got := strings.Join(asFlags(strings.Fields(line)), " "); got != want {
			t.Errorf("%q is read as %q", line, got)
		}
	}
}
