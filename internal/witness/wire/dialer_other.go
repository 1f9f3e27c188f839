//go:build !linux

package wire

import "syscall"

func sharePorts(string, string, syscall.RawConn) error { return nil }
