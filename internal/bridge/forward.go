package bridge

import (
	"context"
	"crypto/rand"
	"database/sql"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/lanternhold/lanternhold/internal/sleep"
)

// A standby hands the site's changes to the holder of the lease through the table lanternhold_calls,
// so bridges need no way to reach each other. A row is sent, then taken by the holder, then answered.
// Either the holder takes a row or its sender withdraws it, never both. A new holder deletes all rows.
// A row does not show that its sender still waits, since a stalled database can run its INSERT late or lose its DELETE.
// So the holder asks, by setting its status to statusAsked, and goes on only once the sender has set that back.

const statusAsked = -1

// forwardPollEvery is how often the holder looks for rows, and a standby for its answer.
const forwardPollEvery = 40 * time.Millisecond

// errNotTaken says that no holder has acted on a message, or will.
var errNotTaken = errors.New("no bridge that holds the lease took the call")

// message is a call, or the notes of calls that a standby had to make itself.
type message struct {
	Call  *Call      `json:"call,omitempty"`
	Notes []sentNote `json:"notes,omitempty"`
}

// sentNote is a note with its age, since two bridges share no clock.
type sentNote struct {
	Subject string        `json:"subject"`
	Said    fields        `json:"said"`
	Was     fields        `json:"was"`
	Age     time.Duration `json:"age"`
}

// answer has a call made by the holder. If there is none in time, as while the database is away, this bridge makes it.
func (b *Bridge) answer(ctx context.Context, call *Call) (Reply, error) {
	for {
		if givenUp(ctx) {
			return Reply{}, errGivenUp
		}
		if !call.Report && b.lease.Load() == nil {
			reply, err := b.forward(ctx, &message{Call: call})
			if errors.Is(err, errDeposed) {
				continue
			}
			if err == nil || ctx.Err() != nil || errors.Is(err, errGivenUp) {
				return reply, err
			}
			b.Warn(ctx, "a standby makes a call itself", err)
		}
		if reply, err := b.caller.Answer(ctx, call); !errors.Is(err, errDeposed) {
			return reply, err
		}
		if !sleep.For(ctx, forwardPollEvery) {
			return Reply{}, ctx.Err()
		}
	}
}

// forward waits for the holder's reply. It returns errDeposed if the holder has changed.
func (b *Bridge) forward(ctx context.Context, m *message) (reply Reply, _ error) {
	id, began := rand.Text(), time.Now()
	content, _ := json.Marshal(m) // these types never fail
	if _, err := b.execSoon(ctx, "INSERT INTO lanternhold_calls (id, content) VALUES (?, ?)", id, content); err != nil {
		return reply, err
	}
	defer b.deleteMessage(ctx, id)
	for sleep.For(ctx, forwardPollEvery/2) {
		asking, cancel := context.WithTimeout(ctx, DatabaseWaitMax)
		err := b.DB.QueryRowContext(asking, "SELECT status, reply FROM lanternhold_calls WHERE id = ?", id).Scan(&reply.Status, &reply.Body)
		if cancel(); errors.Is(err, sql.ErrNoRows) {
			return reply, errDeposed
		}
		if err != nil || reply.Status > 0 {
			return reply, err
		}
		if givenUp(ctx) {
			return reply, errGivenUp
		}
		if reply.Status == statusAsked {
			if _, err := b.execSoon(ctx, "UPDATE lanternhold_calls SET status = 0 WHERE id = ? AND status = ?", id, statusAsked); err != nil {
				return reply, err
			}
		} else if time.Since(began) > DatabaseWaitMax {
			if withdrawn, err := b.execSoon(ctx, "DELETE FROM lanternhold_calls WHERE id = ? AND NOT taken", id); withdrawn > 0 || err != nil {
				return reply, errors.Join(errNotTaken, err)
			}
		}
	}
	return reply, ctx.Err()
}

