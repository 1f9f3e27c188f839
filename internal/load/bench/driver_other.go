//go:build !linux

package bench

// Other systems route only 127.0.0.1 to themselves.
const wideLoopback = false

func newPlainDriver(pools []*pool) (driver, error) { return &dialDriver{pools: pools}, nil }
