package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
)

const (
	// LogPageMax is the most entries in one page of the audit log.
	LogPageMax = 1000

	logPrefix       = 'a'
	briefLogPrefix  = 'b'
	logEntryVersion = 1
)

// Act says who is making a change, and is what the audit log keeps of it. It
// must hold no secret.
type Act struct {
	// ID is unique to a request, and the same in all its attempts. Without it a late
	// repeat could undo a newer change. Zero skips both that check and the log.
	ID     uint64 `json:"-"`
	Actor  string `json:"actor"`
	Action string `json:"action"`
	Target string `json:"target"`
	Detail string `json:"detail"`
	// Routine acts, which a site makes by the thousand, stay out of the brief log.
	Routine bool `json:"-"`
	// LookedUp is from the LookUpOutcome that found no earlier attempt. It is zero for an act without a client's key.
	LookedUp OutcomeNumber `json:"-"`
	// Writer, unless it is zero, must still be the directory's.
	Writer WriterID `json:"-"`
}

// Code implements codec.Value.
func (a *Act) Code(c *codec.Coder) {
	codec.Uint(c, &a.ID)
	codec.String(c, &a.Actor)
	codec.String(c, &a.Action)
	codec.String(c, &a.Target)
	codec.String(c, &a.Detail)
	lookedUp, fenced := a.LookedUp != 0, a.Writer != 0
	if codec.Flags(c, &a.Routine, &lookedUp, &fenced); lookedUp {
		codec.Uint(c, &a.LookedUp)
	}
	if fenced {
		a.Writer.Code(c)
	}
}

// Action is a change that is made once and written to the audit log in the same step.
type Action[T any, P codec.Pointer[T]] struct {
	op    *fsm.Op[*Directory, acted[T, P], codec.Empty]
	apply func(*Directory, fsm.Stamp, *acted[T, P]) error
}

type acted[T any, P codec.Pointer[T]] struct {
	act    Act
	change T
}

func (a *acted[T, P]) Code(c *codec.Coder) {
	a.act.Code(c)
	P(&a.change).Code(c)
}

func action[T any, P codec.Pointer[T]](code byte, run func(*Directory, fsm.Stamp, *T) error) Action[T, P] {
	apply := func(d *Directory, at fsm.Stamp, r *acted[T, P]) error {
		if ended, refusal := d.outcomeOf(&r.act); ended {
			return refusal
		}
		err := run(d, at, &r.change)
		if err == nil {
			d.remember(at, r.act.ID)
			d.record(at, r.act)
			if edit, is := any(&r.change).(editing); is {
				d.noteWritten(at.AtMs, edit.subject()) // also if it has changed nothing
			}
		}
		return err
	}
	return Action[T, P]{fsm.Command(code, func(d *Directory, at fsm.Stamp, r *acted[T, P]) (codec.Empty, error) {
		defer d.watchChange(at, &r.act, &r.change)()
		return codec.Empty{}, apply(d, at, r)
	}), apply}
}

// Do makes the change and waits for it.
func (a Action[T, P]) Do(caller fsm.Caller, act Act, change *T) error {
	_, err := a.op.Call(caller, fsm.Directory, &acted[T, P]{act, *change})
	return err
}

// Note logs an act whose effect lies outside the directory.
var Note = action(15, func(*Directory, fsm.Stamp, *codec.Empty) error { return nil })

// LogEntry is one line of the audit log.
type LogEntry struct {
	N    uint64 `json:"n"`
	AtMs int64  `json:"at"`
	Act
}

// Code implements codec.Value.
func (e *LogEntry) Code(c *codec.Coder) {
	codec.Version(c, "audit log entry", logEntryVersion)
	codec.Uint(c, &e.N)
	codec.Int(c, &e.AtMs)
	e.Act.Code(c)
}

type actLog struct {
	length, briefLength uint64
	recent              fsm.RecentIDs // of the acts below level 2
	outcomes            outcomes
	lastTicket          fsm.Ticket
	intents             []Intent // oldest first
	edits               editCounter
	writer              WriterID
	// editsFromMs is when the cluster began to keep edits, or zero if it always has.
	editsFromMs int64
}

func (l *actLog) Code(c *codec.Coder) {
	codec.Uint(c, &l.length)
	codec.Uint(c, &l.briefLength)
	l.recent.Code(c)
	if c.AtLevel(2) {
		l.outcomes.Code(c)
	}
	if c.AtLevel(3) {
		l.lastTicket.Code(c)
		codec.Slice(c, &l.intents)
	}
}

func (d *Directory) record(at fsm.Stamp, act Act) {
	if act.ID == 0 {
		return
	}
	act.LookedUp, act.Writer = 0, 0
	write := func(prefix byte, length *uint64) {
		*length++
		d.archive.Put(fsm.Key(prefix, *length), codec.Encode(&LogEntry{N: *length, AtMs: at.AtMs, Act: act}))
	}
	write(logPrefix, &d.log.length)
	if !act.Routine {
		write(briefLogPrefix, &d.log.briefLength)
	}
}

// LogPage is part of the audit log, oldest first, and the whole log's length.
type LogPage struct {
	Entries []LogEntry `json:"entries"`
	Length  uint64     `json:"length"`
}

// Code implements codec.Value.
func (p *LogPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Entries)
	codec.Uint(c, &p.Length)
}

// ReadLog pages through the audit log, and ReadBriefLog through its acts that are
// not routine, which are numbered on their own.
var (
	ReadLog      = fsm.Query(7, func(d *Directory, page *Page) (LogPage, error) { return d.readLog(logPrefix, d.log.length, page) })
	ReadBriefLog = fsm.Query(9, func(d *Directory, page *Page) (LogPage, error) {
		return d.readLog(briefLogPrefix, d.log.briefLength, page)
	})
)

func (d *Directory) readLog(prefix byte, length uint64, page *Page) (LogPage, error) {
	result := LogPage{Length: length}
	after := min(page.After, length)
	last := min(after+uint64(min(page.Limit, LogPageMax)), length)
	err := fsm.Scan(d.archive, fsm.Key(prefix, after), fsm.Key(prefix, last), func(_ []byte, entry *LogEntry) bool {
		result.Entries = append(result.Entries, *entry)
		return true
	})
	return result, err
}
