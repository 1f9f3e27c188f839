package main

import (
	"math"
	"runtime"
	"strings"
)

// stateHeapBytes estimates the live heap of the state machines, which share this
// process with the simulation, from the runtime's samples of allocations.
func stateHeapBytes() (total float64) {
	runtime.GC()
	count, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, 2*count)
	count, _ = runtime.MemProfile(records, false)
	for _, record := range records[:count] {
		if bytes := float64(record.InUseBytes()); bytes > 0 && byTheCore(record.Stack()) {
			sampledShare := 1 - math.Exp(-bytes/float64(record.InUseObjects())/float64(runtime.MemProfileRate))
			total += bytes / sampledShare
		}
	}
	return total
}

// byTheCore reports whether the innermost of this project's functions on a stack is in internal/core.
func byTheCore(stack []uintptr) bool {
	for frames, more := runtime.CallersFrames(stack), true; more; {
		var frame runtime.Frame
		frame, more = frames.Next()
		if path, ours := strings.CutPrefix(frame.Function, "github.com/lanternhold/lanternhold/"); ours {
			return strings.HasPrefix(path, "internal/core/")
		}
	}
	return false
}
