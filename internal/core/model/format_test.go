package model

import (
	"math"
	"testing"
)

func TestFormatBytes(t *testing.T) {
	for n, want := range map[int64]string{0: "0 B", 999: "999 B", 1000: "1.0 kB", 999_960: "1.0 MB", 1_234_000_000: "1.2 GB", math.MaxInt64: "9.2 EB"} {
		if got := FormatBytes(n); got != want {
			t.Errorf("%v is %q, want %q", n, got, want)
		}
	}
}
