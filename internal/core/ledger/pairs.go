package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A pair is a member and a torrent. Its totals are the sum of its transfers and of what was held when they began. They lie
// in the archive alone, since a large site has tens of millions of pairs.
//
// A command cannot read the archive, so it writes what a pair's totals rose by, under the feed
// position of its transfers. A read adds those rows up, newest first, until it meets a subtotal.
// A subtotal only saves time: it equals the rows up to its position, and those never change.

const (
	pairRowVersion = 1

	// subtotalAfterRows is about as many rows as can be added up in the time of a seek.
	subtotalAfterRows = 512
	// listedRowsMax ends a page of a member's pairs early.
	listedRowsMax = 20_000
)

// The last byte of a row's key. A subtotal sorts before the rise that it ends with.
const (
	subtotalRow byte = iota
	riseRow
)

// Pair names a member and a torrent.
type Pair struct {
	Member   model.MemberID
	InfoHash model.InfoHash
}

// Code implements codec.Value.
func (p *Pair) Code(c *codec.Coder) {
	p.Member.Code(c)
	p.InfoHash.Code(c)
}

// Compare orders pairs by member and then by torrent.
func (p Pair) Compare(other Pair) int {
	return cmp.Or(cmp.Compare(p.Member, other.Member), p.InfoHash.Compare(other.InfoHash))
}

func (p Pair) key(position uint64, kind byte) []byte {
	return append(fsm.AppendKey(append(fsm.Key(pairPrefix, uint64(p.Member)), p.InfoHash[:]...), ^position), kind)
}

const pairKeyBytes = 1 + 8 + len(model.InfoHash{}) + 8 + 1

// parsePairKey is the inverse of Pair.key, for a member that is known.
func parsePairKey(key []byte) (hash model.InfoHash, position uint64, kind byte) {
	rest, inverted := lastPart(key[:len(key)-1])
	return model.InfoHash(rest[len(rest)-len(hash):]), ^inverted, key[len(key)-1]
}

// PairTotals is what a member has done on one torrent.
type PairTotals struct {
	Amounts
	Snatches   int64 `json:"snatches"`
	JudgedHeld int64 `json:"doubted" help:"The bytes that verdicts have left held, which is the only total that can fall. Totals that began below feature level 5 leave out those from before since, and so can be negative."`
}

// Code implements codec.Value.
func (t *PairTotals) Code(c *codec.Coder) {
	codec.Version(c, "totals by torrent", pairRowVersion)
	t.Amounts.Code(c)
	codec.Int(c, &t.Snatches)
	codec.Int(c, &t.JudgedHeld)
}

// add cannot overflow, since a pair's totals are parts of its member's.
func (t *PairTotals) add(other PairTotals, sign int64) {
	t.Claimed += sign * other.Claimed
	t.Downloaded += sign * other.Downloaded
	t.Charged += sign * other.Charged
	t.Credited += sign * other.Credited
	t.Awarded += sign * other.Awarded
	t.SeededMs += sign * other.SeededMs
	t.Snatches += sign * other.Snatches
	t.JudgedHeld += sign * other.JudgedHeld
}

// Before returns the totals without their latest transfer.
func (t PairTotals) Before(latest *Transfer) PairTotals {
	t.add(latest.rise(), -1)
	return t
}

// Pair returns the transfer's member and torrent.
func (t *Transfer) Pair() Pair { return Pair{t.Member, t.InfoHash} }

func (t *Transfer) rise() PairTotals {
	rise := PairTotals{Amounts: t.Amounts, JudgedHeld: t.JudgedHeld}
	if t.Snatched {
		rise.Snatches = 1
	}
	return rise
}

// pairTable is all that memory holds of the pairs.
type pairTable struct {
	// The totals sum the transfers after this feed position, which the shard reached at sinceMs.
	since   uint64
	sinceMs int64
	rises   uint64 // how many such rows were ever written
	// undated is set from a restore that has begun the totals anew until their first rise, which then gives sinceMs.
	// It has a section of its own.
	undated bool
}

func (t *pairTable) Code(c *codec.Coder) {
	codec.Uint(c, &t.since)
	codec.Int(c, &t.sinceMs)
	codec.Uint(c, &t.rises)
}

func keepsPairs(policy *model.Policy) bool {
	return policy.TransferFeed && policy.Follows(model.TotalsByTorrent)
}

