package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Allowance bounds what a member is paid for upload that no download backs for an innocent reason.
type Allowance struct {
	// Percent is of the member's backed bytes.
	Percent int64 `json:"allowance_percent" help:"The most that the allowance pays, in percent of a member's backed upload."`
	Bytes   int64 `json:"allowance_bytes" help:"The most that it pays a member in any 30 days."`
}

// The largest allowance that an operator can set.
const (
	AllowancePercentMax = 100
	AllowanceBytesMax   = 1 << 50
)

// The default is chosen: it is what a cheat can gain from the allowance.
const defaultAllowancePercent, defaultAllowanceBytes = 10, 10 << 30

// Code implements codec.Value.
func (a *Allowance) Code(c *codec.Coder) {
	codec.Int(c, &a.Percent)
	codec.Int(c, &a.Bytes)
}

// EarnedBy returns Percent of some backed bytes, without overflow.
func (a Allowance) EarnedBy(backed int64) int64 {
	return backed/100*a.Percent + backed%100*a.Percent/100
}

// Allowance returns the default unless the operator has set another, which needs OperatorsTools.
func (p *Policy) Allowance() Allowance {
	return Allowance{defaultAllowancePercent + p.ExtraAllowance.Percent, defaultAllowanceBytes + p.ExtraAllowance.Bytes}
}

// ChangeAllowance sets the parts that are not nil.
func (p *Policy) ChangeAllowance(percent, bytes *int64) {
	if percent != nil {
		p.ExtraAllowance.Percent = *percent - defaultAllowancePercent
	}
	if bytes != nil {
		p.ExtraAllowance.Bytes = *bytes - defaultAllowanceBytes
	}
}
