package console

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// casework is the card with the notes and the owner of a member or its case.
type casework struct {
	Visit  *visit
	Member model.MemberID
	api.NoteList
	// Owners is empty on a page that does not assign the case.
	Owners []string
}

// NotesOn returns the card of a member's page.
func (v *visit) NotesOn(member model.MemberID) (casework, error) {
	notes, err := run(v, api.ListNotes, &api.MemberRef{ID: member})
	return casework{Visit: v, Member: member, NoteList: notes}, err
}

// Casework returns the card of a case's page. An owner whose account is gone stays on offer, so that the list shows the truth.
func (v *visit) Casework(member model.MemberID, owner directory.Owner, notes []directory.CaseNote) casework {
	owners := v.service.Owners()
	if owner.Name != "" && !slices.Contains(owners, owner.Name) {
		owners = append(owners, owner.Name)
	}
	return casework{v, member, api.NoteList{Owner: owner, Notes: notes}, owners}
}

// HasLeft reports whether a case's owner has lost its account, or the role for cases.
func (v *visit) HasLeft(owner string) bool { return !slices.Contains(v.service.Owners(), owner) }

func (v *visit) addNote() error { return v.finish("The note is added.", v.writeNote()) }

func (v *visit) writeNote() error {
	note := api.NewNote{Text: v.field("text"), Case: v.field("case") != ""}
	err := v.bind(&note.MemberRef)
	if err == nil {
		_, err = run(v, api.AddNote, &note)
	}
	return err
}

func (v *visit) removeNote() error {
	_, err := ask(v, api.RemoveNote)
	return v.finish("The note is removed.", err)
}

func (v *visit) assignCase() error {
	assignment := api.CaseAssignment{Owner: new(v.field("owner")), From: new(v.field("from"))}
	err := v.bind(&assignment.MemberRef)
	if err == nil {
		_, err = run(v, api.AssignCase, &assignment)
	}
	notice := "Nobody has the case now."
	if *assignment.Owner != "" {
		notice = "The case is with " + *assignment.Owner + "."
	}
	// Both are one form, so that the next page loses nothing that was typed.
	if err == nil && v.field("text") != "" {
		notice, err = notice+" Your note is added.", v.writeNote()
	}
	return v.finish(notice, err)
}