// notePairPolicy starts the totals anew if the next policy begins to keep them.
func (s *Shard) notePairPolicy(next *model.Policy, atMs int64) {
	if keepsPairs(next) && !keepsPairs(s.policy()) {
		s.pairs.since, s.pairs.sinceMs, s.pairs.undated = s.feed.position, atMs, false
		if next.Follows(model.OpeningDoubts) {
			s.openPairs(atMs)
		}
	}
}

// RecountPairs starts the totals anew if a restore has lost any of their rows. They would otherwise have fallen, and a reader
// that keeps the highest would pass over new bytes. It reads the archive, so it comes first in the restore's entry. No replica calls it.
func (s *Shard) RecountPairs(atMs int64) error {
	var found uint64
	err := s.archive.Scan([]byte{pairPrefix}, []byte{pairPrefix + 1}, func(key, _ []byte) bool {
		if isRiseKey(key) {
			found++
		}
		return true
	})
	if err != nil || found >= s.pairs.rises {
		return err
	}
	if s.pairs.rises = found; keepsPairs(s.policy()) {
		// Readers tell a new start by its lying after all that they have, which only the restored cluster's clock does.
		s.pairs.since, s.pairs.sinceMs, s.pairs.undated = s.feed.position, max(atMs, s.pairs.sinceMs+1), true
		s.openPairs(atMs)
	}
	return nil
}

func isRiseKey(key []byte) bool {
	return len(key) == pairKeyBytes && key[0] == pairPrefix && key[len(key)-1] == riseRow
}

// datePairs comes before a command's rises.
func (s *Shard) datePairs(atMs int64) {
	if s.pairs.undated {
		s.pairs.sinceMs, s.pairs.undated = max(s.pairs.sinceMs, atMs), false
	}
}

// openPairs gives each pair the bytes that are held already, since later transfers take those away. It publishes no transfer.
func (s *Shard) openPairs(atMs int64) {
	var opening []Transfer
	for i := range s.accounts.rows {
		account := s.accounts.at(&s.accounts.rows[i])
		unnamed := account.JudgedHeld()
		for _, h := range s.holds[account.Member].held {
			if unnamed -= h.bytes; h.bytes > 0 {
				opening = append(opening, Transfer{Member: account.Member, InfoHash: h.hash, JudgedHeld: h.bytes})
			}
		}
		if unnamed > 0 {
			opening = append(opening, Transfer{Member: account.Member, JudgedHeld: unnamed})
		}
	}
	if len(opening) > 0 {
		s.writeRises(opening, s.feed.advance(atMs))
	}
}

// writeRises adds a command's transfers to their pairs. It reorders them.
func (s *Shard) writeRises(transfers []Transfer, position uint64) {
	slices.SortFunc(transfers, func(a, b Transfer) int { return a.Pair().Compare(b.Pair()) })
	var rise PairTotals
	for i := range transfers {
		pair := transfers[i].Pair()
		rise.add(transfers[i].rise(), 1)
		if i+1 < len(transfers) && transfers[i+1].Pair() == pair {
			continue
		}
		s.put(pair.key(position, riseRow), &rise)
		s.pairs.rises++
		rise = PairTotals{}
	}
}

// PairSum is a pair's totals.
type PairSum struct {
	Pair
	Totals PairTotals
	// Long says that so many rows were added up that a subtotal is worth writing.
	Long bool
}

// Code implements codec.Value.
func (p *PairSum) Code(c *codec.Coder) {
	p.Pair.Code(c)
	p.Totals.Code(c)
	codec.Bool(c, &p.Long)
}

// PairSums is the totals of some pairs as of a feed position.
type PairSums struct {
	SinceMs int64
	Through TransferCursor
	Sums    []PairSum
}

// Code implements codec.Value.
func (p *PairSums) Code(c *codec.Coder) {
	codec.Int(c, &p.SinceMs)
	p.Through.Code(c)
	codec.Slice(c, &p.Sums)
}

// PairsRequest asks for the totals of up to RangesAtOnceMax pairs in rising order, with the transfers up to a cursor.
type PairsRequest struct {
	Through TransferCursor
	Pairs   []Pair
}

// Code implements codec.Value.
func (r *PairsRequest) Code(c *codec.Coder) {
	r.Through.Code(c)
	codec.Slice(c, &r.Pairs)
}

