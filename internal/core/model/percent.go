package model

// Percent is a multiplier, exact to a millionth, which the product of three whole percentages is.
//
// A whole percentage below 65,536 is that number, which is all that feature levels 1 and 2 have.
// The bits above hold the millionths that remain. So compare two only for equality, or by Millionths.
type Percent uint64

const (
	// Million is the Millionths of 100%.
	Million          = 1_000_000
	percentWholeBits = 16
	percentWholeMax  = 1<<percentWholeBits - 1
	// millionthsMax is three times 1000%.
	millionthsMax = 1000 * Million
)

// PercentOf returns the multiplier of so many millionths.
func PercentOf(millionths int64) Percent {
	whole := min(millionths/(Million/100), percentWholeMax)
	return Percent(whole | (millionths-whole*(Million/100))<<percentWholeBits)
}

// Whole returns p rounded down to a percentage that feature levels 1 and 2 have.
func (p Percent) Whole() Percent { return p & percentWholeMax }

// Millionths returns the multiplier times a million.
func (p Percent) Millionths() int64 {
	return min(int64(p.Whole())*(Million/100)+int64(p>>percentWholeBits), millionthsMax)
}

// Of returns that share of an amount, rounded down and stopping at 2^63-1.
func (p Percent) Of(amount int64) int64 { return Scale(amount, p.Millionths(), Million) }
