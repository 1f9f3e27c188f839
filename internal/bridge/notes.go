package bridge

import (
	"bytes"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A site calls before or after it commits, so a row that the reconciler has read may be older
// than a call. Each call therefore leaves a note of the fields that it sets, and the reconciler
// lays those over the row. It reads the notes and sends its rows in one turn, during which no
// note is written. So a call either is in what it sends, or is made after that.
// Only the holder of the lease writes notes, by its own clock. Their table passes them on to the next.

const (
	// callGraceMs is how long a call outranks a row that has not changed, whose commit may follow it.
	callGraceMs = 2 * 60 * 1000
	// DatabaseWaitMax is how long a call waits for the database.
	DatabaseWaitMax = 5 * time.Second
	// wholeTurn is the weight with which a turn holds Bridge.turn. Writing a note takes 1.
	wholeTurn = 1 << 30
	// turnMax ends a turn before another bridge can have taken the lease from a silent one.
	turnMax = leaseMax
)

// fields is a row as the API spells it.
type fields map[string]json.RawMessage

func fieldsOf(row any) (all fields) {
	text, _ := json.Marshal(row) // these types never fail
	_ = json.Unmarshal(text, &all)
	return all
}

// only keeps the named fields.
func (f fields) only(names ...string) fields {
	maps.DeleteFunc(f, func(name string, _ json.RawMessage) bool { return !slices.Contains(names, name) })
	return f
}

// note is what one call set. was is the site's committed row just before, if that is known.
type note struct {
	subject   string
	said, was fields
	made      time.Time
}

func (n *note) write(tx *Tx, atMs int64) {
	for _, name := range slices.Sorted(maps.Keys(n.said)) {
		tx.Exec(`INSERT INTO lanternhold_notes VALUES (?, ?, ?, ?, ?) ON DUPLICATE KEY UPDATE
			said = IF(VALUES(at) >= at, VALUES(said), said), was = IF(VALUES(at) >= at, VALUES(was), was), at = GREATEST(VALUES(at), at)`,
			n.subject, name, []byte(n.said[name]), []byte(n.was[name]), atMs)
	}
}

// unwrittenNotes holds the notes of calls that came while the database or the holder of the lease was away.
type unwrittenNotes struct {
	mu    sync.Mutex
	notes []note
}

func (u *unwrittenNotes) add(notes ...note) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.notes = append(u.notes, notes...)
}

func (u *unwrittenNotes) take() (notes []note) {
	u.mu.Lock()
	defer u.mu.Unlock()
	notes, u.notes = u.notes, nil
	return notes
}

func (u *unwrittenNotes) concern(subject, field string) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.notes, func(n note) bool { return n.subject == subject && n.said[field] != nil })
}

// called notes what a call sets of the subject at an API path, and then makes the change.
// The change is made even if the database is away.
func (b *Bridge) called(ctx context.Context, subject string, said fields, change func(context.Context) error) error {
	queue, arrived := b.subjects.of(subject), siteOf(ctx).since
	if err := queue.Acquire(ctx, 1); err != nil {
		return err
	}
	defer queue.Release(1)
	overtaken := queue.latest.After(arrived)
	if !overtaken {
		queue.latest = arrived
	}
	for term := b.lease.Load(); ; {
		err := b.asWriter(ctx, func(ctx context.Context) error {
			if err := b.noteCall(ctx, note{subject: subject, said: said}, overtaken); err != nil {
				return err
			}
			return change(ctx)
		})
		if !errors.Is(err, errSuperseded) {
			return err
		}
		if term != nil && b.lease.Load() != term && time.Since(arrived) > DatabaseWaitMax {
			return errGivenUp
		}
		overtaken = true // perhaps at another bridge
	}
}

func (b *Bridge) noteCall(ctx context.Context, n note, overtaken bool) error {
	noting, cancel := context.WithTimeout(ctx, DatabaseWaitMax)
	defer cancel()
	if id, isMember := memberAt(n.subject); isMember {
		if rows, _ := b.site.Members(noting, id); len(rows) == 1 { // without it the call counts for its whole grace
			n.was = fieldsOf(rows[0])
		}
	}
	if !begin(ctx, overtaken) {
		return errGivenUp // the row that was just read may be later than the call
	}
	n.made = time.Now()
	if b.lease.Load() == nil {
		b.unwritten.add(n)
	} else if err := b.writeNotes(noting, n); errors.Is(err, errDeposed) {
		return err
	} else if err != nil {
		b.Warn(ctx, "a call is made before it could be noted", err)
		defer b.ReconcileSoon() // a turn may have crossed it
	}
	return nil
}

// writeNotes waits for the turn that is under way. It keeps the notes for later if it fails.
func (b *Bridge) writeNotes(ctx context.Context, notes ...note) error {
	if len(notes) == 0 {
		return nil
	}
	err := b.turn.Acquire(ctx, 1)
	if err == nil {
		defer b.turn.Release(1)
		err = b.transact(ctx, func(tx *Tx) {
			for i := range notes {
				notes[i].write(tx, b.msAt(notes[i].made))
			}
		})
	}
	if err != nil {
		b.unwritten.add(notes...)
	}
	return err
}

