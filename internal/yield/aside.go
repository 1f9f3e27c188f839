package yield

import "github.com/lanternhold/lanternhold/internal/panics"

// Aside runs a computation that takes a large part of a second and has no place to
// call Pause. It gets a processor and a thread of its own, so that it is the kernel
// which takes its core away, and at once. The thread has a low priority, but still
// gets a quarter of a busy core. A panic passes on to the caller.
//
// Adding the processor stops the world briefly, and first waits for a collection
// that is under way. So this is not for frequent use.
func Aside(work func()) {
	processors.borrow()
	defer processors.giveBack()
	panics.Together([]func(){func() {
		lowerPriority()
		work()
	}})
}
