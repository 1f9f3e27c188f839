package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/storage"
)

// accounts is the table of members, in order of arrival. It holds each Account in its encoding,
// which takes a fraction of the struct's memory and makes a snapshot a copy.
type accounts struct {
	rows    []row
	encoded *arena.Arena
	byID    map[model.MemberID]uint32
	// changes orders the rows by their latest change, for the feed. An entry is
	// stale once its row has changed again, and stale ones are dropped in bulk.
	changes []rowChange
	// summaries holds those that listSummaries has made, until their accounts change. It is no part of a snapshot.
	summaries map[model.MemberID]Summary
	sums      runningSums
	// coder and decoded are here because they would escape from the stack to the heap.
	coder   codec.Coder
	decoded Account
	// fetched only keeps the compiler from dropping the reads of prefetch.
	fetched byte
}

// row holds what scans select by.
type row struct {
	member     model.MemberID
	changed    uint64 // the feed position of its latest change
	judgedHeld int64
	encoded    arena.Handle
	// recordEnd is where the record ends in the encoding, or zero if that is not known.
	recordEnd uint16
	standing  judge.Standing
	// noCircle is set if its circle is known not to be closed. It is no part of a snapshot.
	noCircle bool
	// awaitsUpload is its storage tally's, if recordEnd is known.
	awaitsUpload bool
}

type rowChange struct {
	position uint64
	row      uint32
}

func (t *accounts) Code(c *codec.Coder) {
	const rowsPerPiece = 64
	if !c.Decoding() {
		codec.Lazy(c, len(t.rows), rowsPerPiece, t.codeRow)
		return
	}
	*t = accounts{rows: make([]row, codec.Len(c, 0)), encoded: new(arena.Arena)}
	for i := 0; i < len(t.rows) && c.Err() == nil; i++ {
		t.codeRow(c, i)
	}
}

func (t *accounts) codeRow(c *codec.Coder, i int) {
	r := &t.rows[i]
	r.member.Code(c)
	codec.Uint(c, &r.changed)
	codec.Int(c, &r.judgedHeld)
	codec.Uint(c, &r.standing)
	encoded := t.encoded.Get(r.encoded)
	codec.Borrowed(c, &encoded)
	if c.Decoding() {
		t.encoded.Set(&r.encoded, encoded)
	}
}

// view returns the table as it is now, for encoding.
func (t *accounts) view() accounts {
	return accounts{rows: slices.Clone(t.rows), encoded: t.encoded.View()}
}

func (t *accounts) index() {
	t.byID = make(map[model.MemberID]uint32, len(t.rows))
	t.changes = make([]rowChange, len(t.rows))
	for i := range t.rows {
		t.byID[t.rows[i].member] = uint32(i)
		t.changes[i] = rowChange{t.rows[i].changed, uint32(i)}
	}
	slices.SortFunc(t.changes, func(a, b rowChange) int { return cmp.Compare(a.position, b.position) })
}

// find returns a member's row, or nil if nothing has happened yet. It lasts until the next put.
func (t *accounts) find(member model.MemberID) *row {
	if i, known := t.byID[member]; known {
		return &t.rows[i]
	}
	return nil
}

// prefetch comes before the i'th of n members is loaded. Each takes three dependent cache misses,
// so now and then it takes each of those steps for the next few members, whose misses then overlap.
func (t *accounts) prefetch(i, n int, member func(i int) model.MemberID) {
	const ahead, lineBytes = 32, 64
	if i%ahead != 0 {
		return
	}
	var rows [ahead]uint32
	var encoded [ahead][]byte
	n = min(ahead, n-i, len(t.rows))
	for j := range n {
		rows[j] = t.byID[member(i+j)]
	}
	for j := range n {
		encoded[j] = t.encoded.Get(t.rows[rows[j]].encoded)
	}
	for _, bytes := range encoded[:n] {
		for at := 0; at < len(bytes); at += lineBytes {
			t.fetched += bytes[at]
		}
	}
}

// get returns a member's account, which is empty if nothing has happened yet.
func (t *accounts) get(member model.MemberID) Account {
	t.load(member, &t.decoded)
	return t.decoded
}

// at returns a row's account.
func (t *accounts) at(r *row) Account {
	t.decoded.decode(&t.coder, t.encoded.Get(r.encoded))
	return t.decoded
}

// encodingAt returns what Account.Code makes of a row's account. It lasts until the next put.
func (t *accounts) encodingAt(r *row) []byte {
	t.totalsAt(r, &t.decoded, true)
	encoded := t.encoded.Get(r.encoded)
	return encoded[:len(encoded)-len(t.decoded.latest)]
}

// load is get without the copy. It reports whether the member has a row.
func (t *accounts) load(member model.MemberID, account *Account) bool {
	r := t.find(member)
	if r == nil {
		*account = Account{Member: member}
		return false
	}
	account.decode(&t.coder, t.encoded.Get(r.encoded))
	return true
}

func (a *Account) decode(c *codec.Coder, encoded []byte) {
	*c = codec.Decoder(encoded)
	a.Code(c)
	mustDecode(c, "an account")
	a.latest = c.Buffer()
}

