package outbox

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Batch is one numbered delivery from a torrent shard to a member shard. Its
// contents are sealed in the source's log before it first leaves, and the
// destination applies it only if Seq is one more than its cursor for Source.
//
// A finding never arrives before the usage that it judges.
type Batch struct {
	Source   fsm.Group
	Seq      uint64  // from 1, for each source and destination
	After    BatchID // which the destination must have first; see Split
	Usage    []Usage
	Findings []evidence.Finding
	Outages  []model.Period // sent to the first member shard only, for the change feed
	// Row, unless zero, is the shelved row whose findings the batch must be given before it is delivered.
	Row uint64
	// Encodings, if it has any capacity before the batch is decoded, gets each finding's. They point into the input,
	// and are what is encoded again. So whoever adds or removes a finding must empty them, and none may be changed.
	Encodings [][]byte
	// queued stands for Findings while the batch is in its Outbox, where it is only ever encoded.
	queued []queuedFinding
}

// Code implements codec.Value.
func (b *Batch) Code(c *codec.Coder) {
	const waitsFlag, rowFlag = 1 << 31, 1 << 30 // above every group
	source := b.Source
	if b.Row != 0 {
		source |= rowFlag
	}
	if b.After.Seq != 0 {
		source |= waitsFlag
	}
	if codec.Uint(c, &source); source&waitsFlag != 0 {
		b.After.Code(c)
	}
	if c.Decoding() {
		b.Source, b.Row = source&^(waitsFlag|rowFlag), 0
	}
	if source&rowFlag != 0 {
		codec.Uint(c, &b.Row)
	}
	codec.Uint(c, &b.Seq)
	codec.Refill(c, &b.Usage)
	switch {
	case c.Decoding() && cap(b.Encodings) > 0:
		n := codec.Len(c, 0)
		b.Findings, b.Encodings = slices.Grow(b.Findings[:0], n)[:n], b.Encodings[:0]
		for i := range b.Findings {
			b.Encodings = append(b.Encodings, b.Findings[i].Skim(c).Bytes)
		}
	case !c.Decoding() && len(b.Encodings) > 0:
		codec.SliceOf(c, &b.Encodings, func(c *codec.Coder, encoded *[]byte) { codec.Fixed(c, *encoded) })
	case c.Decoding() || len(b.queued) == 0:
		evidence.RefillFindings(c, &b.Findings)
	default:
		codec.SliceOf(c, &b.queued, func(c *codec.Coder, f *queuedFinding) { codec.Fixed(c, f.encoded) })
	}
	codec.Slice(c, &b.Outages)
}

func (b *Batch) items() int {
	return len(b.Usage) + len(b.Findings) + len(b.queued) + len(b.Outages) + int(min(b.Row, 1))
}

// Usage sums what one member did on one torrent under the same multipliers and site id.
type Usage struct {
	Member      model.MemberID
	InfoHash    model.InfoHash
	Uploaded    int64
	Downloaded  int64
	Snatches    int64
	SeededMs    int64
	UpPercent   model.Percent
	DownPercent model.Percent
	// SiteID is the one under which it was announced, if the torrent had one. Like TokenSpent, it exists from feature level 3.
	SiteID uint64
	// TokenSpent says that a download has ended a freeleech token.
	TokenSpent bool
	// Revision names the multiplier of a download that has a PricedAtMs.
	Revision model.PriceRevision
	// Recharged is download that was counted earlier as free, and is now charged at DownPercent. It exists from feature level 4.
	Recharged int64
	// PricedAtMs is the PriceDate of Downloaded, unless that was free. It exists from feature level 5.
	PricedAtMs int64
	// Endpoint, unless zero, is where the member's passkey was used. Such a Usage says nothing
	// else, but for Moved if it was used elsewhere just before. Feature level 1 has none.
	Moved    bool
	Endpoint Endpoint
}

// PriceDateStepMs is how finely a charge is dated. It is chosen, so that a client's quick announces still add up.
func PriceDateStepMs(policy *model.Policy) int64 { return min(policy.WindowMs, 60_000) }

// PriceDate returns the date of a charge that was priced at a time.
func PriceDate(atMs int64, policy *model.Policy) int64 { return atMs - atMs%PriceDateStepMs(policy) }

// Code implements codec.Value.
func (u *Usage) Code(c *codec.Coder) {
	// Zero is no member's id, so one zero before the member marks an endpoint, and two the fields of level 3.
	zeros := 0
	recharges, dated, revised := u.Recharged != 0, u.PricedAtMs != 0, u.Revision != 0
	if u.SiteID != 0 || u.TokenSpent || recharges || dated || revised {
		zeros = 2
	} else if u.Endpoint.Address != 0 {
		zeros = 1
	}
	switch u.codeMember(c, zeros) {
	case 1:
		u.Endpoint.Code(c)
		codec.Bool(c, &u.Moved)
		return
	case 2:
		codec.Uint(c, &u.SiteID)
		if codec.Flags(c, &u.TokenSpent, &recharges, &dated, &revised); recharges {
			codec.Int(c, &u.Recharged)
		}
		if dated {
			codec.Int(c, &u.PricedAtMs)
		}
		u.Revision.CodeIf(c, revised)
	}
	u.InfoHash.Code(c)
	codec.Int(c, &u.Uploaded)
	codec.Int(c, &u.Downloaded)
	codec.Int(c, &u.Snatches)
	codec.Int(c, &u.SeededMs)
	codec.Uint(c, &u.UpPercent)
	codec.Uint(c, &u.DownPercent)
}

// codeMember codes the member after up to two zeros, and returns how many there were.
func (u *Usage) codeMember(c *codec.Coder, zeros int) int {
	for coded := 0; ; coded++ {
		id := u.Member
		if coded < zeros {
			id = 0
		}
		if id.Code(c); id != 0 || coded == 2 {
			if c.Decoding() {
				u.Member = id
			}
			return coded
		}
	}
}
