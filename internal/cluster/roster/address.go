package roster

import (
	"net/netip"
	"strings"
	"unicode"
)

// IsHost reports whether text can be the name or IP address of one node.
func IsHost(text string) bool {
	_, notIP := netip.ParseAddr(text)
	return notIP == nil || text != "" && !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) || strings.ContainsRune(":/, ", r) })
}
