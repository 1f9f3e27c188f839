package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// From feature level 5 every download that costs something is archived under its outbox.PriceDate,
// so that a repricing finds it however late either comes. A command writes one block for each such date.

// billBlockVersionWithRevisions marks a block in which some bill names one.
const billBlockVersion, billBlockVersionWithRevisions = 1, 2

// Bill is some download of one member, and what it was charged.
type Bill struct {
	Member model.MemberID
	Priced
	// Revision is coded after the list that holds the bill.
	Revision model.PriceRevision
	dateMs   int64
}

// Code implements codec.Value.
func (b *Bill) Code(c *codec.Coder) {
	b.Member.Code(c)
	b.InfoHash.Code(c)
	codec.Int(c, &b.Bytes)
	codec.Near(c, &b.Worth, b.Bytes)
}

type billBlock []Bill

func (b *billBlock) Code(c *codec.Coder) {
	version := uint8(billBlockVersion)
	if b.hasRevisions() {
		version = billBlockVersionWithRevisions
	}
	version = codec.VersionUpTo(c, "bills", version, billBlockVersionWithRevisions)
	if codec.Slice(c, (*[]Bill)(b)); version == billBlockVersionWithRevisions {
		b.codeRevisions(c)
	}
}

func (b billBlock) hasRevisions() bool {
	return slices.ContainsFunc(b, func(bill Bill) bool { return bill.Revision != 0 })
}

func (b billBlock) codeRevisions(c *codec.Coder) {
	for i := range b {
		b[i].Revision.Code(c)
	}
}

func (s *Shard) noteBill(atMs int64, u *outbox.Usage, charged int64) {
	if charged > 0 && s.policy().Follows(model.DatedBills) && atMs > s.billsAfterMs {
		priced := Priced{u.InfoHash, model.Add(u.Downloaded, u.Recharged), charged}
		s.repricings.noteArrival(u.Member, u.Revision, true)
		s.bills = append(s.bills, Bill{u.Member, priced, u.Revision, cmp.Or(u.PricedAtMs, outbox.PriceDate(atMs, s.policy()))})
	}
}

// archiveBills ends every command. One that has made a bill has changed an account, and so has a position of its own.
func (s *Shard) archiveBills() {
	slices.SortStableFunc(s.bills, func(a, b Bill) int { return cmp.Compare(a.dateMs, b.dateMs) })
	for first, i := 0, 0; i < len(s.bills); i++ {
		if dateMs := s.bills[i].dateMs; i+1 == len(s.bills) || s.bills[i+1].dateMs != dateMs {
			s.put(fsm.Key(billPrefix, uint64(dateMs), s.feed.position), new(s.bills[first:i+1]))
			first = i + 1
		}
	}
	s.bills = s.bills[:0]
}

func (s *Shard) keepBills(row fsm.Row, into fsm.Archive) error {
	var block billBlock
	err := codec.Decode(row.Value, &block)
	if block = slices.DeleteFunc(block, func(b Bill) bool { return !s.owns(b.Member) }); len(block) > 0 {
		into.Put(row.Key, codec.Encode(&block))
	}
	return err
}

// BillsRequest asks for the bills whose dates are in a period, both ends included.
type BillsRequest struct {
	Dates model.Period
	// after is the position of the last block that was read of the first date.
	after uint64
}

// Code implements codec.Value.
func (r *BillsRequest) Code(c *codec.Coder) {
	r.Dates.Code(c)
	codec.Uint(c, &r.after)
}

// BillPage has bills of the one date that begins Next's. The list ends with an empty page.
type BillPage struct {
	Bills []Bill
	Next  BillsRequest
	// AfterMs is when the shard switched to feature level 5, or zero. What it charged by then has no bill.
	AfterMs int64
}

// Code implements codec.Value.
func (p *BillPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Bills)
	p.Next.Code(c)
	codec.Int(c, &p.AfterMs)
	if codec.Tail(c, billBlock(p.Bills).hasRevisions()) {
		billBlock(p.Bills).codeRevisions(c)
	}
}

// ReadBills returns a page of them.
var ReadBills = fsm.Query(220, func(s *Shard, r *BillsRequest) (BillPage, error) {
	page := BillPage{Next: *r, AfterMs: s.billsAfterMs}
	after, through := fsm.Key(billPrefix, uint64(max(0, r.Dates.FromMs)), r.after), fsm.Key(billPrefix, uint64(max(0, r.Dates.ToMs)), math.MaxUint64)
	err := fsm.Scan(s.archive, after, through, func(key []byte, block *billBlock) bool {
		dateMs, position := int64(binary.BigEndian.Uint64(key[1:])), binary.BigEndian.Uint64(key[9:])
		if len(page.Bills) > 0 && dateMs != page.Next.Dates.FromMs {
			return false
		}
		if position <= s.feed.position {
			page.Bills, page.Next.Dates.FromMs, page.Next.after = append(page.Bills, *block...), dateMs, position
		}
		return len(page.Bills) < PageRowsMax
	})
	return page, err
}).Since(model.Level(model.DatedBills))
