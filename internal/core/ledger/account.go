package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// Account is all that the ledger holds on one member, apart from history.
type Account struct {
	Member model.MemberID
	judge.Record
	Downloaded int64
	// Charged is Downloaded with its multipliers, and chargedMillionths what
	// rounding left over, so that batching cannot change the sum.
	Charged           int64
	chargedMillionths int64
	Snatches          int64
	SeededMs          int64
	// OpeningUploaded and OpeningDownloaded came from the previous tracker. They
	// are part of no other total.
	OpeningUploaded   int64
	OpeningDownloaded int64
	Corrected         Corrected
	Banned            bool
	// Last is the place of the latest step of history, convicting that of the
	// latest conviction, and pinned that of the latest guilty verdict.
	Last       Position
	convicting Position
	pinned     Position
	// Storage is empty below feature level 4.
	Storage storage.Tally
	// latest is the pack of the steps that the archive does not have yet. It follows
	// the account's encoding in its row, does not leave the shard, and lasts until the next save.
	latest []byte
}

// Code implements codec.Value.
func (a *Account) Code(c *codec.Coder) {
	a.Member.Code(c)
	a.Record.Code(c)
	a.codeTail(c)
}

// codeTail codes what follows the record.
func (a *Account) codeTail(c *codec.Coder) {
	codec.Int(c, &a.Downloaded)
	codec.Int(c, &a.Charged)
	// Whole hundredths, which are all that feature level 2 has, are coded as their number.
	const hundredth = model.Million / 100
	rest := a.chargedMillionths/hundredth + a.chargedMillionths%hundredth*100
	if codec.Int(c, &rest); c.Decoding() {
		a.chargedMillionths = rest%100*hundredth + rest/100
	}
	codec.Int(c, &a.Snatches)
	codec.Int(c, &a.SeededMs)
	codec.Int(c, &a.OpeningUploaded)
	codec.Int(c, &a.OpeningDownloaded)
	corrected, audited := a.Corrected != Corrected{}, !a.Storage.Empty()
	codec.Flags(c, &a.Banned, &corrected, &audited)
	if audited {
		a.Storage.Code(c)
	} else if !a.Storage.Empty() {
		a.Storage = storage.Tally{}
	}
	if corrected {
		a.Corrected.Code(c)
	} else if c.Decoding() {
		a.Corrected = Corrected{}
	}
	a.Last.Code(c)
	a.convicting.Code(c)
	a.pinned.Code(c)
}

// Decisive returns the place up to which the evidence for the member's standing lies.
func (a *Account) Decisive() Position {
	if a.Standing == judge.Convicted || a.Referral() == ruling.ReferralEarlierConviction {
		return a.convicting
	}
	return a.Last
}
