package api

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// LogListing asks for a page of the audit log.
type LogListing struct {
	After uint64 `query:"after" help:"The n of the last entry already read."`
	Last  uint16 `query:"last" help:"Start this many entries before the end instead."`
	Brief bool   `query:"brief" help:"Leave out changes to members, torrents and the site's settings. The rest are numbered on their own."`
}

// LogEntry is one line of the audit log.
type LogEntry struct {
	directory.LogEntry
	Change  directory.ActID  `json:"change,omitempty" help:"The id by which to list or undo its changes. It is absent if it has none."`
	Changed uint64           `json:"changed,omitempty" help:"How many members and torrents it changed. The settings count as one."`
	Changes []directory.Edit `json:"changes,omitempty" help:"The old and new values of the first five."`
}

// LogPage is part of the audit log, oldest first, and the whole log's length.
type LogPage struct {
	Entries []LogEntry `json:"entries"`
	Length  uint64     `json:"length"`
}

// AuditLog pages through the audit log.
var AuditLog = operation("audit_log", "GET /v1/audit-log", ScopeAdmin, "Who changed what, oldest first, until an empty page.",
	func(c call, r *LogListing) (LogPage, error) {
		read, page := directory.ReadLog, directory.Page{After: r.After, Limit: directory.LogPageMax}
		if r.Brief {
			read = directory.ReadBriefLog
		}
		if r.Last > 0 {
			end, err := read.Call(c.Cluster, fsm.Directory, &directory.Page{})
			if err != nil {
				return LogPage{}, err
			}
			page.After = end.Length - min(end.Length, uint64(r.Last))
		}
		log, err := read.Call(c.Cluster, fsm.Directory, &page)
		if err != nil {
			return LogPage{}, err
		}
		return c.withChanges(log)
	})

func (s *Service) withChanges(log directory.LogPage) (LogPage, error) {
	page := LogPage{Length: log.Length}
	for _, entry := range log.Entries {
		page.Entries = append(page.Entries, LogEntry{LogEntry: entry})
	}
	if s.needRule(model.LoggedEdits) != nil {
		return page, nil //nolint:nilerr // earlier levels keep no changes
	}
	found, err := directory.ReadFirstEdits(s.Cluster, log.Entries)
	for i, edits := range found {
		if entry := &page.Entries[i]; edits.Subjects > 0 {
			entry.Change, entry.Changed, entry.Changes = directory.ActID(entry.ID), edits.Subjects, shownEdits(edits.Edits)
		}
	}
	return page, err
}

// needRule refuses a request until the cluster follows a rule.
func (s *Service) needRule(rule model.Rule) error {
	if new(s.Directory.Policy()).Follows(rule) {
		return nil
	}
	return fsm.Refuse(fsm.Conflict, "this needs feature level %d, which the cluster has once every node is upgraded", rule)
}

func shownEdits(edits []directory.PastEdit) (shown []directory.Edit) {
	for _, edit := range edits {
		shown = append(shown, edit.Shown())
	}
	return shown
}

// ChangeRef names an entry of the audit log that has changes.
type ChangeRef struct {
	Change directory.ActID `path:"change" arg:"" help:"The id in the audit log's column change."`
}

// ChangeListing asks for a page of an entry's changes.
type ChangeListing struct {
	ChangeRef
	After uint64 `query:"after" help:"The previous page's next."`
}

// ChangeList is a page of an entry's changes.
type ChangeList struct {
	Change       directory.ActID  `json:"change"`
	Changed      uint64           `json:"changed" help:"How many members and torrents it changed. The settings count as one."`
	Next         uint64           `json:"next"`
	Changes      []directory.Edit `json:"changes"`
	ChangedSince []directory.Edit `json:"changed_since,omitempty" help:"Those of them that were undone or changed again, which an undo leaves alone."`
}

// ListChanges pages through what an entry changed.
var ListChanges = operation("changes.list", "GET /v1/changes/{change}", ScopeAdmin,
	"The old and new values of one entry of the audit log, until an empty page. Passkeys and members' names are hidden.",
	func(c call, r *ChangeListing) (ChangeList, error) {
		page, err := c.edits(r.Change, directory.Page{After: r.After, Limit: directory.SubjectsPageMax})
		if err == nil && page.Subjects == 0 {
			err = r.Change.Unknown()
		}
		next := min(page.Subjects, min(page.Subjects, r.After)+directory.SubjectsPageMax)
		overtaken := slices.DeleteFunc(slices.Clone(page.Edits), func(edit directory.PastEdit) bool { return !edit.Overtaken })
		return ChangeList{r.Change, page.Subjects, next, shownEdits(page.Edits), shownEdits(overtaken)}, err
	})

func (s *Service) edits(act directory.ActID, page directory.Page) (directory.EditPage, error) {
	if err := s.needRule(model.LoggedEdits); err != nil {
		return directory.EditPage{}, err
	}
	pages, err := directory.ReadEdits.Call(s.Cluster, fsm.Directory, &directory.EditsRequest{Acts: []directory.ActID{act}, Page: page})
	if err != nil {
		return directory.EditPage{}, err
	}
	return pages[0], nil
}

// UndoRequest asks for an entry's changes to be set back.
type UndoRequest struct {
	ChangeRef
	Reason string `json:"reason" help:"Why. It goes into the audit log."`
}

// Undone is what an undo did.
type Undone struct {
	Restored  uint64          `json:"restored" help:"The members and torrents of which a value was set back. The settings count as one."`
	LeftAlone uint64          `json:"left_alone" help:"Those of which none was, because they have changed since."`
	Change    directory.ActID `json:"change,omitempty" help:"The id of the undo's own changes."`
}

// Undo sets back an import or a change.
var Undo = operation("changes.undo", "POST /v1/changes/{change}/undo", ScopeAdmin,
	"Set back an import, or a change of a member, a torrent, the settings or the policy. Values that have changed since are left alone.",
	func(c call, r *UndoRequest) (undone Undone, _ error) {
		original, err := c.edits(r.Change, directory.Page{})
		if err == nil {
			err = directory.CheckText("reason", r.Reason, 0, directory.ReasonBytesMax)
		}
		if err != nil {
			return undone, err
		}
		defer c.unlistSince(c.unlistedBefore())
		if err := c.catchUpAfter(directory.Undo(&overlapper{Caller: c.background()}, c.act, r.Change)); err != nil {
			return undone, err
		}
		own, err := c.edits(directory.ActID(c.act.ID), directory.Page{})
		if err != nil {
			return undone, err
		}
		if undone.Restored, undone.LeftAlone = own.Subjects, original.Subjects-min(own.Subjects, original.Subjects); own.Subjects > 0 {
			undone.Change = directory.ActID(c.act.ID)
		}
		return undone, c.tellLedgers()
	}, slow)
