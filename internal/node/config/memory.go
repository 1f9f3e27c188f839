package config

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// MemoryBudget is a number of bytes, written as in "6GiB" or "1500MiB".
type MemoryBudget uint64

// These only catch a slip of the pen. Even an empty node needs more than the least.
const memoryBudgetMin, memoryBudgetMax = 16 << 20, 1 << 46

var errMemoryBudget = errors.New("must be a size such as '6GiB' or '1500MiB', from 16MiB to 65536GiB")

// MarshalText implements encoding.TextMarshaler.
func (b MemoryBudget) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%dMiB", b>>20), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *MemoryBudget) UnmarshalText(text []byte) error {
	for unit, bytes := range map[string]float64{"MiB": 1 << 20, "GiB": 1 << 30} {
		digits, hasUnit := strings.CutSuffix(string(text), unit)
		number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
		if inRange := number*bytes >= memoryBudgetMin && number*bytes <= memoryBudgetMax; hasUnit && err == nil && inRange {
			*b = MemoryBudget(number * bytes)
			return nil
		}
	}
	return errMemoryBudget
}
