// Package knob holds the switches of an experiment, read from the file that KNOBS names.
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var current atomic.Pointer[map[string]int]

func read() {
	text, _ := os.ReadFile(os.Getenv("KNOBS"))
	m := map[string]int{}
	for _, word := range strings.Fields(string(text)) {
		name, value, _ := strings.Cut(word, "=")
		m[name], _ = strconv.Atoi(value)
	}
	current.Store(&m)
}

func init() {
	read()
	go func() {
		for range time.Tick(300 * time.Millisecond) {
			read()
		}
	}()
}

// Get returns a switch's value.
func Get(name string, otherwise int) int {
	if v, set := (*current.Load())[name]; set {
		return v
	}
	return otherwise
}
