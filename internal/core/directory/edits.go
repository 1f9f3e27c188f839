package directory

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// The audit log's old and new values lie in the archive by subject, so that an erasure can remove a member's
// and an undo can see what came later. Each command that changes something has a number, and lists its subjects under its act's id.
const (
	subjectsPrefix = 'c' // then the act's id
	editsPrefix    = 's' // then the subject, and the command's number

	// actPartsMax is more than the chunks of the largest import, whose ids follow each other.
	actPartsMax = 64
	// SubjectsPageMax bounds the subjects of one query or undo.
	SubjectsPageMax = 500
)

// recentEditsMax is far more than a site changes while an undo reads one chunk.
const recentEditsMax = 1024

// editCounter numbers the commands with edits. A command cannot read the archive, so it also keeps the latest subjects.
type editCounter struct {
	last   uint64
	recent []recentEdit // oldest first
}

type recentEdit struct {
	number  uint64
	subject Subject
}

func (e *editCounter) Code(c *codec.Coder) {
	codec.Uint(c, &e.last)
	codec.SliceOf(c, &e.recent, func(c *codec.Coder, r *recentEdit) {
		codec.Uint(c, &r.number)
		r.subject.Code(c)
	})
}

func (e *editCounter) note(edit recentEdit) {
	e.recent = append(e.recent[max(0, len(e.recent)+1-recentEditsMax):], edit)
}

// mayHaveChanged reports whether a command after a number may have edited any of some subjects.
func (e *editCounter) mayHaveChanged(after uint64, subjects map[Subject][]PastEdit) bool {
	forgotten := len(e.recent) == recentEditsMax && e.recent[0].number > after
	return forgotten || slices.ContainsFunc(e.recent, func(r recentEdit) bool { return r.number > after && subjects[r.subject] != nil })
}

// subjectList is what one command changed.
type subjectList struct {
	number   uint64
	atMs     int64
	subjects []Subject
}

func (l *subjectList) Code(c *codec.Coder) {
	codec.Version(c, "changed subjects", 1)
	codec.Uint(c, &l.number)
	codec.Int(c, &l.atMs)
	codec.Slice(c, &l.subjects)
}

// editRow is what one command did to one subject. A site moves in with millions of additions, so only one with a price of its own has a row.
type editRow struct {
	act, undoes ActID // act is zero for a lost discount, which has left the value as it was
	atMs        int64
	edits       []Edit
}

func (r *editRow) Code(c *codec.Coder) {
	codec.Version(c, "edits", 1)
	codec.Uint(c, &r.act)
	codec.Uint(c, &r.undoes)
	codec.Int(c, &r.atMs)
	codec.Slice(c, &r.edits)
}

func editsKey(subject Subject, number uint64) []byte {
	return fsm.AppendKey(codec.Append([]byte{editsPrefix}, &subject), number)
}

// watchEdits comes before a change of subjects, and its result must be called after. A subject may be named twice.
func (d *Directory) watchEdits(at fsm.Stamp, act, undoes ActID, subjects []Subject) (changed func()) {
	if act == 0 || !d.policy.Follows(model.LoggedEdits) {
		return func() {}
	}
	before, restoring := make([]values, len(subjects)), d.repeatsDiscounts()
	for i, subject := range subjects {
		before[i] = d.valuesOf(subject)
	}
	return func() {
		list, listed := subjectList{number: d.log.edits.last + 1, atMs: at.AtMs}, map[Subject]bool{}
		for i, subject := range subjects {
			now := d.valuesOf(subject)
			if now == before[i] || listed[subject] {
				continue
			}
			if before[i].exists {
				edits := editsBetween(subject, before[i], now)
				if len(edits) == 0 {
					continue
				}
				d.archive.Put(editsKey(subject, list.number), codec.Encode(&editRow{act, undoes, at.AtMs, edits}))
				d.notePrices(subject, list.number, edits)
				d.log.edits.note(recentEdit{list.number, subject})
				if restoring && now.downPercent(subject) != before[i].downPercent(subject) {
					d.settings.repeated = model.Period{FromMs: d.settings.discountsFromMs(), ToMs: at.AtMs}
				}
			} else if d.policy.Follows(model.PricedAdditions) && now.hasOwnPrice(subject) {
				edits := editsBetween(subject, before[i], now)
				d.archive.Put(editsKey(subject, list.number), codec.Encode(&editRow{act, undoes, at.AtMs, edits}))
				d.notePrices(subject, list.number, edits)
			}
			list.subjects, listed[subject] = append(list.subjects, subject), true
		}
		if len(list.subjects) > 0 {
			d.noteWritten(at.AtMs, list.subjects...)
			d.log.edits.last++
			d.dateEdits(at)
			d.archive.Put(fsm.Key(subjectsPrefix, uint64(act)), codec.Encode(&list))
		}
	}
}

