package bridge

import (
	"database/sql"
	"encoding/binary"
	"errors"
	"math"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 4 a transfer has the ledger's totals for its member and torrent. The bridge keeps
// the highest that it has given the site, and writes only the excess. So a restored cluster may send
// transfers again, or count bytes again, from a backup of any age.

// rise is what a transfer adds to the site's tables, in the order of riseColumns. The first totalsCount are Amounts.
type rise [7]int64

const (
	totalsCount                        = 4
	awarded, doubted, snatches, seeded = 2, 4, 5, 6

	// missedSnatchesMax bounds the snatches that one transfer brings from a gap in the feed.
	missedSnatchesMax = 100
)

func (t Totals) rise() rise {
	return rise{t.Claimed, t.Downloaded, t.Awarded, t.Charged, 0, 0, t.SeededMs}
}

func (t *PairTotals) rise() rise {
	r := t.Totals.rise()
	r[doubted], r[snatches] = t.JudgedHeld, t.Snatches
	return r
}

func (t *Transfer) rise() rise {
	r := Totals{t.Amounts, t.SeededMs}.rise()
	if r[doubted] = t.JudgedHeld; t.Snatched {
		r[snatches] = 1 + t.MissedSnatches
	}
	return r
}

func (t *Transfer) setRise(r rise) {
	t.Amounts, t.JudgedHeld, t.SeededMs = Amounts{r[0], r[1], r[2], r[3]}, r[doubted], r[seeded]
	t.Snatched, t.MissedSnatches = r[snatches] > 0, min(max(0, r[snatches]-1), missedSnatchesMax)
}

// plus saturates.
func (r rise) plus(more rise) rise {
	for i := range r {
		if more[i] > 0 {
			r[i] = min(r[i], math.MaxInt64-more[i])
		}
		r[i] += more[i]
	}
	return r
}

func (r rise) minus(less rise) rise {
	for i := range r {
		r[i] -= less[i]
	}
	return r
}

// pair is a member and a torrent. The ledger knows a torrent by its info hash, which can outlast several ids of the site.
type pair struct {
	member uint64
	hash   model.InfoHash
}

// given is what the site has of one pair. The zero value is a pair that has had no transfer with totals.
//
// The site has the ledger's totals up to through. Of those, it got the part up to from in the time
// of the log (repeats_level3.go), and the log or its advances still account for that part.
type given struct {
	known bool
	// sinceMs is when the ledger's totals were zero. Restoring a backup from before then moves it,
	// and so does turning the feed of transfers off and on.
	sinceMs int64
	// lastMs is the time of the latest transfer, and earlierMs that of the latest one before the feed was last turned on, if any.
	lastMs, earlierMs int64
	from, through     rise
	// credited is the highest that the ledger has had since sinceMs. The log has no such figure.
	credited int64
}

// errZeroMoved says that the site has bytes of which it cannot be told whether they lie before or after the new zero.
var errZeroMoved = errors.New("its totals by torrent do not begin where the site's figures can be matched with them")

// take cuts from a transfer what the site has already. advance is what the log says that the site has beyond the restored backup,
// and loggedSnatches is how many it has since the totals began, if that is needed. With an error the transfer is still cut, as well as can be.
func (g *given) take(t *Transfer, advance rise, loggedSnatches int64) (err error) {
	totals := t.PairTotals.rise()
	before := totals.minus(t.rise())
	if !g.known && t.afterGap {
		before = rise{}
	} else if !g.known || g.sinceMs != t.PairTotals.SinceMs {
		g.credited = t.PairTotals.Credited - t.Credited
	}
	t.Credited = max(0, t.PairTotals.Credited-g.credited)
	g.credited += t.Credited
	switch sinceMs := t.PairTotals.SinceMs; {
	case g.known && sinceMs == g.sinceMs:
		g.from = g.from.minus(advance) // through has it
	case g.known && sinceMs >= g.lastMs: // all that the site has lies before the new zero
		g.sinceMs, g.earlierMs, g.from, g.through = sinceMs, g.lastMs, before, before.plus(advance)
	default: // all that the site has must lie after it
		if g.known && (sinceMs > g.sinceMs || g.earlierMs != 0) {
			err = errZeroMoved
		}
		g.known, g.sinceMs, g.from, g.through = true, sinceMs, before, before.plus(advance).plus(g.through.minus(g.from))
	}
	g.lastMs = max(g.lastMs, t.AtMs)
	unplaced := rise{snatches: max(0, loggedSnatches-g.through[snatches])}
	g.from, g.through = g.from.plus(unplaced), g.through.plus(unplaced)
	excess := totals.minus(g.through)
	for i := range excess {
		if i != doubted { // which alone can fall
			excess[i] = max(0, excess[i])
		}
	}
	g.through = g.through.plus(excess)
	t.setRise(excess)
	return err
}

func (g *given) numbers() []*int64 {
	numbers := []*int64{&g.lastMs, &g.earlierMs}
	for i := range g.from {
		numbers = append(numbers, &g.from[i], &g.through[i])
	}
	return numbers
}

// pack makes a short column of numbers, since a large site has tens of millions of pairs.
func pack(numbers []*int64) (packed []byte) {
	for _, number := range numbers {
		packed = binary.AppendVarint(packed, *number)
	}
	return packed
}

func unpack(packed []byte, numbers []*int64) (rest []byte, _ error) {
	for _, number := range numbers {
		value, size := binary.Varint(packed)
		if size <= 0 {
			return nil, errors.New("a row of lanternhold_given or lanternhold_awards is damaged")
		}
		*number, packed = value, packed[size:]
	}
	return packed, nil
}

func (g *given) encode() []byte { return pack(append(g.numbers(), &g.credited)) }

func (g *given) decode(packed []byte) error {
	packed, err := unpack(packed, g.numbers())
	if err != nil {
		return err
	}
	g.credited, _ = binary.Varint(packed) // a row of an earlier release ends before it
	g.known = true
	return nil
}

// givenRows holds the pairs of one page.
type givenRows struct {
	pairs []pair
	of    map[pair]*given
}

func readGiven(tx *Tx, transfers []Transfer) givenRows {
	all := givenRows{of: map[pair]*given{}}
	for i := range transfers {
		if p := (pair{transfers[i].Member, transfers[i].InfoHash}); transfers[i].PairTotals != nil && all.of[p] == nil {
			all.pairs, all.of[p] = append(all.pairs, p), new(given)
		}
	}
	Stage(tx, "lanternhold_pairs", "member_id BIGINT UNSIGNED, info_hash BINARY(20)", all.pairs, func(p *pair) []any { return []any{p.member, p.hash[:]} })
	tx.each("SELECT n, since, totals FROM lanternhold_pairs STRAIGHT_JOIN lanternhold_given FORCE INDEX (PRIMARY) USING (member_id, info_hash)", func(rows *sql.Rows) error {
		var n int
		var g given
		var packed []byte
		if err := rows.Scan(&n, &g.sinceMs, &packed); err != nil {
			return err
		}
		err := g.decode(packed)
		*all.of[all.pairs[n]] = g
		return err
	})
	return all
}

func (all givenRows) write(tx *Tx) {
	insert(tx, "REPLACE INTO lanternhold_given", len(all.pairs), func(i int) []any {
		p := all.pairs[i]
		return []any{p.member, p.hash[:], all.of[p].sinceMs, all.of[p].encode()}
	})
}
