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
)

// accounts is the table of members, in order of arrival. It holds each Account in its encoding,
// which takes a fraction of the struct's memory and makes a snapshot a copy.
type accounts struct {
	rows    []row
	encoded *arena.Arena
	tabs    tabs
	byID    memberIndex
	// changes orders the rows by their latest change, for the feed. An entry is
	// stale once its row has changed again, and stale ones are dropped in bulk.
	changes []rowChange
	// summaries holds those that listSummaries has made, until their accounts change. It is no part of a snapshot.
	summaries map[model.MemberID]Summary
	sums      runningSums
	// coder and decoded are here because they would escape from the stack to the heap.
	coder   codec.Coder
	decoded Account
	lists   codec.Pool
	// record and scratch are what recordWith and encode write in.
	record, scratch []byte
	// fetched only keeps the compiler from dropping the reads of prefetch.go.
	fetched uint64
}

// row holds what scans select by.
type row struct {
	member     model.MemberID
	changed    uint64 // the feed position of its latest change
	judgedHeld int64
	encoded    arena.Handle
	// tab is the number of its tab, or zero. behind is set while that has more than the encoding.
	tab    uint32
	behind bool
	// recordEnd is where the record ends in the encoding, or zero if that is not known.
	recordEnd uint16
	standing  judge.Standing
	// noCircle is set if its circle is known not to be closed. It is no part of a snapshot.
	noCircle bool
	// explainsNoUpload is set if its storage tally is known to await none.
	explainsNoUpload bool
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
	encoded := t.current(r)
	codec.Borrowed(c, &encoded)
	if c.Decoding() {
		t.encoded.Set(&r.encoded, encoded)
	}
}

// view returns the table as it is now, for encoding.
func (t *accounts) view(pause pause) accounts {
	return accounts{rows: cloneRows(t.rows, pause), tabs: t.tabs.clone(pause), encoded: t.encoded.View()}
}

// cloneRows is slices.Clone for a table of megabytes.
func cloneRows[T any](rows []T, pause pause) []T {
	const rowsPerPause = 1024
	clone := make([]T, 0, len(rows))
	for part := range slices.Chunk(rows, rowsPerPause) {
		pause.call()
		clone = append(clone, part...)
	}
	return clone
}

func (t *accounts) memberAt(i int) model.MemberID { return t.rows[i].member }

func (t *accounts) index() {
	t.byID.rebuild(len(t.rows), t.memberAt)
	t.changes = make([]rowChange, len(t.rows))
	for i := range t.rows {
		t.changes[i] = rowChange{t.rows[i].changed, uint32(i)}
	}
	slices.SortFunc(t.changes, func(a, b rowChange) int { return cmp.Compare(a.position, b.position) })
}

// find returns a member's row, or nil if nothing has happened yet. It lasts until a row is added.
func (t *accounts) find(member model.MemberID) *row {
	if i, known := t.byID.find(member, t.memberAt); known {
		return &t.rows[i]
	}
	return nil
}

// get returns a member's account, which is empty if nothing has happened yet.
func (t *accounts) get(member model.MemberID) Account {
	t.load(member, &t.decoded)
	return t.decoded
}

// at returns a row's account.
func (t *accounts) at(r *row) Account {
	t.decode(r, &t.decoded)
	return t.decoded
}

// current returns a row's encoding, with its tab. It lasts until the table is next used.
func (t *accounts) current(r *row) []byte {
	if !r.behind {
		return t.encoded.Get(r.encoded)
	}
	return t.encodeAnew(r)
}

func (t *accounts) encodeAnew(r *row) []byte {
	encoded, _ := t.encode(&t.decoded, t.recordWith(&t.decoded, t.totalsAt(r, &t.decoded)))
	return encoded
}

// encodingAt returns what Account.Code makes of a row's account. It lasts until the table is next used.
func (t *accounts) encodingAt(r *row) []byte {
	encoded := t.encodeAnew(r)
	return encoded[:len(encoded)-len(t.decoded.latest)]
}

// load is get without the copy.
func (t *accounts) load(member model.MemberID, account *Account) {
	if r := t.find(member); r != nil {
		t.decode(r, account)
	} else {
		*account = Account{Member: member}
	}
}

func (t *accounts) decode(r *row, account *Account) {
	t.decodeInto(nil, r, account)
}

// glance is load for an account that is only read, and whose lists last until the next glance.
// It reports whether the member has a row, and otherwise leaves the account alone.
func (t *accounts) glance(member model.MemberID, account *Account) bool {
	r := t.find(member)
	if r != nil {
		t.lists.Reset()
		t.decodeInto(&t.lists, r, account)
	}
	return r != nil
}

func (t *accounts) decodeInto(lists *codec.Pool, r *row, account *Account) {
	if account.decode(&t.coder, lists, t.encoded.Get(r.encoded)); r.behind {
		t.tabs.at(r.tab).addTo(account)
	}
}