// unread is the parts of an account's encoding that were not decoded. It is zero if all were.
type unread struct {
	// record is what follows the record's totals, and end all that follows the totals of usage.
	record, end []byte
}

// loadTotals is load for a usage, which changes only some totals, and the storage tally if it has seeding time.
// It may leave the rest of the record encoded, and all that follows those totals unless withStorage is set.
func (t *accounts) loadTotals(member model.MemberID, account *Account, withStorage bool) unread {
	if r := t.find(member); r != nil {
		return t.totalsAt(r, account, withStorage || r.awaitsUpload)
	}
	*account = Account{Member: member}
	return unread{}
}

func (t *accounts) totalsAt(r *row, account *Account, withStorage bool) (rest unread) {
	encoded, c := t.encoded.Get(r.encoded), &t.coder
	if r.recordEnd == 0 {
		account.decode(c, encoded)
		return unread{}
	}
	*c = codec.Decoder(encoded[:r.recordEnd])
	account.Member.Code(c)
	account.CodeHead(c)
	rest.record, *c = c.Buffer(), codec.Decoder(encoded[r.recordEnd:])
	if account.codeUsage(c); withStorage {
		account.codeAfterUsage(c)
		account.latest = c.Buffer()
	} else {
		rest.end, account.Storage = c.Buffer(), storage.Tally{}
	}
	mustDecode(c, "an account")
	return rest
}

// mustDecode is for rows. Only this package writes them, and snapshots are checksummed.
func mustDecode(c *codec.Coder, what string) {
	if c.Err() != nil {
		panic(fmt.Sprintf("ledger: %s is corrupt: %v", what, c.Err()))
	}
}

func (t *accounts) put(account *Account, encoded []byte, recordEnd int, position uint64) *row {
	i, known := t.byID[account.Member]
	if !known {
		i = uint32(len(t.rows))
		t.rows = append(t.rows, row{member: account.Member})
		t.byID[account.Member] = i
	}
	r := &t.rows[i]
	if r.standing != judge.Good {
		delete(t.summaries, r.member)
	}
	if int(i) < t.sums.rows {
		t.totalsAt(r, &t.decoded, false)
		t.sums.add(&t.decoded, -1)
		t.sums.add(account, 1)
	}
	r.changed, r.judgedHeld, r.standing, r.recordEnd = position, account.JudgedHeld(), account.Standing, uint16(recordEnd)
	r.awaitsUpload = account.Storage.AwaitsUpload()
	if int(r.recordEnd) != recordEnd {
		r.recordEnd = 0
	}
	t.encoded.Set(&r.encoded, encoded)
	if len(t.changes) > len(t.rows)+len(t.rows)/2 {
		t.changes = slices.DeleteFunc(t.changes, t.stale)
	}
	t.changes = append(t.changes, rowChange{position, i})
	return r
}

func (t *accounts) compact(archive fsm.Archive) {
	old := t.encoded
	t.encoded = new(arena.Arena)
	for i := range t.rows {
		fsm.Pause(archive)
		r := &t.rows[i]
		encoded := old.Get(r.encoded)
		r.encoded = 0
		t.encoded.Set(&r.encoded, encoded)
	}
}

func (t *accounts) stale(change rowChange) bool { return t.rows[change.row].changed != change.position }

// save stores an account and moves it to the end of the feed.
func (s *Shard) save(atMs int64, account *Account) {
	s.encodeRecord(&account.Record)
	s.saveEncoded(atMs, account)
}

// encodeRecord leaves a record's encoding in s.encodedRecord.
func (s *Shard) encodeRecord(record *judge.Record) {
	c := &s.accounts.coder
	*c = codec.Encoder(s.encodedRecord[:0])
	record.Code(c)
	s.encodedRecord = c.Buffer()
}

// saveTotals is save for an account from loadTotals.
func (s *Shard) saveTotals(atMs int64, account *Account, rest unread) {
	if rest.record == nil {
		s.save(atMs, account)
		return
	}
	c := &s.accounts.coder
	*c = codec.Encoder(s.encodedRecord[:0])
	account.CodeHead(c)
	s.encodedRecord = append(c.Buffer(), rest.record...)
	s.putRow(atMs, account, rest.end)
}

// saveEncoded is save for an account whose record is in s.encodedRecord.
func (s *Shard) saveEncoded(atMs int64, account *Account) {
	circle := account.Circle()
	s.putRow(atMs, account, nil).noCircle = !circle.Closed()
}

// putRow takes end as in unread.
func (s *Shard) putRow(atMs int64, account *Account, end []byte) *row {
	c := &s.accounts.coder
	*c = codec.Encoder(s.scratch[:0])
	account.Member.Code(c)
	codec.Fixed(c, s.encodedRecord)
	recordEnd := len(c.Buffer())
	if account.codeUsage(c); end == nil {
		account.codeAfterUsage(c)
		end = account.latest
	}
	s.scratch = append(c.Buffer(), end...)
	return s.accounts.put(account, s.scratch, recordEnd, s.feed.advance(atMs))
}