// execSoon runs one statement within DatabaseWaitMax, and returns how many rows it changed.
func (b *Bridge) execSoon(ctx context.Context, statement string, values ...any) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, DatabaseWaitMax)
	defer cancel()
	result, err := b.DB.ExecContext(ctx, statement, values...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// forwardNotes tells the holder of the calls that this standby made itself.
func (b *Bridge) forwardNotes(ctx context.Context) error {
	notes := b.unwritten.take()
	if len(notes) == 0 {
		return nil
	}
	var m message
	for _, n := range notes {
		m.Notes = append(m.Notes, sentNote{n.subject, n.said, n.was, time.Since(n.made)})
	}
	_, err := b.forward(ctx, &m)
	if err != nil {
		b.unwritten.add(notes...)
	}
	return err
}

// serveStandbys is the holder's side.
func (b *Bridge) serveStandbys(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep.For(ctx, forwardPollEvery) {
		messages, err := b.takeMessages(ctx)
		if err != nil {
			b.Warn(ctx, "the calls of other bridges could not be read", err)
			sleep.For(ctx, exportEvery)
		}
		for id, m := range messages {
			calls.Go(func() { b.serveMessage(ctx, id, m) })
		}
	}
}

// takeMessages returns the rows that it has taken, by id.
func (b *Bridge) takeMessages(ctx context.Context) (map[string]*message, error) {
	ids, err := Strings(ctx, b.DB, "SELECT id FROM lanternhold_calls WHERE NOT taken LIMIT ?", callsMax)
	if len(ids) == 0 || err != nil {
		return nil, err
	}
	messages := map[string]*message{}
	err = b.transact(ctx, func(tx *Tx) {
		for _, id := range ids {
			tx.each("SELECT content FROM lanternhold_calls WHERE id = ? FOR UPDATE", func(rows *sql.Rows) error {
				var content []byte
				messages[id] = new(message)
				return errors.Join(rows.Scan(&content), json.Unmarshal(content, messages[id]))
			}, id)
			tx.Exec("UPDATE lanternhold_calls SET taken = 1, content = '' WHERE id = ?", id)
		}
	})
	if err != nil {
		return nil, err
	}
	return messages, nil
}

// isWithdrawn asks a row's sender. It deletes a row that gets no answer, so that a sender which was only slow sends it again.
func (b *Bridge) isWithdrawn(ctx context.Context, id string) bool {
	asking, cancel := context.WithTimeout(ctx, DatabaseWaitMax)
	defer cancel()
	status := statusAsked
	_, err := b.execSoon(asking, "UPDATE lanternhold_calls SET status = ? WHERE id = ?", status, id)
	for err == nil && status == statusAsked && sleep.For(asking, forwardPollEvery/2) {
		err = b.DB.QueryRowContext(asking, "SELECT status FROM lanternhold_calls WHERE id = ?", id).Scan(&status)
	}
	if status == statusAsked {
		b.deleteMessage(ctx, id)
	}
	return status == statusAsked
}

// deleteMessage may fail, and the next holder then deletes the row.
func (b *Bridge) deleteMessage(ctx context.Context, id string) {
	_, _ = b.execSoon(context.WithoutCancel(ctx), "DELETE FROM lanternhold_calls WHERE id = ?", id)
}

func (b *Bridge) serveMessage(ctx context.Context, id string, m *message) {
	making, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var asking sync.Mutex // the parts of one call run side by side
	awaited := b.awaitedUntil(making, func() bool {
		asking.Lock()
		defer asking.Unlock()
		return b.isWithdrawn(making, id)
	})
	if b.isWithdrawn(making, id) {
		return
	}
	reply := Reply{Status: http.StatusOK}
	for _, n := range m.Notes {
		b.unwritten.add(note{n.Subject, n.Said, n.Was, time.Now().Add(-n.Age)})
		b.ReconcileSoon() // a turn may have crossed that call
	}
	if m.Call != nil {
		answer, err := b.caller.Answer(awaited, m.Call)
		if errors.Is(err, errDeposed) || ctx.Err() != nil {
			return // the standby sends it to the next holder
		}
		reply = b.replyTo(ctx, answer, err)
	}
	_, err := b.execSoon(ctx, "UPDATE lanternhold_calls SET status = ?, reply = ? WHERE id = ?", reply.Status, reply.Body, id)
	b.Warn(ctx, "another bridge's call could not be answered", err)
}