func memberAt(path string) (id uint64, isMember bool) {
	id, err := strconv.ParseUint(strings.TrimPrefix(path, membersPath+"/"), 10, 64)
	return id, err == nil && id != 0
}

func (b *Bridge) graceMs() int64 { return max(callGraceMs, 2*b.ReconcileEvery.Milliseconds()) }

// notedField is one field of a note. newer is set if the call came after the pass began.
type notedField struct {
	name      string
	said, was []byte
	atMs      int64
	newer     bool
}

// recentCalls holds the notes that may outrank the rows of one pass, by subject.
type recentCalls map[string][]notedField

// overlay sets the fields of a row in which a call is ahead of it.
func (c recentCalls) overlay(subject string, row any) {
	if len(c[subject]) == 0 {
		return
	}
	has, ahead := fieldsOf(row), fields{}
	for _, f := range c[subject] {
		// A row that has changed since the call holds that call's commit, or a later one.
		if f.newer || f.was == nil || bytes.Equal(has[f.name], f.was) {
			ahead[f.name] = f.said
		}
	}
	text, _ := json.Marshal(ahead) // a bridge wrote them
	_ = json.Unmarshal(text, row)
}

// inTurn calls send with the calls that rows read since readAtMs may lack. No call is noted meanwhile.
func (b *Bridge) inTurn(ctx context.Context, readAtMs int64, send func(context.Context, recentCalls) error) error {
	if b.watching {
		return send(ctx, nil)
	}
	if err := b.writeNotes(ctx, b.unwritten.take()...); err != nil {
		return err
	}
	if err := b.turn.Acquire(ctx, wholeTurn); err != nil {
		return err
	}
	defer b.turn.Release(wholeTurn)
	ctx, cancel := context.WithTimeout(ctx, turnMax)
	defer cancel()
	return b.asWriter(ctx, func(ctx context.Context) error {
		var calls recentCalls
		err := b.transact(ctx, func(tx *Tx) {
			tx.Do(func(ctx context.Context, db *sql.Tx) (err error) {
				calls, err = b.readNotes(ctx, db, readAtMs, "%")
				return err
			})
		})
		if err != nil {
			return err
		}
		return send(ctx, calls)
	})
}

// readNotes returns the calls that rows read since readAtMs may lack, for the subjects that match a pattern of LIKE.
func (b *Bridge) readNotes(ctx context.Context, db Querier, readAtMs int64, subjects string) (recentCalls, error) {
	calls := recentCalls{}
	return calls, Each(ctx, db, "SELECT subject, field, said, was, at FROM lanternhold_notes WHERE at > ? AND subject LIKE ?", func(rows *sql.Rows) error {
		var subject string
		var f notedField
		err := rows.Scan(&subject, &f.name, &f.said, &f.was, &f.atMs)
		f.newer = f.atMs >= readAtMs
		calls[subject] = append(calls[subject], f)
		return err
	}, readAtMs-b.graceMs(), subjects)
}

// beginPass sets lastPassMs and noted, and deletes the notes that are no longer needed.
func (r *reconciler) beginPass(ctx context.Context) (err error) {
	if err := r.writeNotes(ctx, r.unwritten.take()...); err != nil {
		return err
	}
	r.lastPassMs = r.nowMs()
	if r.noted, err = r.readNotes(ctx, r.DB, r.lastPassMs, "%"); err != nil {
		return err
	}
	return r.transact(ctx, func(tx *Tx) {
		r.noteClock(tx)
		tx.Exec("DELETE FROM lanternhold_notes WHERE at < ? AND NOT "+isDeletion+" OR at < ?", r.lastPassMs-r.graceMs(), r.lastPassMs-deletionKeptMs)
	})
}

// callsAbout is readNotes for one subject. A standby may need it too.
func (b *Bridge) callsAbout(ctx context.Context, subject string, readAfter time.Time) (recentCalls, error) {
	if b.lease.Load() == nil {
		if err := b.followClock(ctx); err != nil {
			return nil, err
		}
	}
	return b.readNotes(ctx, b.DB, b.msAt(readAfter), subject)
}

// PasskeyStands reports whether the passkey of a member's row, which was read after a time, is outranked by no call.
func (b *Bridge) PasskeyStands(ctx context.Context, id uint64, passkey string, readAfter time.Time) bool {
	calls, err := b.callsAbout(ctx, MemberPath(id), readAfter)
	row := Member{ID: id, Passkey: passkey}
	calls.overlay(MemberPath(id), &row)
	return err == nil && row.Passkey == passkey && !b.unwritten.concern(MemberPath(id), "passkey")
}

// Edit runs a call that reads a value of the tracker's and writes it back, while no other such call runs.
func (b *Bridge) Edit(edit func() error) error {
	b.editing.Lock()
	defer b.editing.Unlock()
	return edit()
}
