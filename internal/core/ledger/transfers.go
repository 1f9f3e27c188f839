package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Transfers are the feed's third stream: every rise of a member's totals, with its torrent.
// They are archived one block a command, and only under model.Policy.TransferFeed.

const (
	// TransfersKeptMs is how long transfers stay in the feed, give or take a day.
	TransfersKeptMs = 7 * model.DayMs

	transferBlockVersion = 1
)

// Amounts are the totals that a site keeps by member and torrent.
type Amounts struct {
	Claimed    int64 `json:"claimed" help:"Upload as announced."`
	Downloaded int64 `json:"downloaded" help:"Download as announced."`
	Charged    int64 `json:"charged" help:"Download with multipliers."`
	Credited   int64 `json:"credited" help:"Upload that was credited."`
	Awarded    int64 `json:"awarded" help:"The same with multipliers, and compensation."`
	SeededMs   int64 `json:"seeded_ms"`
}

// Code implements codec.Value.
func (a *Amounts) Code(c *codec.Coder) {
	codec.Int(c, &a.Claimed)
	codec.Int(c, &a.Downloaded)
	codec.Near(c, &a.Charged, a.Downloaded)
	codec.Int(c, &a.Credited)
	codec.Near(c, &a.Awarded, a.Credited)
	codec.Int(c, &a.SeededMs)
}

func (a *Account) amounts() Amounts {
	return Amounts{a.Claimed, a.Downloaded, a.Charged, a.Credited, a.Awarded, a.SeededMs}
}

// Transfer is one rise of a member's totals.
type Transfer struct {
	Member   model.MemberID `json:"member"`
	InfoHash model.InfoHash `json:"info_hash,omitzero" help:"Absent from a later release, pardon or forfeit of bytes whose torrent the ledger has not kept."`
	AtMs     int64          `json:"at"`
	Amounts
	JudgedHeld   int64   `json:"doubted" help:"The bytes that a verdict left held. It is negative where such bytes are released or forfeited."`
	Snatched     bool    `json:"snatched"`
	TokenSpent   bool    `json:"token_spent,omitempty" help:"Whether a finished download has ended a freeleech token. A second download under one peer id does that without a snatch."`
	MemberTotals Amounts `json:"member_totals" help:"The member's running totals with this transfer. They tell a consumer how much of it is new after a restore."`
	// WindowStartMs is that of the window whose verdict judged the bytes, from feature level 3.
	WindowStartMs int64 `json:"-"`
	// AnnouncedUnder is the site id of the usage that it reports, likewise.
	AnnouncedUnder uint64 `json:"-"`
}

// Code implements codec.Value, but for what codeLevel3 adds.
func (t *Transfer) Code(c *codec.Coder) {
	t.Member.Code(c)
	t.InfoHash.Code(c)
	codec.Int(c, &t.AtMs)
	t.Amounts.Code(c)
	codec.Int(c, &t.JudgedHeld)
	codec.Bool(c, &t.Snatched)
	t.MemberTotals.Code(c)
}

// codeLevel3 ends a message that holds transfers.
func codeLevel3(c *codec.Coder, transfers []Transfer) {
	if codec.Tail(c, slices.ContainsFunc(transfers, func(t Transfer) bool { return t.WindowStartMs != 0 || t.AnnouncedUnder != 0 || t.TokenSpent })) {
		var previous int64
		for i := range transfers {
			codec.Near(c, &transfers[i].WindowStartMs, previous)
			codec.Uint(c, &transfers[i].AnnouncedUnder)
			codec.Bool(c, &transfers[i].TokenSpent)
			previous = transfers[i].WindowStartMs
		}
	}
}

type transferBlock []Transfer

func (b *transferBlock) Code(c *codec.Coder) {
	codec.Version(c, "feed transfers", transferBlockVersion)
	codec.Slice(c, (*[]Transfer)(b))
	codeLevel3(c, *b)
}

func (s *Shard) noteTransfer(t *Transfer) {
	if s.policy().TransferFeed && (t.Amounts != Amounts{} || t.JudgedHeld != 0 || t.Snatched || t.TokenSpent) {
		s.transfers = append(s.transfers, *t)
	}
}

// noteUsage follows a usage, which has taken the account from the totals before.
func (s *Shard) noteUsage(atMs int64, before, after *Amounts, u *outbox.Usage) {
	if !s.policy().TransferFeed {
		return
	}
	s.noteTransfer(&Transfer{
		Member: u.Member, InfoHash: u.InfoHash, AnnouncedUnder: u.SiteID, AtMs: atMs,
		Snatched: u.Snatches > 0, TokenSpent: u.TokenSpent, MemberTotals: *after,
		Amounts: Amounts{
			Claimed: after.Claimed - before.Claimed, Downloaded: after.Downloaded - before.Downloaded,
			Charged: after.Charged - before.Charged, SeededMs: after.SeededMs - before.SeededMs,
		},
	})
	for n := int64(1); n < s.snatchesIn(u) && keepsPairs(s.policy()); n++ {
		s.noteTransfer(&Transfer{Member: u.Member, InfoHash: u.InfoHash, AnnouncedUnder: u.SiteID, AtMs: atMs, Snatched: true, MemberTotals: *after})
	}
}

