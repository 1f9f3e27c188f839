package directory

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A case has no identity, since it is whichever members the evidence joins today. So notes and owners are kept by member,
// and a note on a case has a copy with each of its members.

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

func (w *casework) removeNotes(fits func(holder model.MemberID, note *CaseNote) bool) {
	for holder, notes := range w.notes {
		if !slices.ContainsFunc(notes, func(note CaseNote) bool { return fits(holder, &note) }) {
			continue
		}
		var kept []CaseNote
		for _, note := range notes {
			if fits(holder, &note) {
				w.noteBytes -= note.bytes()
			} else {
				kept = append(kept, note)
			}
		}
		if w.notes[holder] = kept; len(kept) == 0 {
			delete(w.notes, holder)
		}
	}
}

// erase forgets the notes on a member, which may say who it is, and its copies of others.
func (w *casework) erase(member model.MemberID) {
	if len(w.notes[member]) > 0 {
		w.removeNotes(func(holder model.MemberID, note *CaseNote) bool { return holder == member || note.Member == member })
	}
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
	return d.addNote(at, SharedNote{CaseNote: *note, Members: []model.MemberID{note.Member}})
}).since(model.Level(model.CaseNotes))

// SharedNote is a note, with the members of its member's case.
type SharedNote struct {
	CaseNote
	Members []model.MemberID
	// OnCase makes each copy a note on its holder. Otherwise all stay notes on the one member, and end with its erasure.
	OnCase bool
}

// Code implements codec.Value.
func (n *SharedNote) Code(c *codec.Coder) {
	n.CaseNote.Code(c)
	codec.Slice(c, &n.Members)
	codec.Bool(c, &n.OnCase)
}

// AddSharedNote gives each member a copy, under one id. It leaves out those that can take none.
var AddSharedNote = action(195, func(d *Directory, at fsm.Stamp, note *SharedNote) error {
	return d.addNote(at, *note)
}).since(model.Level(model.SharedNotes))

func (d *Directory) addNote(at fsm.Stamp, shared SharedNote) error {
	w, note := &d.casework, shared.CaseNote
	_, err := d.member(note.Member)
	if err = cmp.Or(err, CheckText("text", strings.NewReplacer("\n", " ", "\t", " ").Replace(note.Text), 1, NoteBytesMax)); err != nil {
		return err
	}
	members := slices.DeleteFunc(shared.Members, func(member model.MemberID) bool { return d.checkTakesNotes(member) != nil })
	switch {
	case len(members) == 0, !shared.OnCase && !slices.Contains(members, note.Member):
		return d.checkTakesNotes(note.Member)
	case w.noteBytes+len(members)*note.bytes() > allNotesBytesMax:
		return fsm.Refuse(fsm.Conflict, "all notes together may take %d MiB; remove some first", allNotesBytesMax>>20)
	case w.notes == nil:
		w.notes = map[model.MemberID][]CaseNote{}
	}
	w.lastNote++
	note.ID, note.AtMs = w.lastNote, at.AtMs
	for _, holder := range members {
		if shared.OnCase {
			note.Member = holder
		}
		w.notes[holder], w.noteBytes = append(w.notes[holder], note), w.noteBytes+note.bytes()
	}
	return nil
}

func (d *Directory) checkTakesNotes(id model.MemberID) error {
	member, err := d.member(id)
	switch {
	case err != nil:
		return err
	case member.Erased:
		return fsm.Refuse(fsm.Conflict, "member %d is erased, so no notes are kept on it", id)
	case len(d.casework.notes[id]) == NotesPerMemberMax:
		return fsm.Refuse(fsm.Conflict, "member %d has %d notes already; remove some first", id, NotesPerMemberMax)
	}
	return nil
}

// RemoveNote removes the note with a Member and an ID, and its copies.
var RemoveNote = action(192, func(d *Directory, _ fsm.Stamp, named *CaseNote) error {
	if !slices.ContainsFunc(d.casework.notes[named.Member], func(note CaseNote) bool { return note.ID == named.ID && note.Member == named.Member }) {
		return fsm.Refuse(fsm.NotFound, "member %d has no note %d; it may have been removed already", named.Member, named.ID)
	}
	d.casework.removeNotes(func(_ model.MemberID, note *CaseNote) bool { return note.ID == named.ID })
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
	slices.SortStableFunc(notes, func(a, b CaseNote) int { return cmp.Compare(a.ID, b.ID) })
	return slices.CompactFunc(notes, func(a, b CaseNote) bool { return a.ID == b.ID })
}
