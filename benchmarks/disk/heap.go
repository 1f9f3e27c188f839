package main

import (
	"math"
	"runtime"
	"strings"
)

// sampleEveryBytes makes the estimate good to about 1%. At the runtime's own
// rate, that of a small community is off by a tenth.
const sampleEveryBytes = 4 << 10

// stateHeap estimates the live heap of the state machines, which share this
// process with the simulation, from the runtime's samples of allocations.
func stateHeap() (bytes, objects float64) {
	runtime.GC()
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		if b, n := float64(record.InUseBytes()), float64(record.InUseObjects()); b > 0 && byAMachine(record.Stack()) {
			sampledShare := 1 - math.Exp(-b/n/float64(runtime.MemProfileRate))
			bytes, objects = bytes+b/sampledShare, objects+n/sampledShare
		}
	}
	return bytes, objects
}

// byAMachine reports whether a stack leads from a state machine's Apply to an
// allocation, through none of this project's code outside internal/core.
func byAMachine(stack []uintptr) bool {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		path, ours := strings.CutPrefix(frame.Function, "github.com/lanternhold/lanternhold/")
		if ours && !strings.HasPrefix(path, "internal/core/") {
			return false
		}
		if ours && strings.HasSuffix(path, ").Apply") {
			return true
		}
	}
	return false
}
