package directory

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A case has no identity, since it is whichever members the evidence joins today. So notes and owners are kept by member.

// The limits on notes. The last keeps the directory's snapshot small, and allows for some 50,000 usual ones.
const (
	NoteBytesMax      = 2000
	NotesPerMemberMax = 200
	allNotesBytesMax  = 16 << 20
	// noteOverheadBytes is charged for each note beside its text.
	noteOverheadBytes = 64
)

// CaseNote is what one of the staff has written on a member.
type CaseNote struct {
	ID     uint64         `json:"id"`
	Member model.MemberID `json:"member"`
	AtMs   int64          `json:"at"`
	Actor  string         `json:"actor"`
	Text   string         `json:"text"`
}

// Code implements codec.Value.
func (n *CaseNote) Code(c *codec.Coder) {
	codec.Uint(c, &n.ID)
	n.Member.Code(c)
	codec.Int(c, &n.AtMs)
	codec.String(c, &n.Actor)
	codec.String(c, &n.Text)
}

func (n *CaseNote) bytes() int { return noteOverheadBytes + len(n.Text) }

// Owner is who works a case, and since when.
type Owner struct {
	Name    string `json:"owner,omitempty" help:"The staff account that works the case."`
	SinceMs int64  `json:"owned_at,omitempty"`
}

func (o *Owner) code(c *codec.Coder) {
	codec.String(c, &o.Name)
	codec.Int(c, &o.SinceMs)
}

// casework is empty below model.CaseNotes.
type casework struct {
	notes     map[model.MemberID][]CaseNote // oldest first
	owners    map[model.MemberID]Owner
	lastNote  uint64
	noteBytes int
}

func (w *casework) empty() bool { return w.lastNote == 0 && len(w.owners) == 0 }

func (w *casework) Code(c *codec.Coder) {
	codec.Map(c, &w.notes, codec.Uint[model.MemberID], codec.Slice[CaseNote])
	codec.Map(c, &w.owners, codec.Uint[model.MemberID], func(c *codec.Coder, o *Owner) { o.code(c) })
	codec.Uint(c, &w.lastNote)
	codec.Int(c, &w.noteBytes)
}

func (w *casework) removeNotes(member model.MemberID, fits func(*CaseNote) bool) (removed bool) {
	var kept []CaseNote
	for _, note := range w.notes[member] {
		if fits(&note) {
			w.noteBytes, removed = w.noteBytes-note.bytes(), true
		} else {
			kept = append(kept, note)
		}
	}
	if delete(w.notes, member); len(kept) > 0 {
		w.notes[member] = kept
	}
	return removed
}

// erase forgets a member's notes, which may say who it is.
func (w *casework) erase(member model.MemberID) {
	w.removeNotes(member, func(*CaseNote) bool { return true })
}

// ownerOf returns the owner that was last given any of a case's members.
func (w *casework) ownerOf(members []model.MemberID) (latest Owner) {
	for _, member := range members {
		if owner := w.owners[member]; owner.SinceMs > latest.SinceMs {
			latest = owner
		}
	}
	return latest
}

// AddNote adds a note, and gives it its id and time. It may have several lines.
var AddNote = action(191, func(d *Directory, at fsm.Stamp, note *CaseNote) error {
	w := &d.casework
	member, err := d.member(note.Member)
	switch err = cmp.Or(err, CheckText("text", strings.NewReplacer("\n", " ", "\t", " ").Replace(note.Text), 1, NoteBytesMax)); {
	case err != nil:
		return err
	case member.Erased:
		return fsm.Refuse(fsm.Conflict, "member %d is erased, so no notes are kept on it", note.Member)
	case len(w.notes[note.Member]) == NotesPerMemberMax:
		return fsm.Refuse(fsm.Conflict, "member %d has %d notes already; remove some first", note.Member, NotesPerMemberMax)
	case w.noteBytes+note.bytes() > allNotesBytesMax:
		return fsm.Refuse(fsm.Conflict, "all notes together may take %d MiB; remove some first", allNotesBytesMax>>20)
	}
	if w.notes == nil {
		w.notes = map[model.MemberID][]CaseNote{}
	}
	w.lastNote++
	note.ID, note.AtMs = w.lastNote, at.AtMs
	w.notes[note.Member], w.noteBytes = append(w.notes[note.Member], *note), w.noteBytes+note.bytes()
	return nil
}).since(model.Level(model.CaseNotes))

// RemoveNote removes the note with a Member and an ID.
var RemoveNote = action(192, func(d *Directory, _ fsm.Stamp, named *CaseNote) error {
	if !d.casework.removeNotes(named.Member, func(note *CaseNote) bool { return note.ID == named.ID }) {
		return fsm.Refuse(fsm.NotFound, "member %d has no note %d; it may have been removed already", named.Member, named.ID)
	}
	return nil
}).since(model.Level(model.CaseNotes))

// Assignment gives the members of a case an owner, or none.
type Assignment struct {
	Members []model.MemberID
	Owner   string
	// From, unless it is nil, must be the present owner.
	From *string
}

// Code implements codec.Value.
func (a *Assignment) Code(c *codec.Coder) {
	codec.Slice(c, &a.Members)
	codec.String(c, &a.Owner)
	codeChange(c, &a.From, codec.String[string])
}

// AssignCase makes an assignment.
var AssignCase = action(193, func(d *Directory, at fsm.Stamp, a *Assignment) error {
	w := &d.casework
	if present := w.ownerOf(a.Members).Name; a.From != nil && *a.From != present {
		return fsm.Refuse(fsm.Conflict, "the case has gone to %s since you looked", cmp.Or(present, "nobody"))
	}
	if w.owners == nil {
		w.owners = map[model.MemberID]Owner{}
	}
	for _, member := range a.Members {
		if delete(w.owners, member); a.Owner != "" {
			w.owners[member] = Owner{a.Owner, at.AtMs}
		}
	}
	return nil
}).since(model.Level(model.CaseNotes))

// OwnerOf returns the owner of the case with some members, from the local copy.
func (d *Directory) OwnerOf(members ...model.MemberID) Owner {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.casework.ownerOf(members)
}

// NotesOn returns the local copy's notes on some members, oldest first.
func (d *Directory) NotesOn(members ...model.MemberID) (notes []CaseNote) {
	d.mu.RLock()
	for _, member := range members {
		notes = append(notes, d.casework.notes[member]...)
	}
	d.mu.RUnlock()
	slices.SortFunc(notes, func(a, b CaseNote) int { return cmp.Compare(a.ID, b.ID) })
	return notes
}