// noteStep follows a step. later is priceStep's. Below level 3, what the verdict did not move names no torrent.
func (s *Shard) noteStep(account *Account, before *judge.Record, step *Step, later []Transfer) {
	priced := s.policy().Follows(model.TotalsByTorrent)
	if !s.policy().TransferFeed {
		if !priced {
			delete(s.holds, account.Member)
		}
		return
	}
	after, credit := account.amounts(), &step.Outcome.Credit
	verdict := Transfer{
		Member: account.Member, InfoHash: step.Finding.InfoHash, AtMs: step.AtMs, MemberTotals: after,
		Amounts:    Amounts{Credited: credit.Credited, Awarded: credit.Awarded},
		JudgedHeld: account.Judged - before.Judged - credit.Credited - credit.Forfeited,
	}
	verdict.MemberTotals.Credited, verdict.MemberTotals.Awarded = before.Credited+credit.Credited, before.Awarded+credit.Awarded
	if s.policy().Follows(model.ExactTransfers) {
		verdict.WindowStartMs = step.Finding.WindowStartMs
	}
	s.noteTransfer(&verdict)
	if s.policy().Follows(model.ExactTransfers) {
		totals := verdict.MemberTotals
		if !priced {
			later = s.laterTransfers(account, before, step)
		}
		for _, t := range later {
			totals.Credited, totals.Awarded = totals.Credited+t.Credited, totals.Awarded+t.Awarded
			t.Member, t.AtMs, t.MemberTotals = account.Member, step.AtMs, totals
			s.noteTransfer(&t)
		}
		return
	}
	s.noteTransfer(&Transfer{
		Member: account.Member, AtMs: step.AtMs, MemberTotals: after, JudgedHeld: account.JudgedHeld() - before.JudgedHeld() - verdict.JudgedHeld,
		Amounts: Amounts{Credited: after.Credited - verdict.MemberTotals.Credited, Awarded: after.Awarded - verdict.MemberTotals.Awarded},
	})
}

// publishTransfers ends every command.
func (s *Shard) publishTransfers(atMs int64) {
	if len(s.transfers) > 0 {
		position := s.nextBlock(&s.feed.transfers, atMs)
		s.put(fsm.Key(transfersPrefix, position), &s.transfers)
		if keepsPairs(s.policy()) {
			s.datePairs(atMs)
			s.writeRises(s.transfers, position)
		}
		s.transfers = s.transfers[:0]
	}
}

// transfersTrimmed returns the position up to which transfers are gone. They are trimmed with the events.
func (f *feedState) transfersTrimmed() uint64 {
	return f.trimmed + (EventsKeptMs-TransfersKeptMs)*positionsPerMs
}

// TransferCursor is a reader's position in one shard's transfers. Zero is the start.
type TransferCursor uint64

// Code implements codec.Value.
func (t *TransferCursor) Code(c *codec.Coder) { codec.Uint(c, t) }

// RewindForRestore is FeedCursor's.
func (t *TransferCursor) RewindForRestore(sharedUntilMs int64) {
	*t = TransferCursor(rewound(uint64(*t), sharedUntilMs))
}

// TransferPage is the transfers after a cursor.
type TransferPage struct {
	Transfers []Transfer
	Next      TransferCursor
	More, Gap bool
	// HasTotals says that ReadPairs includes these transfers. It holds for all of a page or for none.
	HasTotals bool
}

// Code implements codec.Value.
func (p *TransferPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Transfers)
	p.Next.Code(c)
	codec.Flags(c, &p.More, &p.Gap, &p.HasTotals)
	codeLevel3(c, p.Transfers)
}

// ReadTransfers returns the transfers after a cursor.
var ReadTransfers = fsm.Query(140, func(s *Shard, after *TransferCursor) (TransferPage, error) {
	head, from := s.feed.position, uint64(*after)
	page := TransferPage{Next: TransferCursor(head), Gap: s.hasGap(s.feed.transfers, from, s.feed.transfersTrimmed())}
	err := fsm.Scan(s.archive, fsm.Key(transfersPrefix, min(from, head)), fsm.Key(transfersPrefix, head), func(key []byte, block *transferBlock) bool {
		position := binary.BigEndian.Uint64(key[1:])
		hasTotals := position > s.pairs.since && keepsPairs(s.policy())
		if len(page.Transfers) > 0 && hasTotals != page.HasTotals {
			page.Next, page.More = TransferCursor(s.pairs.since), true
			return false
		}
		page.Transfers, page.HasTotals = append(page.Transfers, *block...), hasTotals
		if len(page.Transfers) >= PageRowsMax {
			page.Next, page.More = TransferCursor(position), true
		}
		return !page.More
	})
	return page, err
}).Since(model.Level2)
