package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// The archive has a row for every uploader and downloader between whom free downloads have backed a claim.
// A command cannot read it, so the rows that a batch needs are read by a query and put into the log first.
// They wait in a cache, which is part of the state.
//
// Invariants: a row in the cache is current, and every row that has changed after
// the position evicted is in the cache. So a read as of that position or later is safe to load.

const (
	freeRowVersion = 1
	// freeCachedMs is how long a row stays in the cache: ample for a delivery to follow its rows.
	freeCachedMs = 60_000
)

// errRowsNotLoaded is no refusal, so the caller tries again.
var errRowsNotLoaded = errors.New("the free copies that this batch needs have not been loaded")

// freePair names an uploader, and a downloader whose free downloads have backed it.
type freePair struct{ uploader, downloader model.MemberID }

func (p *freePair) Code(c *codec.Coder) {
	p.uploader.Code(c)
	p.downloader.Code(c)
}

func (p freePair) compare(other freePair) int {
	return cmp.Or(cmp.Compare(p.uploader, other.uploader), cmp.Compare(p.downloader, other.downloader))
}

// key sorts a pair's newest row first.
func (p freePair) key(position uint64) []byte {
	return fsm.Key(freePrefix, uint64(p.uploader), uint64(p.downloader), ^position)
}

const freeKeyBytes = 1 + 3*8

// freeRow is how many copies a pair has used, in millionths, and the feed position at which it last changed.
type freeRow struct {
	copyPPM  int64
	position uint64
}

func (r *freeRow) Code(c *codec.Coder) {
	codec.Version(c, "free copies", freeRowVersion)
	codec.Int(c, &r.copyPPM)
	codec.Uint(c, &r.position)
}

// wasAssumed reports whether a read as of a position shows that a cached row was only taken to be at the cap.
func (r *freeRow) wasAssumed(read freeRow, position uint64) bool {
	return r.position <= position && read.position <= r.position && read.copyPPM <= r.copyPPM && read != *r
}

type cachedRow struct {
	freeRow
	usedAtMs int64
}

type freeTable struct {
	cache     map[freePair]cachedRow
	evicted   uint64
	sweptAtMs int64
	// pardoned is the position of each member's last pardon. Its rows up to there count as zero.
	pardoned map[model.MemberID]uint64
	rows     uint64 // how many were ever written
}

func (t *freeTable) code(c *codec.Coder, pause pause) {
	codec.MapFunc(c, &t.cache, freePair.compare, func(c *codec.Coder, p *freePair) { p.Code(c) }, func(c *codec.Coder, r *cachedRow) {
		pause.call()
		r.Code(c)
		codec.Int(c, &r.usedAtMs)
	})
	codec.Uint(c, &t.evicted)
	codec.Int(c, &t.sweptAtMs)
	codec.Map(c, &t.pardoned, codec.Uint[model.MemberID], codec.Uint[uint64])
	codec.Uint(c, &t.rows)
}

func (t *freeTable) empty() bool { return t.sweptAtMs == 0 && len(t.cache)+len(t.pardoned) == 0 }

func (t *freeTable) sweep(atMs int64) {
	if atMs-t.sweptAtMs < freeCachedMs/4 {
		return
	}
	t.sweptAtMs = atMs
	maps.DeleteFunc(t.cache, func(_ freePair, row cachedRow) bool {
		old := atMs-row.usedAtMs > freeCachedMs
		if old {
			t.evicted = max(t.evicted, row.position)
		}
		return old
	})
}

// touch keeps the cached rows of a finding from being swept as of an earlier time.
func (t *freeTable) touch(f *evidence.Finding, atMs int64) {
	for _, part := range f.Free {
		pair := freePair{f.Member, part.Member}
		t.cache[pair] = cachedRow{t.cache[pair].freeRow, atMs}
	}
}

func freePairsOf(findings []evidence.Finding) (pairs []freePair) {
	for i := range findings {
		for _, part := range findings[i].Free {
			pairs = append(pairs, freePair{findings[i].Member, part.Member})
		}
	}
	slices.SortFunc(pairs, freePair.compare)
	return slices.Compact(pairs)
}

// hasFreeRows reports whether all that a batch needs is in the cache.
func (s *Shard) hasFreeRows(batch *outbox.Batch) bool {
	return !s.policy().Follows(model.FreeCopiesByPair) || !slices.ContainsFunc(freePairsOf(batch.Findings), func(pair freePair) bool {
		_, cached := s.free.cache[pair]
		return !cached
	})
}

// takeFreeCopies comes before a step is judged.
func (s *Shard) takeFreeCopies(account *Account, step *Step) {
	switch {
	case !s.policy().Follows(model.FreeCopiesByPair):
	case step.Kind == StepFinding:
		step.UsedPPM = s.useFreeCopies(&account.Record, &step.Finding, step.AtMs)
	case step.Kind == StepPardon:
		s.pardonFreeCopies(account.Member, step.AtMs)
	}
}

// useFreeCopies adds a finding to its pairs, and returns what each had used before. It
// returns nothing if all stay within the cap, since the verdict then does not depend on them.
func (s *Shard) useFreeCopies(record *judge.Record, f *evidence.Finding, atMs int64) []int64 {
	var usedPPM []int64
	reached := false
	for i := range f.Free {
		pair := freePair{f.Member, f.Free[i].Member}
		row, copyPPM := s.free.cache[pair].freeRow, judge.CopyPPM(f, &f.Free[i])
		if row.position <= s.free.pardoned[f.Member] {
			row.copyPPM = 0
		}
		used := max(row.copyPPM, record.EarlierCopyPPM(pair.downloader))
		usedPPM, reached = append(usedPPM, used), reached || used+copyPPM > judge.FreeCopyPPMMax
		if after := min(used+copyPPM, judge.FreeCopyPPMMax); after > used {
			row = freeRow{after, s.feed.advance(atMs)}
			s.put(pair.key(row.position), &row)
			s.free.cache[pair] = cachedRow{row, atMs}
			s.free.rows++
		}
	}
	if !reached {
		return nil
	}
	return usedPPM
}

