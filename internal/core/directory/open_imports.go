package directory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

// An import's chunks can come at any time after its first, as when its node was paused. So while one is open the
// directory notes what is written, and refuses a chunk that would replace what a later write has confirmed.

const (
	// importOpenMs is chosen. The chunks of the largest request take seconds.
	importOpenMs = 60 * 60 * 1000
	// writtenMax is the rows of five of the largest requests. Past it the oldest open import is refused.
	writtenMax = 500_000
)

// Series makes one import of several requests.
type Series struct {
	// First is the ticket of the first request, and zero in that one.
	First fsm.Ticket
	// More says that another request follows.
	More bool
}

// openImports are those whose first chunk has come, and whose last has not.
type openImports struct {
	tickets fsm.Tickets // in order
	// written has the ticket of each subject's last write since the first of them.
	written map[Subject]fsm.Ticket
}

func (o *openImports) Code(c *codec.Coder) {
	o.tickets.Code(c)
	codec.MapFunc(c, &o.written, func(a, b Subject) int {
		return cmp.Or(cmp.Compare(a.Member, b.Member), a.InfoHash.Compare(b.InfoHash))
	}, codeValue[Subject], codeValue[fsm.Ticket])
}

func (o *openImports) close(ticket fsm.Ticket) {
	if o.tickets = slices.DeleteFunc(o.tickets, func(t fsm.Ticket) bool { return t == ticket }); len(o.tickets) == 0 {
		*o = openImports{}
	}
	maps.DeleteFunc(o.written, func(_ Subject, t fsm.Ticket) bool { return t <= o.tickets[0] })
}

// note follows a write of members or torrents.
func (o *openImports) note(atMs int64, ticket fsm.Ticket, subjects ...Subject) {
	for len(o.tickets) > 0 && (atMs-o.tickets[0].IssuedAtMs() > importOpenMs || len(o.written)+len(subjects) > writtenMax) {
		o.close(o.tickets[0])
	}
	if len(o.tickets) == 0 {
		return
	}
	if o.written == nil {
		o.written = map[Subject]fsm.Ticket{}
	}
	for _, subject := range subjects {
		if ticket <= o.tickets[0] {
			delete(o.written, subject) // the oldest import overtakes none, and may have any number of rows
		} else if subject != (Subject{}) {
			o.written[subject] = ticket
		}
	}
}

// noteWritten is for a write that has no ticket. It is later than every import so far, and than none to come.
func (s *state) noteWritten(atMs int64, subjects ...Subject) {
	s.imports.note(atMs, s.log.lastTicket+1, subjects...)
}

// checkNotOvertaken is for a later chunk of the import with a ticket.
func (s *state) checkNotOvertaken(ticket fsm.Ticket, rows *Rows) error {
	if !slices.Contains(s.imports.tickets, ticket) && len(rows.Members)+len(rows.Torrents) > 0 {
		return fsm.Refuse(fsm.Conflict, "the import has stalled for too long to know which rows were written since")
	}
	for i := range rows.Members {
		if row := &rows.Members[i]; s.imports.written[Subject{Member: row.ID}] > ticket {
			return fsm.Refuse(fsm.Conflict, "line %d: a later request has written member %d", row.Line, row.ID)
		}
	}
	for i := range rows.Torrents {
		row := &rows.Torrents[i]
		if s.imports.written[TorrentSubject(row.InfoHash)] > ticket && (row.Rules.Revive || !s.deleted(row.InfoHash)) {
			return fsm.Refuse(fsm.Conflict, "line %d: a later request has written torrent %s", row.Line, row.InfoHash)
		}
	}
	return nil
}
