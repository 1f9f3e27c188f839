// Package panics turns a panic into an error, so that a bug in one shard's work
// does not end the process that serves all the others.
package panics

import (
	"fmt"
	"runtime/debug"
)

// Error is a recovered panic.
type Error struct {
	Value any
	// Stack is that of the goroutine which first panicked.
	Stack string
}

func (e *Error) Error() string { return fmt.Sprintf("panic: %v", e.Value) }

// Catch runs work, and returns an *Error if it panics. A caller may panic with
// that, to pass it from one goroutine to another.
func Catch(work func()) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case *Error:
			err = value
		default:
			err = &Error{Value: value, Stack: string(debug.Stack())}
		}
	}()
	work()
	return nil
}
