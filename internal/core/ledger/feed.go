package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The feed has two streams. Accounts are sent as running totals in order of their
// latest change, so that stream takes no disk, never expires, and is harmless to
// read twice. Events, which concern one torrent or one outage, are in the archive.

const (
	// EventsKeptMs is how long events stay in the feed, give or take a day.
	EventsKeptMs = 30 * model.DayMs

	positionsPerMs    = 1000
	positionsPerDay   = model.DayMs * positionsPerMs
	eventBlockVersion = 1
)

type feedState struct {
	// position numbers the latest change. It never falls behind logged time, so
	// the changes of a restored cluster come after every cursor that the lost
	// cluster handed out.
	position uint64
	trimmed  uint64 // the events up to here are gone
	// From feature level 3, events and transfers say where their blocks were. Any position up to unmarked may have had one.
	events, transfers dayEnds
	unmarked          uint64
}

// dayEnds has the position of each day's last block in one stream. Whole days are trimmed, so
// it tells what a reader has missed. A cursor's age does not, since it stands still while the shard is quiet.
type dayEnds []uint64

func (d *dayEnds) Code(c *codec.Coder) { codec.SliceOf(c, (*[]uint64)(d), codec.Uint[uint64]) }

// mark notes a block, and forgets all but the latest of the days that are trimmed.
func (d *dayEnds) mark(position, trimmed uint64) {
	ends := *d
	if n := len(ends); n > 0 && ends[n-1]/positionsPerDay == position/positionsPerDay {
		ends = ends[:n-1]
	}
	for len(ends) > 1 && ends[1] <= trimmed {
		ends = ends[1:]
	}
	ends = append(ends, position)
	*d = ends
}

func (f *feedState) Code(c *codec.Coder) {
	codec.Uint(c, &f.position)
	codec.Uint(c, &f.trimmed)
}

func (f *feedState) advance(atMs int64) uint64 {
	f.position = max(f.position+1, uint64(max(atMs, 0))*positionsPerMs)
	return f.position
}

// nextBlock returns the position for a new block of a stream.
func (s *Shard) nextBlock(stream *dayEnds, atMs int64) uint64 {
	position := s.feed.advance(atMs)
	if s.policy().Follows(model.ExactTransfers) {
		stream.mark(position, s.feed.trimmed)
	}
	return position
}

// hasGap reports whether a reader may have missed a block that was trimmed.
func (s *Shard) hasGap(stream dayEnds, cursor, trimmed uint64) bool {
	if cursor == 0 || cursor >= trimmed {
		return false
	}
	return !s.policy().Follows(model.ExactTransfers) || cursor < s.feed.unmarked ||
		slices.ContainsFunc(stream, func(end uint64) bool { return cursor < end && end <= trimmed })
}

func (f *feedState) needsTrim() bool {
	return f.position > f.trimmed+(EventsKeptMs+model.DayMs)*positionsPerMs
}

func (s *Shard) trimFeed() {
	if s.feed.needsTrim() {
		through := s.feed.position - EventsKeptMs*positionsPerMs
		if s.policy().Follows(model.ExactTransfers) {
			through -= (through + 1) % positionsPerDay
		}
		s.archive.DeleteRange(fsm.Key(eventsPrefix, s.feed.trimmed), fsm.Key(eventsPrefix, through+1))
		s.feed.trimmed = through
		if s.policy().Follows(model.KeptActs) {
			s.archive.DeleteRange(fsm.Key(actPrefix, 0), fsm.Key(actPrefix, through/positionsPerMs))
		}
		if s.policy().Follows(model.PeerActivity) {
			s.archive.DeleteRange(fsm.Key(transfersPrefix, 0), fsm.Key(transfersPrefix, s.feed.transfersTrimmed()+1))
		}
	}
}

// Activity is a snatch or a stretch of seeding on one torrent.
type Activity struct {
	Member   model.MemberID `json:"member"`
	InfoHash model.InfoHash `json:"info_hash"`
	AtMs     int64          `json:"at"`
	Snatched bool           `json:"snatched"`
	SeededMs int64          `json:"seeded_ms"`
	// MemberSeededMs is the member's total with this stretch. It tells a consumer
	// how much of the stretch is new.
	MemberSeededMs int64 `json:"member_seeded_ms"`
	// AnnouncedUnder is the site id of its usage, from feature level 3.
	AnnouncedUnder uint64 `json:"-"`
}

// Code implements codec.Value, but for what codeSiteIDs adds.
func (a *Activity) Code(c *codec.Coder) {
	a.Member.Code(c)
	a.InfoHash.Code(c)
	codec.Int(c, &a.AtMs)
	codec.Bool(c, &a.Snatched)
	codec.Int(c, &a.SeededMs)
	codec.Int(c, &a.MemberSeededMs)
}

// codeSiteIDs ends a message that holds activity.
func codeSiteIDs(c *codec.Coder, activity []Activity) {
	if codec.Tail(c, slices.ContainsFunc(activity, func(a Activity) bool { return a.AnnouncedUnder != 0 })) {
		for i := range activity {
			codec.Uint(c, &activity[i].AnnouncedUnder)
		}
	}
}

