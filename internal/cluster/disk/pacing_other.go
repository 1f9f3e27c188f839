//go:build !linux

package disk

import (
	"errors"
	"os"
)

// isLastHolder cannot tell here, so files are freed at once.
func isLastHolder(*os.File) (bool, error) { return false, errors.ErrUnsupported }

// writeBack leaves it all to the last sync.
func writeBack(*os.File) error { return nil }
