package directory

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// ImportWhole is Import from level 3 on. Each row takes effect in one step with its name
// and its second hash. It returns the ticket for the import's steps in the shards, which is
// zero if the import began below level 3. begun says that an earlier attempt passed the checks.
//
// Between distant nodes a chunk's time is nearly all travel, so an Overlapper runs those whose order does not
// matter. The first opens the import and the last closes it, and so these two go alone.
func ImportWhole(caller fsm.Caller, act Act, rows *Rows, begun bool, policy *model.Policy) (ticket fsm.Ticket, _ error) {
	chunks := rows.chunks()
	if !begun {
		if err := rows.checkChunks(caller, chunks); err != nil {
			return 0, err
		}
	}
	last := len(chunks) - 1
	send := func(i int) (fsm.Ticket, error) {
		chunk := wholeChunk{importChunk: chunkOf(act, chunks, i)}
		if policy.Follows(model.ImportsInOrder) {
			chunk.ticket, chunk.more = cmp.Or(rows.Series.First, ticket), rows.Series.More || i < last
		}
		return importWhole.Call(caller, fsm.Directory, &chunk)
	}
	ticket, err := send(0)
	if err == nil && last > 1 {
		run := inOrder
		if rows.areIndependent() {
			run = overlapping(caller)
		}
		err = run(last-1, func(i int) error {
			_, err := send(1 + i)
			return err
		})
	}
	if err == nil && last > 0 {
		_, err = send(last)
	}
	if err != nil {
		return 0, err
	}
	return ticket, nil
}

// Overlapper is a fsm.Caller that can have several calls under way.
type Overlapper interface {
	// Overlap begins steps of one call each in order, perhaps before earlier ones have ended, and begins no more once one has failed.
	// When all that it began have ended, it returns the error of the first in order that has one.
	Overlap(steps int, step func(int) error) error
}

func overlapping(caller fsm.Caller) func(steps int, step func(int) error) error {
	if overlapper, can := caller.(Overlapper); can {
		return overlapper.Overlap
	}
	return inOrder
}

func inOrder(steps int, step func(int) error) (err error) {
	for i := 0; i < steps && err == nil; i++ {
		err = step(i)
	}
	return err
}

// areIndependent reports whether no member or hash is named twice.
func (r *Rows) areIndependent() bool {
	subjects := r.subjects()
	for i := range r.Torrents {
		if second := r.Torrents[i].V2Hash; second != nil {
			subjects = append(subjects, TorrentSubject(*second))
		}
	}
	named := make(map[Subject]bool, len(subjects))
	for _, subject := range subjects {
		named[subject] = true
	}
	return len(named) == len(subjects)
}

type wholeChunk struct {
	importChunk
	// From level 5 a later chunk has the ticket that the first was given, and each says whether more follow.
	ticket fsm.Ticket
	more   bool
}

func (r *wholeChunk) Code(c *codec.Coder) {
	r.act.Code(c)
	r.rows.Code(c)
	codec.Bool(c, &r.first)
	for i := range r.rows.Members {
		r.rows.Members[i].Rules.Code(c)
		codec.String(c, &r.rows.Members[i].Name)
	}
	for i := range r.rows.Torrents {
		r.rows.Torrents[i].Rules.Code(c)
		codec.String(c, &r.rows.Torrents[i].Name)
		codec.Optional(c, &r.rows.Torrents[i].V2Hash)
	}
	if codec.Tail(c, r.ticket != 0 || r.more) {
		r.ticket.Code(c)
		codec.Bool(c, &r.more)
	}
}

var importWhole = fsm.Command(185, func(d *Directory, at fsm.Stamp, r *wholeChunk) (fsm.Ticket, error) {
	if ended, refusal := d.outcomeOf(&r.act); ended {
		return d.log.outcomes.tickets[r.act.ID], refusal
	}
	if !r.first {
		// The import has begun, so an erasure that has come since is the later of the two.
		r.rows.Members = slices.DeleteFunc(r.rows.Members, func(row MemberRow) bool {
			member, err := d.member(row.ID)
			return err == nil && member.Erased
		})
	}
	given, err := d.applyWhole(at, r)
	if err == nil { // its rows are as old as its ticket, also those that changed nothing
		d.imports.note(at.AtMs, cmp.Or(r.ticket, given), r.rows.subjects()...)
	}
	switch {
	case given != 0 && r.ticket == 0 && r.more:
		d.imports.tickets = append(d.imports.tickets, given)
	case r.ticket != 0 && (err != nil || !r.more):
		d.imports.close(r.ticket)
	}
	return given, err
}).Since(model.Level3)

func (d *Directory) applyWhole(at fsm.Stamp, r *wholeChunk) (_ fsm.Ticket, err error) {
	defer d.watchEdits(at, ActID(r.act.ID), 0, r.rows.subjects())()
	if r.ticket != 0 {
		err = d.checkNotOvertaken(r.ticket, &r.rows)
	}
	if err == nil {
		err = d.carry(at, &r.act, d.ridersOf(&r.rows), func() error { return d.importChunk(at, &r.importChunk) })
	}
	switch {
	case err == nil && r.first:
		return d.giveTicket(at, r.act.ID), nil
	case err != nil && !r.first:
		refusal := &fsm.Refusal{Kind: fsm.Conflict, Message: err.Error() + "; that changed during the import, of which a part has taken effect"}
		if r.act.ID != 0 {
			d.addOutcome(at, r.act.ID, refusal)
		}
		return 0, refusal
	}
	return 0, err
}

// ridersOf leaves out those of the rows that are passed over, since their torrents stay deleted.
func (s *state) ridersOf(rows *Rows) *Riders {
	revived := map[model.InfoHash]bool{}
	return rows.Riders(func(row *TorrentRow) bool {
		revived[row.InfoHash] = revived[row.InfoHash] || row.Rules.Revive
		return revived[row.InfoHash] || !s.deleted(row.InfoHash)
	})
}

// Riders returns the members' names, and the names and second hashes of the torrents that are wanted.
func (r *Rows) Riders(wanted func(*TorrentRow) bool) *Riders {
	riders := new(Riders)
	for i := range r.Members {
		if row := &r.Members[i]; row.Name != "" {
			riders.Names = append(riders.Names, Name{Member: row.ID, Text: row.Name})
		}
	}
	for i := range r.Torrents {
		row := &r.Torrents[i]
		if !wanted(row) {
			continue
		}
		if row.Name != "" {
			riders.Names = append(riders.Names, Name{InfoHash: row.InfoHash, Text: row.Name})
		}
		if row.V2Hash != nil {
			riders.Hybrids = append(riders.Hybrids, Hybrid{V1: row.InfoHash, V2: *row.V2Hash})
		}
	}
	return riders
}