// decode takes its lists from a pool, which may be nil.
func (a *Account) decode(c *codec.Coder, lists *codec.Pool, encoded []byte) {
	*c = codec.Decoder(encoded)
	c.UsePool(lists)
	a.Code(c)
	mustDecode(c, "an account")
	a.latest = c.Buffer()
}

// totalsAt decodes a row's account, but may leave out what follows its record's totals. It then returns that part, encoded.
func (t *accounts) totalsAt(r *row, account *Account) (rest []byte) {
	if r.recordEnd == 0 {
		t.decode(r, account)
		return nil
	}
	encoded, c := t.encoded.Get(r.encoded), &t.coder
	*c = codec.Decoder(encoded[:r.recordEnd])
	account.Member.Code(c)
	account.CodeHead(c)
	rest, *c = c.Buffer(), codec.Decoder(encoded[r.recordEnd:])
	account.codeTail(c)
	mustDecode(c, "an account")
	if account.latest = c.Buffer(); r.behind {
		t.tabs.at(r.tab).addTo(account)
	}
	return rest
}

// recordWith encodes the record of an account from totalsAt.
func (t *accounts) recordWith(account *Account, rest []byte) []byte {
	c := &t.coder
	if *c = codec.Encoder(t.record[:0]); rest == nil {
		account.Record.Code(c)
	} else {
		account.CodeHead(c)
	}
	t.record = append(c.Buffer(), rest...)
	return t.record
}

// encode returns what a row holds of an account whose record is encoded already.
func (t *accounts) encode(account *Account, record []byte) (encoded []byte, recordEnd int) {
	c := &t.coder
	*c = codec.Encoder(t.scratch[:0])
	account.Member.Code(c)
	codec.Fixed(c, record)
	recordEnd = len(c.Buffer())
	account.codeTail(c)
	t.scratch = append(c.Buffer(), account.latest...)
	return t.scratch, recordEnd
}

// mustDecode is for rows. Only this package writes them, and snapshots are checksummed.
func mustDecode(c *codec.Coder, what string) {
	if c.Err() != nil {
		panic(fmt.Sprintf("ledger: %s is corrupt: %v", what, c.Err()))
	}
}

// put stores an account whose record is encoded already. The caller must then call changed.
func (t *accounts) put(account *Account, record []byte) *row {
	encoded, recordEnd := t.encode(account, record)
	i, known := t.byID.find(account.Member, t.memberAt)
	if !known {
		i, t.rows = len(t.rows), append(t.rows, row{member: account.Member})
		t.byID.addLast(len(t.rows), t.memberAt)
	}
	r := &t.rows[i]
	if r.standing != judge.Good {
		delete(t.summaries, r.member)
	}
	if i < t.sums.rows {
		t.totalsAt(r, &t.decoded)
		t.sums.add(&t.decoded, -1)
		t.sums.add(account, 1)
	}
	r.judgedHeld, r.standing, r.recordEnd = account.JudgedHeld(), account.Standing, uint16(recordEnd)
	r.explainsNoUpload = !account.Storage.AwaitsUpload()
	if int(r.recordEnd) != recordEnd {
		r.recordEnd = 0
	}
	if r.behind = false; r.tab != 0 {
		*t.tabs.at(r.tab) = account.tab()
	}
	t.encoded.Set(&r.encoded, encoded)
	return r
}

// noteUsage follows a change of a row's tab, which had these amounts before.
func (t *accounts) noteUsage(r *row, before *Amounts) {
	if r.behind = true; r.standing != judge.Good {
		delete(t.summaries, r.member)
	}
	if t.sums.rows == 0 {
		return
	}
	if i, _ := t.byID.find(r.member, t.memberAt); i < t.sums.rows {
		t.sums.addUsage(before, &t.tabs.at(r.tab).Amounts)
	}
}

// changed moves a row to the end of the feed.
func (t *accounts) changed(r *row, position uint64) {
	if len(t.changes) > len(t.rows)+len(t.rows)/2 {
		t.dropStale()
	}
	i, _ := t.byID.find(r.member, t.memberAt)
	r.changed, t.changes = position, append(t.changes, rowChange{position, uint32(i)})
}

// dropStale keeps each row's last change. It reads no row, which would be a cache miss each.
func (t *accounts) dropStale() {
	seen, first := make([]uint64, len(t.rows)/64+1), len(t.changes)
	for _, change := range slices.Backward(t.changes) {
		if word, bit := &seen[change.row/64], uint64(1)<<(change.row%64); *word&bit == 0 {
			first--
			*word, t.changes[first] = *word|bit, change
		}
	}
	t.changes = slices.Delete(t.changes, 0, first)
}

func (t *accounts) compact(archive fsm.Archive) {
	old := t.encoded
	t.encoded = new(arena.Arena)
	for i := range t.rows {
		if i%usagesAhead == 0 {
			fsm.Pause(archive)
		}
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

// saveEncoded is save for an account whose record is in s.encodedRecord.
func (s *Shard) saveEncoded(atMs int64, account *Account) {
	circle, r := account.Circle(), s.accounts.put(account, s.encodedRecord)
	r.noCircle = !circle.Closed()
	s.accounts.changed(r, s.feed.advance(atMs))
}
