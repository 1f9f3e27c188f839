//go:build !linux

package node

import "context"

func keepHugePages(context.Context) {}
