// Package knob reads switches from a file while the process runs, so that variants can take turns on one cluster.
package knob

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var cur atomic.Pointer[map[string]int]

func init() {
	load()
	go func() {
		for {
			time.Sleep(300 * time.Millisecond)
			load()
		}
	}()
}
func load() {
	m := map[string]int{}
	b, _ := os.ReadFile(os.Getenv("LANTERNHOLD_SWITCHES"))
	for _, f := range strings.Fields(string(b)) {
		k, v, _ := strings.Cut(f, "=")
		m[k], _ = strconv.Atoi(v)
	}
	cur.Store(&m)
}
func Get(k string, d int) int {
	if v, ok := (*cur.Load())[k]; ok {
		return v
	}
	return d
}