// eventBlock is the events of one delivery. Its activities leave AtMs to the block.
type eventBlock struct {
	atMs     int64
	activity []Activity
	outages  []model.Period
}

func (b *eventBlock) Code(c *codec.Coder) {
	codec.Version(c, "feed events", eventBlockVersion)
	codec.Int(c, &b.atMs)
	codec.Slice(c, &b.activity)
	codec.Slice(c, &b.outages)
	codeSiteIDs(c, b.activity)
}

func (s *Shard) publish(block *eventBlock) {
	if len(block.activity)+len(block.outages) > 0 {
		s.put(fsm.Key(eventsPrefix, s.nextBlock(&s.feed.events, block.atMs)), block)
	}
}

// FeedCursor is a reader's position in one shard's two streams. Zero is the start.
type FeedCursor struct {
	Accounts, Events uint64
}

// Code implements codec.Value.
func (f *FeedCursor) Code(c *codec.Coder) {
	codec.Uint(c, &f.Accounts)
	codec.Uint(c, &f.Events)
}

// AtMs returns the time of the last change of an account that the reader has seen.
func (f *FeedCursor) AtMs() int64 { return int64(f.Accounts / positionsPerMs) }

// RewindForRestore adapts a cursor from a cluster before a restore. Every account is sent again, since any may have
// gone back. sharedUntilMs is the time up to which both clusters have the same events, or zero.
func (f *FeedCursor) RewindForRestore(sharedUntilMs int64) {
	f.Accounts, f.Events = 0, rewound(f.Events, sharedUntilMs)
}

// rewound goes back by up to a day, in case the new machines' clocks are behind the old ones', or the reader has followed another restore.
func rewound(position uint64, sharedUntilMs int64) uint64 {
	return min(position, max(position-min(position, positionsPerDay), uint64(sharedUntilMs)*positionsPerMs))
}

// ResumeFeed is for a restore. It puts all later changes after the backup's moment, whatever the new machines' clocks say.
func (s *Shard) ResumeFeed(momentMs int64) { s.feed.advance(momentMs) }

// FeedPage is what has changed since a cursor.
type FeedPage struct {
	Accounts []Account
	Activity []Activity
	Outages  []model.Period
	Next     FeedCursor
	More     bool
	// Gap is set when events after the cursor may have been trimmed.
	Gap bool
}

// Code implements codec.Value.
func (p *FeedPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Accounts)
	p.codeEvents(c)
}

// encodedFeed encodes like a FeedPage, from the accounts' own bytes.
type encodedFeed struct {
	FeedPage
	accounts encodedList
}

func (p *encodedFeed) Code(c *codec.Coder) {
	p.accounts.Code(c)
	p.codeEvents(c)
}

// codeEvents codes all that follows the accounts.
func (p *FeedPage) codeEvents(c *codec.Coder) {
	codec.Slice(c, &p.Activity)
	codec.Slice(c, &p.Outages)
	p.Next.Code(c)
	codec.Bool(c, &p.More)
	codec.Bool(c, &p.Gap)
	codeSiteIDs(c, p.Activity)
}

const feedCode = 8

// ReadFeed returns the changes after a cursor.
var ReadFeed = fsm.Query[*Shard, FeedCursor, FeedPage](feedCode, nil)

var readFeed = fsm.Query(feedCode, func(s *Shard, after *FeedCursor) (encodedFeed, error) {
	head := s.feed.position
	page := encodedFeed{FeedPage: FeedPage{Next: FeedCursor{head, head}, Gap: s.hasGap(s.feed.events, after.Events, s.feed.trimmed)}}
	changes := s.accounts.changes
	first, _ := slices.BinarySearchFunc(changes, min(after.Accounts, head)+1, func(c rowChange, position uint64) int {
		return cmp.Compare(c.position, position)
	})
	for _, change := range changes[first:] {
		if s.accounts.stale(change) {
			continue
		}
		fsm.Pause(s.archive)
		codec.Fixed(&page.accounts.items, s.accounts.encodingAt(&s.accounts.rows[change.row]))
		if page.accounts.count++; page.accounts.count == PageRowsMax {
			page.Next.Accounts, page.More = change.position, true
			break
		}
	}
	from := fsm.Key(eventsPrefix, min(max(after.Events, s.feed.trimmed), head))
	err := fsm.Scan(s.archive, from, fsm.Key(eventsPrefix, head), func(key []byte, block *eventBlock) bool {
		for _, activity := range block.activity {
			activity.AtMs = block.atMs
			page.Activity = append(page.Activity, activity)
		}
		page.Outages = append(page.Outages, block.outages...)
		full := len(page.Activity)+len(page.Outages) >= PageRowsMax
		if full {
			page.Next.Events, page.More = binary.BigEndian.Uint64(key[1:]), true
		}
		return !full
	})
	return page, err
})
