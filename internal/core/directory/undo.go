package directory

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// reasonUndone is what clients are told of a torrent whose import was undone.
const reasonUndone = "its import was undone"

const rereadsMax = 5

// Undo sets back what an act changed, but for the values that have changed since. Rows are never removed, so a member
// that the act added is disabled, and a torrent is deleted. An undo is an act too, and so can be undone.
//
// Like an import it goes in chunks, which are the same in every attempt. If it fails some may be in, and it can be run again.
func Undo(caller fsm.Caller, act Act, undone ActID) error {
	for part, subjects, rereads := uint64(0), uint64(1), 0; part*chunkRows < subjects; {
		chunk := reversal{act: act, undone: undone, first: part == 0}
		chunk.act.ID += part
		for after := part * chunkRows; after < min(subjects, (part+1)*chunkRows); after += SubjectsPageMax {
			pages, err := ReadEdits.Call(caller, fsm.Directory, &EditsRequest{[]ActID{undone}, Page{after, SubjectsPageMax}})
			if err != nil {
				return err
			}
			if subjects = pages[0].Subjects; subjects == 0 {
				return undone.Unknown()
			}
			chunk.edits, chunk.asOf = append(chunk.edits, pages[0].Edits...), cmp.Or(chunk.asOf, pages[0].asOf)
		}
		answer, err := revert.Call(caller, fsm.Directory, &chunk)
		switch {
		case err != nil:
			return err
		case answer.Admitted:
			part, rereads = part+1, 0
		case rereads == rereadsMax:
			return fmt.Errorf("%w: the rows to undo keep changing", fsm.ErrUnavailable)
		default:
			rereads++
		}
	}
	return nil
}

type reversal struct {
	act    Act
	undone ActID
	edits  []PastEdit
	asOf   uint64
	first  bool // only an undo's first chunk is logged
}

func (r *reversal) Code(c *codec.Coder) {
	r.act.Code(c)
	r.undone.Code(c)
	codec.Slice(c, &r.edits)
	codec.Uint(c, &r.asOf)
	codec.Bool(c, &r.first)
}

// revert does not admit a chunk whose subjects have changed since it was read.
var revert = fsm.Command(60, func(d *Directory, at fsm.Stamp, r *reversal) (Admission, error) {
	if ended, refusal := d.outcomeOf(&r.act); ended {
		return Admission{true}, refusal
	}
	var subjects []Subject
	edits := map[Subject][]PastEdit{}
	for _, edit := range r.edits {
		if !edit.Overtaken {
			subjects, edits[edit.Subject] = append(subjects, edit.Subject), append(edits[edit.Subject], edit)
		}
	}
	if d.log.edits.mayHaveChanged(r.asOf, edits) {
		return Admission{}, nil
	}
	subjects = slices.Compact(subjects)
	defer d.watchEdits(at, ActID(r.act.ID), r.undone, subjects)()
	for _, subject := range subjects {
		if err := d.revert(at, subject, edits[subject]); err != nil {
			return Admission{}, err // only the rules can fail, and they come alone
		}
	}
	if d.remember(at, r.act.ID); r.first {
		d.record(at, r.act)
	}
	return Admission{true}, nil
}).Since(model.Level4)

// revert also compares each value, since the cluster changes some by itself, and so does a torrent's file.
func (d *Directory) revert(at fsm.Stamp, subject Subject, edits []PastEdit) error {
	v := d.valuesOf(subject)
	if uploadedAgain := v.torrent.AddedAtMs > edits[0].AtMs; !v.exists || uploadedAgain {
		return nil
	}
	for _, f := range v.fields(subject) {
		for _, edit := range edits {
			if edit.Field == f.name && edit.New == f.text() {
				f.set(edit.Old)
			} else if edit.Field == FieldAdded && (f.name == fieldDisabled || f.name == fieldDeleted) {
				f.set("true")
			}
		}
	}
	return d.store(at, subject, &v)
}

// PreviewImport returns what ImportWhole would do to the local copy, with passkeys. It
// runs the import's own code on a new directory that has only the rows concerned.
func (d *Directory) PreviewImport(rows *Rows) (edits []Edit, _ error) {
	if err := rows.checkAgreement(); err != nil {
		return nil, err
	}
	trial, before := New(d.Policy(), new(fsm.MemoryArchive)), map[Subject]*values{}
	trial.setWriting(true)
	for _, chunk := range rows.chunks() {
		if err := d.copyRows(&chunk, trial, before); err != nil {
			return nil, err
		}
		change := func() error { return trial.importChunk(fsm.Stamp{}, &importChunk{rows: chunk}) }
		if err := trial.carry(fsm.Stamp{}, new(Act), trial.ridersOf(&chunk), change); err != nil {
			return nil, err
		}
	}
	for _, subject := range rows.subjects() {
		if was, is := before[subject], trial.valuesOf(subject); was != nil && *was != is {
			edits = append(edits, editsBetween(subject, *was, is)...)
		}
		delete(before, subject)
	}
	return edits, nil
}

// copyRows checks a chunk, and copies those of its subjects that are not yet in before.
func (d *Directory) copyRows(chunk *Rows, to *Directory, before map[Subject]*values) error {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, subject := range chunk.subjects() {
		if before[subject] != nil {
			continue
		}
		v := d.valuesOf(subject)
		switch before[subject] = &v; {
		case !v.exists:
		case subject.isTorrent:
			to.byHash.add(hashOf(subject.InfoHash[:]), to.torrents.add(v.torrent))
		default:
			to.setPasskey(subject.Member, v.member.Passkey)
			member, _ := to.member(subject.Member) // it was just added
			*member = v.member
		}
		to.setNames(Names{{subject.Member, subject.InfoHash, v.name}})
	}
	return d.check(chunk)
}
