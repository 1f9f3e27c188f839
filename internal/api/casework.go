package api

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/upkeep"
)

// NoteList is staff's notes on a member, and the owner that it was last given.
type NoteList struct {
	directory.Owner
	Notes []directory.CaseNote `json:"notes" help:"Oldest first."`
}

// NewNote is a note on a member. The audit log leaves its text out, so that an erasure can remove it.
type NewNote struct {
	MemberRef
	Text string `json:"text" arg:"" required:"" secret:"" help:"Up to 2,000 bytes, on one line or several. Only staff see it."`
	Case bool   `json:"case,omitempty" help:"The note is on the member's whole case, so it outlasts this member's erasure."`
}

// NoteRef names a note.
type NoteRef struct {
	MemberRef
	Note uint64 `path:"note" arg:"" help:"The note's id."`
}

// CaseAssignment names the owner of a member's case.
type CaseAssignment struct {
	MemberRef
	Owner *string `json:"owner" help:"A staff account's name, or an empty text for nobody. It must be given."`
	From  *string `json:"from,omitempty" help:"The owner that you saw, or an empty text for nobody. The request is refused if the case has changed hands since."`
}

// The operations on notes and owners. Both stay with a member when its case ends, and show again in its next.
var (
	ListNotes = operation("cases.notes", "GET /v1/members/{id}/notes", ScopeReview, "Staff's notes on a member.",
		func(c call, r *MemberRef) (NoteList, error) {
			_, err := c.Directory.Member(r.ID)
			return c.notesOn(r.ID), err
		}, in(rowsRoom))
	AddNote = operation("cases.note", "POST /v1/members/{id}/notes", ScopeModerate, "Add a note to a member. The others of its case keep a copy.",
		func(c call, r *NewNote) (Done, error) { return done(c.addNote(r)) })
	RemoveNote = operation("cases.remove_note", "DELETE /v1/members/{id}/notes/{note}", ScopeModerate, "Remove a note.",
		func(c call, r *NoteRef) (Done, error) {
			if err := c.needRule(model.CaseNotes); err != nil {
				return done(err)
			}
			for _, note := range c.Directory.NotesOn(r.ID) {
				if note.ID == r.Note { // its text stays out, as when it was added
					c.act.Detail = fmt.Sprintf("The note of %s, from %s", note.Actor, upkeep.Time(note.AtMs))
				}
			}
			return done(do(c, directory.RemoveNote, &directory.CaseNote{Member: r.ID, ID: r.Note}))
		})
	AssignCase = operation("cases.assign", "PUT /v1/cases/{id}/owner", ScopeModerate, "Say who works the case that a member is in.",
		func(c call, r *CaseAssignment) (Done, error) { return done(c.assignCase(r)) })
)

func (s *Service) notesOn(members ...model.MemberID) NoteList {
	return NoteList{s.Directory.OwnerOf(members...), s.Directory.NotesOn(members...)}
}

// Account is the name by which a principal can own a case, or empty for a token.
func (p *Principal) Account() string {
	if p.Role == "" {
		return ""
	}
	return strings.TrimPrefix(p.Name, string(directory.HolderStaff)+":")
}

// Owners lists the accounts that may work cases.
func (s *Service) Owners() []string {
	names := []string{operatorName}
	for _, account := range s.Directory.Credentials(directory.HolderStaff) {
		if slices.Contains(roles[account.Role], ScopeModerate) && !s.hasExpired(&account) {
			names = append(names, account.Name)
		}
	}
	return names
}

func (c call) assignCase(r *CaseAssignment) error {
	if r.Owner == nil {
		return invalid("owner", "is required; an empty one means nobody")
	}
	if *r.Owner != "" && !slices.Contains(c.Owners(), *r.Owner) {
		return invalid("owner", "%.100q is no moderator's or admin's account", *r.Owner)
	}
	_, unknown := c.Directory.Member(r.ID)
	if err := cmp.Or(unknown, c.needRule(model.CaseNotes)); err != nil {
		return err
	}
	members, err := c.fellowsOf(r.ID)
	if err != nil {
		return err
	}
	return do(c, directory.AssignCase, &directory.Assignment{Members: members, Owner: *r.Owner, From: r.From})
}

// fellowsOf returns the members of the case that a member is in, or that member alone.
func (s *Service) fellowsOf(member model.MemberID) ([]model.MemberID, error) {
	groups, delay, err := s.caseGroups()
	if i := indexOfCase(groups, member); i >= 0 {
		return membersOf(groups[i]), cmp.Or(err, delay.failure())
	}
	return []model.MemberID{member}, cmp.Or(err, delay.failure())
}

// noteCopiesMax keeps one note on a huge case from using up the room for all.
const noteCopiesMax = 200

func (c call) addNote(r *NewNote) error {
	note := directory.CaseNote{Member: r.ID, Actor: c.who.Name, Text: strings.TrimSpace(strings.ReplaceAll(r.Text, "\r\n", "\n"))}
	if err := c.needRule(model.CaseNotes); err != nil {
		return err
	}
	if c.needRule(model.SharedNotes) != nil {
		return do(c, directory.AddNote, &note)
	}
	members, err := c.fellowsOf(r.ID)
	if err != nil {
		return err
	}
	others := slices.DeleteFunc(members, func(member model.MemberID) bool { return member == r.ID })
	return do(c, directory.AddSharedNote, &directory.SharedNote{CaseNote: note, Members: append(others[:min(len(others), noteCopiesMax-1)], r.ID), OnCase: r.Case})
}

func indexOfCase(groups [][]*party, member model.MemberID) int {
	return slices.IndexFunc(groups, func(group []*party) bool {
		return slices.ContainsFunc(group, func(a *party) bool { return a.Member == member })
	})
}

func membersOf(group []*party) []model.MemberID {
	members := make([]model.MemberID, len(group))
	for i, a := range group {
		members[i] = a.Member
	}
	return members
}

// addCasework gives a case its owner and the number of its notes, and returns those.
func (s *Service) addCasework(c *Case) []directory.CaseNote {
	work := s.notesOn(c.Members...)
	c.Owner, c.NoteCount = work.Owner, len(work.Notes)
	return work.Notes
}