// ReadPairs returns the totals of the first pairs of the request, and at least of one.
var ReadPairs = fsm.Query(125, func(s *Shard, r *PairsRequest) (PairSums, error) {
	read := PairSums{SinceMs: s.pairs.sinceMs, Through: min(r.Through, TransferCursor(s.feed.position))}
	if len(r.Pairs) > RangesAtOnceMax || !rising(r.Pairs, Pair.Compare) {
		return read, fsm.Refuse(fsm.Invalid, "a read is of at most %d pairs, in rising order", RangesAtOnceMax)
	}
	if uint64(r.Through) <= s.pairs.since {
		return read, fmt.Errorf("the totals by torrent have begun anew since position %d", r.Through)
	}
	ranges, sums, rows := make([]keyRange, len(r.Pairs)), make([]PairSum, len(r.Pairs)), make([]int, len(r.Pairs))
	for i, pair := range r.Pairs {
		ranges[i], sums[i].Pair = keyRange{pair.key(uint64(read.Through), subtotalRow), pair.key(s.pairs.since, subtotalRow)}, pair
	}
	var damage error
	done, err := scanRanges(s.archive, ranges, func(i int, key, value []byte) bool {
		var row PairTotals
		damage = cmp.Or(damage, codec.Decode(value, &row))
		sums[i].Totals.add(row, 1)
		rows[i]++
		sums[i].Long = rows[i] > subtotalAfterRows
		return key[len(key)-1] == riseRow
	})
	read.Sums = sums[:done]
	return read, cmp.Or(err, damage)
}).Since(model.Level4)

// WriteSubtotals stores totals that a read has returned, so that later reads stop there.
var WriteSubtotals = fsm.Command(125, func(s *Shard, _ fsm.Stamp, r *PairSums) (codec.Empty, error) {
	through := uint64(r.Through)
	if r.SinceMs != s.pairs.sinceMs || through <= s.pairs.since || through > s.feed.position {
		return codec.Empty{}, nil
	}
	for i := range r.Sums {
		s.put(r.Sums[i].key(through, subtotalRow), &r.Sums[i].Totals)
	}
	return codec.Empty{}, nil
}).Since(model.Level4)

// ListPairs pages through a member's torrents after the given one. The list ends with an empty page.
var ListPairs = fsm.Query(126, func(s *Shard, after *Pair) (PairSums, error) {
	page := PairSums{SinceMs: s.pairs.sinceMs, Through: TransferCursor(s.feed.position)}
	if !keepsPairs(s.policy()) {
		return page, fsm.Refuse(fsm.Conflict, "totals by torrent are kept only while the setting transfer_feed is on")
	}
	l := pairLister{Shard: s, member: after.Member, from: fsm.KeyAfter(after.key(0, riseRow))}
	for seeks := 0; l.from != nil && (seeks < seeksMax || len(l.sums) == 0); seeks++ {
		if err := l.scan(); err != nil {
			return page, err
		}
	}
	page.Sums = l.sums
	return page, nil
}).Since(model.Level4)

// pairLister adds up one member's rows, pair after pair.
type pairLister struct {
	*Shard
	member model.MemberID
	from   []byte // where the next scan starts, or nil at the page's end
	sums   []PairSum
	// rows counts all that were visited, and pairRows those of the last sum.
	rows, pairRows int
}

// scan reads on until a subtotal, which lets it skip the rest of that pair.
func (l *pairLister) scan() error {
	var damage error
	from, last := l.from, Pair{l.member, model.InfoHash(bytes.Repeat([]byte{math.MaxUint8}, len(model.InfoHash{})))}
	l.from = nil
	err := l.archive.Scan(from, fsm.KeyAfter(last.key(0, riseRow)), func(key, value []byte) bool {
		hash, position, kind := parsePairKey(key)
		if position > l.feed.position || position <= l.pairs.since {
			return true
		}
		if n := len(l.sums); n == 0 || l.sums[n-1].InfoHash != hash {
			if n == PageRowsMax || l.rows >= listedRowsMax {
				return false
			}
			l.sums, l.pairRows = append(l.sums, PairSum{Pair: Pair{l.member, hash}}), 0
		}
		var row PairTotals
		sum := &l.sums[len(l.sums)-1]
		damage = codec.Decode(value, &row)
		sum.Totals.add(row, 1)
		l.rows, l.pairRows = l.rows+1, l.pairRows+1
		sum.Long = l.pairRows > subtotalAfterRows
		if kind == subtotalRow {
			l.from = fsm.KeyAfter(sum.key(0, riseRow))
		}
		return damage == nil && kind == riseRow
	})
	return cmp.Or(err, damage)
}
