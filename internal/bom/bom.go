// Package bom removes the byte order mark with which Windows tools begin UTF-8 text.
package bom

import "bytes"

// Trim returns text without a leading mark.
func Trim(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\xef\xbb\xbf")) }
