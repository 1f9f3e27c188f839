//go:build !linux

package yield

// lowerPriority does nothing where a thread has no priority of its own.
func lowerPriority() {}
