//go:build !linux

package yield

// poll cannot wait in Go's network poller where there is no eventfd.
type poll struct{}

func (*poll) wait() bool { return false }
