package model

import "fmt"

// FormatBytes writes an amount for people, in decimal units. Verdicts' reasons
// use it, and those never change, so neither may its output.
func FormatBytes[N int64 | float64](bytes N) string {
	value := float64(bytes)
	if value < 999.5 {
		return fmt.Sprintf("%.0f B", value)
	}
	unit := 0
	for value /= 1000; value >= 999.95 && unit < len(bytePrefixes)-1; unit++ {
		value /= 1000
	}
	return fmt.Sprintf("%.1f %cB", value, bytePrefixes[unit])
}

const bytePrefixes = "kMGTPE"
