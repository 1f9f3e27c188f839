package evidence

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Test names what a Sample was taken for.
type Test uint8

// The tests.
const (
	// TestBalance is adverse when nobody received most of the member's claim.
	TestBalance Test = iota
	// TestServing is adverse when the member claimed upload in a closed audit and
	// gave the witness nothing. TestCrowded is the same where others may have had its slots.
	TestServing
	TestCrowded
	// TestClosed is adverse when the claim in a closed audit exceeds the receipt.
	TestClosed
	// TestPossession is adverse when the member could not produce a piece that it said it had.
	TestPossession
)

// Sample is one observation that the judge may bet on. None depends on a prior.
type Sample struct {
	Test    Test
	Adverse bool
	Host    model.HostID // zero for TestBalance
	// Counterparty is a leecher that was there during an adverse TestBalance.
	Counterparty model.MemberID
	// Shown is set when a witness was sent to this member.
	Shown bool
	// Idle is set when the member claimed nothing during a closed audit.
	Idle bool
	// The rest is a closed audit's: its draws, as in Trial, and the claim beyond receipt.
	ShownPercent  uint8
	TakeLevel     uint8
	TakeLevels    uint8
	TakeStepBytes int64
	Excess        int64
}

// Code implements codec.Value.
func (s *Sample) Code(c *codec.Coder) {
	codec.Uint(c, &s.Test)
	codec.Flags(c, &s.Adverse, &s.Shown, &s.Idle)
	if s.Test == TestBalance {
		s.Counterparty.Code(c)
		return
	}
	codec.Uint(c, &s.Host)
	if s.Test == TestClosed {
		codec.Uint(c, &s.ShownPercent)
		codec.Uint(c, &s.TakeLevel)
		codec.Uint(c, &s.TakeLevels)
		codec.Int(c, &s.TakeStepBytes)
		codec.Int(c, &s.Excess)
	}
}
