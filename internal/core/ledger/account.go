package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Account is all that the ledger holds on one member, apart from history.
type Account struct {
	Member model.MemberID
	judge.Record
	Downloaded int64
	// Charged is Downloaded with its multipliers, and chargedHundredths what
	// rounding left over, so that batching cannot change the sum.
	Charged           int64
	chargedHundredths int64
	Snatches          int64
	SeededMs          int64
	// OpeningUploaded and OpeningDownloaded came from the previous tracker. They
	// are part of no other total.
	OpeningUploaded   int64
	OpeningDownloaded int64
	Banned            bool
	// Last is the place of the latest step of history, convicting that of the
	// latest conviction, and pinned that of the latest guilty verdict.
	Last       Place
	convicting Place
	pinned     Place
	// latest is the pack of the steps that the archive does not have yet. It follows
	// the account's encoding in its row, and does not leave the shard.
	latest []byte
}

// Code implements codec.Value.
func (a *Account) Code(c *codec.Coder) {
	a.Member.Code(c)
	a.Record.Code(c)
	codec.Int(c, &a.Downloaded)
	codec.Int(c, &a.Charged)
	codec.Int(c, &a.chargedHundredths)
	codec.Int(c, &a.Snatches)
	codec.Int(c, &a.SeededMs)
	codec.Int(c, &a.OpeningUploaded)
	codec.Int(c, &a.OpeningDownloaded)
	codec.Bool(c, &a.Banned)
	a.Last.Code(c)
	a.convicting.Code(c)
	a.pinned.Code(c)
}

// Decisive returns the place up to which the evidence for the member's standing lies.
func (a *Account) Decisive() Place {
	if a.Standing == judge.Convicted || a.Referral() == ruling.ReferralEarlierConviction {
		return a.convicting
	}
	return a.Last
}

func (a *Account) download(amount int64, percent uint16) {
	a.Downloaded = model.Add(a.Downloaded, amount)
	hundredths := a.chargedHundredths + amount%100*int64(percent)
	a.Charged = model.Add(model.Add(a.Charged, model.Scale(amount/100, int64(percent), 1)), hundredths/100)
	a.chargedHundredths = hundredths % 100
}

// row holds an Account in its encoding, which takes a fraction of the struct's
// memory and makes a snapshot a copy. Beside it is what scans select by.
type row struct {
	member   model.MemberID
	changed  uint64 // the feed position of its latest change
	doubted  int64
	standing judge.Standing
	encoded  []byte // never changed
}

func (r *row) Code(c *codec.Coder) {
	r.member.Code(c)
	codec.Uint(c, &r.changed)
	codec.Int(c, &r.doubted)
	codec.Uint(c, &r.standing)
	codec.Bytes(c, &r.encoded)
}

func (r *row) account() Account {
	var account Account
	c := codec.Decoder(r.encoded)
	account.Code(&c)
	mustDecode(&c, "an account")
	account.latest = c.Buffer()
	return account
}

// mustDecode is for rows. Only this package writes them, and snapshots are checksummed.
func mustDecode(c *codec.Coder, what string) {
	if c.Err() != nil {
		panic(fmt.Sprintf("ledger: %s is corrupt: %v", what, c.Err()))
	}
}

// accounts is the table of members, in order of arrival.
type accounts struct {
	rows []row
	byID map[model.MemberID]uint32
	// changes orders the rows by their latest change, for the feed. An entry is
	// stale once its row has changed again, and stale ones are dropped in bulk.
	changes []rowChange
}

type rowChange struct {
	position uint64
	row      uint32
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

// get returns a member's account, which is empty if nothing has happened yet.
func (t *accounts) get(member model.MemberID) Account {
	if i, known := t.byID[member]; known {
		return t.rows[i].account()
	}
	return Account{Member: member}
}

func (t *accounts) put(account *Account, encoded []byte, position uint64) {
	i, known := t.byID[account.Member]
	if !known {
		i = uint32(len(t.rows))
		t.rows = append(t.rows, row{})
		t.byID[account.Member] = i
	}
	t.rows[i] = row{
		member: account.Member, changed: position, doubted: account.Doubted(), standing: account.Standing, encoded: bytes.Clone(encoded),
	}
	if len(t.changes) > len(t.rows)+len(t.rows)/2 {
		t.changes = slices.DeleteFunc(t.changes, t.stale)
	}
	t.changes = append(t.changes, rowChange{position, i})
}

func (t *accounts) stale(change rowChange) bool { return t.rows[change.row].changed != change.position }

// save stores an account and moves it to the end of the feed.
func (s *Shard) save(atMs int64, account *Account) {
	c := codec.Encoder(s.scratch[:0])
	account.Code(&c)
	s.scratch = append(c.Buffer(), account.latest...)
	s.accounts.put(account, s.scratch, s.feed.advance(atMs))
}
