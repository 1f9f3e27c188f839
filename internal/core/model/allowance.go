package model

import "github.com/lanternhold/lanternhold/internal/core/codec"

// Allowance bounds what a member is paid for upload that no download backs for an innocent reason.
type Allowance struct {
	// Percent is of the member's backed bytes.
	Percent int64 `json:"allowance_percent" help:"The most that the allowance pays, in percent of a member's backed upload."`
	Bytes   int64 `json:"allowance_bytes" help:"The most that it pays a member in any 30 days."`
	// FloorBytes is earned once for life, under AllowanceFloor.
	FloorBytes int64 `json:"allowance_floor_bytes" help:"What a member's first good piece adds to that percentage, unless it is 0. It applies from feature level 6."`
}

// The largest allowance that an operator can set.
const (
	AllowancePercentMax = 100
	AllowanceBytesMax   = 1 << 50
)

// The default is chosen: it is what a cheat can gain from the allowance.
const defaultAllowancePercent, defaultAllowanceBytes, defaultFloorBytes = 10, 10 << 30, 2 << 30

// codeLimits codes all but the floor.
func (a *Allowance) codeLimits(c *codec.Coder) {
	codec.Int(c, &a.Percent)
	codec.Int(c, &a.Bytes)
}

// EarnedBy returns Percent of some backed bytes, without overflow.
func (a Allowance) EarnedBy(backed int64) int64 {
	return backed/100*a.Percent + backed%100*a.Percent/100
}

// Allowance returns the default unless the operator has set another, which needs OperatorsTools.
func (p *Policy) Allowance() Allowance {
	extra := &p.ExtraAllowance
	return Allowance{defaultAllowancePercent + extra.Percent, defaultAllowanceBytes + extra.Bytes, defaultFloorBytes + extra.FloorBytes}
}

// ChangeAllowance sets the parts that are not nil.
func (p *Policy) ChangeAllowance(percent, bytes, floorBytes *int64) {
	if percent != nil {
		p.ExtraAllowance.Percent = *percent - defaultAllowancePercent
	}
	if bytes != nil {
		p.ExtraAllowance.Bytes = *bytes - defaultAllowanceBytes
	}
	if floorBytes != nil {
		p.ExtraAllowance.FloorBytes = *floorBytes - defaultFloorBytes
	}
}