// pardonFreeCopies lets all of a member's downloaders start again.
func (s *Shard) pardonFreeCopies(member model.MemberID, atMs int64) {
	if s.free.pardoned == nil {
		s.free.pardoned = map[model.MemberID]uint64{}
	}
	s.free.pardoned[member] = s.feed.advance(atMs)
}

type freePairs = codec.List[freePair, *freePair]

// freeRows is some rows as of a feed position.
type freeRows struct {
	// kept is false below feature level 4.
	kept bool
	// unreadable says that the archive has a gap. The rows then hold the cap, which pays nothing unchecked.
	unreadable bool
	position   uint64
	pairs      freePairs
	rows       []freeRow
}

func (r *freeRows) Code(c *codec.Coder) {
	codec.Flags(c, &r.kept, &r.unreadable)
	codec.Uint(c, &r.position)
	r.pairs.Code(c)
	if codec.Slice(c, &r.rows); len(r.rows) != len(r.pairs) {
		c.Fail("%d rows for %d pairs", len(r.rows), len(r.pairs))
	}
}

// readFreeRows returns the rows of the first pairs, which must rise, and at least of one.
var readFreeRows = fsm.Query(128, func(s *Shard, pairs *freePairs) (freeRows, error) {
	read := freeRows{kept: s.policy().Follows(model.FreeCopiesByPair), position: s.feed.position}
	if len(*pairs) > RangesAtOnceMax || !rising(*pairs, freePair.compare) {
		return read, fsm.Refuse(fsm.Invalid, "a read is of at most %d pairs, in rising order", RangesAtOnceMax)
	}
	if !read.kept {
		return read, nil
	}
	rows := make([]freeRow, len(*pairs))
	done, err := s.scanFreeRows(*pairs, rows)
	if err != nil {
		read.unreadable, done, rows = true, len(rows), slices.Repeat([]freeRow{{judge.FreeCopyPPMMax, s.feed.position}}, len(rows))
	}
	read.pairs, read.rows = (*pairs)[:done], rows[:done]
	return read, nil
})

// scanFreeRows fills in the rows of the first pairs, and returns of how many.
func (s *Shard) scanFreeRows(pairs []freePair, rows []freeRow) (done int, _ error) {
	if s.free.rows == 0 {
		return len(pairs), nil
	}
	if keeper, inMemory := s.archive.(freeCopyKeeper); inMemory {
		return len(pairs), keeper.read(pairs, rows)
	}
	ranges := make([]keyRange, len(pairs))
	for i, pair := range pairs {
		ranges[i] = keyRange{pair.key(s.feed.position), pair.key(0)}
	}
	var damage error
	done, err := scanRanges(s.archive, ranges, func(i int, _, value []byte) bool {
		damage = cmp.Or(damage, codec.Decode(value, &rows[i]))
		return false
	})
	return done, cmp.Or(err, damage)
}

var loadFreeRows = fsm.Command(126, func(s *Shard, at fsm.Stamp, read *freeRows) (codec.Empty, error) {
	if read.position < s.free.evicted {
		return codec.Empty{}, errors.New("the free copies were read too long ago")
	}
	if s.free.cache == nil {
		s.free.cache = map[freePair]cachedRow{}
	}
	for i, pair := range read.pairs {
		row, cached := s.free.cache[pair]
		if !cached || s.policy().Follows(model.AssumedCopiesAreReadAgain) && row.wasAssumed(read.rows[i], read.position) {
			row.freeRow = freeRow{read.rows[i].copyPPM, min(read.rows[i].position, s.feed.position)} // a salvage leaves findings out
		}
		s.free.cache[pair] = cachedRow{row.freeRow, at.AtMs}
	}
	s.free.sweep(min(at.AtMs, s.inbox.earliest().atMs)) // waiting findings need their rows
	return codec.Empty{}, nil
}).Since(model.Level4)

// ErrFreeCopiesUnreadable ends a Prepare that could not read the archive.
var ErrFreeCopiesUnreadable = errors.New("the member shard's history has a gap")

// Prepare loads the rows that a member shard needs for a batch. If it cannot read them and
// assumeFull is set, it takes them to be at the cap.
func Prepare(caller fsm.Caller, shard fsm.Group, batch *outbox.Batch, assumeFull bool) error {
	var all freeRows
	for pairs := freePairsOf(batch.Findings); len(all.pairs) < len(pairs); {
		some := freePairs(pairs[len(all.pairs):min(len(pairs), len(all.pairs)+RangesAtOnceMax)])
		read, err := readFreeRows.Call(caller, shard, &some)
		switch {
		case err != nil || !read.kept:
			return err
		case read.unreadable && !assumeFull:
			return errors.Join(fsm.ErrUnavailable, ErrFreeCopiesUnreadable)
		case !all.kept:
			all.kept, all.position = true, read.position
		}
		all.pairs, all.rows = append(all.pairs, read.pairs...), append(all.rows, read.rows...)
	}
	if !all.kept {
		return nil
	}
	_, err := loadFreeRows.Call(caller, shard, &all)
	return err
}