// downPercent returns what a subject's own rules charge for a download.
func (v *values) downPercent(subject Subject) uint16 {
	switch {
	case subject == Subject{}:
		return *v.rules.DownPercent
	case !subject.isTorrent:
		return v.member.DownPercent
	case v.torrent.Freeleech || v.torrent.Neutral:
		return 0
	}
	return v.torrent.DownPercent
}

// editing is a change of one subject, whose old values the audit log keeps.
type editing interface{ subject() Subject }

func (m *MemberChange) subject() Subject  { return Subject{Member: m.ID} }
func (t *TorrentChange) subject() Subject { return TorrentSubject(t.InfoHash) }
func (*RulesChange) subject() Subject     { return Subject{} }

// watchChange is watchEdits for the change of any Action.
func (d *Directory) watchChange(at fsm.Stamp, act *Act, change any) (changed func()) {
	if edit, is := change.(editing); is {
		return d.watchEdits(at, ActID(act.ID), 0, []Subject{edit.subject()})
	}
	if file, is := change.(*File); is && d.deleted(file.InfoHash) { // which sets its rules back to the defaults
		return d.watchEdits(at, ActID(act.ID), 0, []Subject{TorrentSubject(file.InfoHash)})
	}
	return func() {}
}

func (r *Rows) subjects() []Subject {
	subjects := make([]Subject, 0, len(r.Members)+len(r.Torrents))
	for i := range r.Members {
		subjects = append(subjects, Subject{Member: r.Members[i].ID})
	}
	for i := range r.Torrents {
		subjects = append(subjects, TorrentSubject(r.Torrents[i].InfoHash))
	}
	return subjects
}

func (d *Directory) eraseEdits(member model.MemberID) {
	if subject := (Subject{Member: member}); d.policy.Follows(model.LoggedEdits) {
		d.archive.DeleteRange(editsKey(subject, 0), editsKey(subject, d.log.edits.last+1))
	}
}

// scanEdits visits a subject's rows from a command's on. After a restart the archive can be ahead of the machine.
func (d *Directory) scanEdits(subject Subject, from uint64, visit func(number uint64, row *editRow)) error {
	return fsm.Scan(d.archive, editsKey(subject, from-1), editsKey(subject, d.log.edits.last), func(key []byte, row *editRow) bool {
		visit(binary.BigEndian.Uint64(key[len(key)-8:]), row)
		return true
	})
}

// EditsRequest asks for the same page of subjects of each of some acts.
type EditsRequest struct {
	Acts []ActID
	Page
}

// Code implements codec.Value.
func (r *EditsRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Acts)
	r.Page.Code(c)
}

// fieldErased stands for all that an act did to a member who has since been erased.
const fieldErased = "erased_values"

// PastEdit is an edit, and what has become of it.
type PastEdit struct {
	Edit
	AtMs int64
	// Overtaken says that a later act has changed the value, and has not been undone, or that the same act added the row.
	Overtaken bool
}

// Code implements codec.Value.
func (e *PastEdit) Code(c *codec.Coder) {
	e.Edit.Code(c)
	codec.Int(c, &e.AtMs)
	codec.Bool(c, &e.Overtaken)
}

// EditPage is the edits of a page of an act's subjects, with passkeys, and how many subjects the act has.
type EditPage struct {
	Edits    []PastEdit
	Subjects uint64
	asOf     uint64 // the number of the last command
}

// Code implements codec.Value.
func (p *EditPage) Code(c *codec.Coder) {
	codec.Slice(c, &p.Edits)
	codec.Uint(c, &p.Subjects)
	codec.Uint(c, &p.asOf)
}

