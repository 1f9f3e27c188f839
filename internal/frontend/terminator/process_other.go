//go:build !linux

package terminator

import "os"

func ownBinary() string {
	path, _ := os.Executable() // starting it then fails
	return path
}

func followNode() {}