// ReadEdits returns a page for each act.
var ReadEdits = fsm.Query(60, func(d *Directory, r *EditsRequest) (pages codec.List[EditPage, *EditPage], _ error) {
	if uint64(len(r.Acts))*uint64(max(r.Limit, 1)) > SubjectsPageMax {
		return nil, fsm.Refuse(fsm.Invalid, "more than %d subjects are asked for", SubjectsPageMax)
	}
	for _, act := range r.Acts {
		page, err := d.readEdits(uint64(act), r.Page)
		if err != nil {
			return nil, err
		}
		pages = append(pages, page)
	}
	return pages, nil
}).Since(model.Level4)

func (d *Directory) readEdits(act uint64, wanted Page) (page EditPage, _ error) {
	page.asOf = d.log.edits.last
	var lists []subjectList
	firstPart := map[Subject]uint64{}
	err := fsm.Scan(d.archive, fsm.Key(subjectsPrefix, max(act, 1)-1), fsm.Key(subjectsPrefix, min(act, math.MaxUint64-actPartsMax)+actPartsMax),
		func(_ []byte, list *subjectList) bool {
			if list.number > d.log.edits.last {
				return true
			}
			part := subjectList{number: list.number, atMs: list.atMs}
			for _, subject := range list.subjects {
				if page.Subjects < wanted.After+uint64(wanted.Limit) && firstPart[subject] == 0 {
					firstPart[subject] = list.number
				}
				if page.Subjects++; page.Subjects > wanted.After && page.Subjects-wanted.After <= uint64(wanted.Limit) {
					part.subjects = append(part.subjects, subject)
				}
			}
			lists = append(lists, part)
			return true
		})
	for _, list := range lists {
		for i := 0; i < len(list.subjects) && err == nil; i++ {
			var edits []PastEdit
			edits, err = d.pastEdits(list.subjects[i], &list, lists, firstPart[list.subjects[i]])
			page.Edits = append(page.Edits, edits...)
		}
	}
	return page, err
}

// pastEdits returns what one of an act's parts did to a subject. A field that several parts changed
// has the act's first old value and its last new one in each. first is the number of the first part that names the subject.
func (d *Directory) pastEdits(subject Subject, of *subjectList, parts []subjectList, first uint64) (past []PastEdit, _ error) {
	edits := []Edit{{Subject: subject, Field: FieldAdded}}
	if subject.Member != 0 && !d.valuesOf(subject).exists {
		edits[0].Field = fieldErased
	}
	folded, addedEarlier := map[string]Edit{}, first < of.number
	later := map[string][]ActID{} // by field, the acts whose changes stand
	err := d.scanEdits(subject, min(first, of.number), func(number uint64, row *editRow) {
		if number == first && !slices.Contains(row.edits, Edit{Subject: subject, Field: FieldAdded}) {
			addedEarlier = false
		}
		if number == of.number {
			edits = slices.Clone(row.edits)
		}
		if slices.ContainsFunc(parts, func(part subjectList) bool { return part.number == number }) {
			fold(folded, row.edits)
			return
		}
		for i := 0; i < len(row.edits) && number > of.number && row.act != 0; i++ {
			edit := &row.edits[i]
			acts := later[edit.Field]
			if i := slices.IndexFunc(acts, func(act ActID) bool { return row.undoes != 0 && act-row.undoes < actPartsMax }); i < 0 {
				later[edit.Field] = append(acts, row.act)
			} else if later[edit.Field] = slices.Delete(acts, i, i+1); len(acts) == 1 {
				delete(later, edit.Field)
			}
		}
	})
	for _, edit := range edits {
		overtaken := addedEarlier || later[edit.Field] != nil || edit.Field == FieldAdded && len(later) > 0
		past = append(past, PastEdit{cmp.Or(folded[edit.Field], edit), of.atMs, overtaken})
	}
	return past, err
}

func fold(byField map[string]Edit, later []Edit) {
	for _, edit := range later {
		if first, changed := byField[edit.Field]; changed {
			edit.Old = first.Old
		}
		byField[edit.Field] = edit
	}
}
