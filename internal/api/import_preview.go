package api

import "github.com/lanternhold/lanternhold/internal/core/directory"

// previewEditsMax bounds a reply. The counts cover all.
const previewEditsMax = 1000

// RowCounts says what an import would do to the members or the torrents that it names.
type RowCounts struct {
	Added   int `json:"added"`
	Changed int `json:"changed"`
}

// ImportPreview is what an import would do.
type ImportPreview struct {
	Lines    Imported         `json:"lines"`
	Members  RowCounts        `json:"members"`
	Torrents RowCounts        `json:"torrents"`
	Fields   map[string]int   `json:"changed_fields" help:"How many values of each name would change, such as passkey."`
	Changes  []directory.Edit `json:"changes" help:"Up to 1,000 changes, and then additions. Passkeys and members' names are hidden."`
}

// Add counts a further part of the same import.
func (p *ImportPreview) Add(part *ImportPreview) {
	p.Lines.Add(part.Lines)
	p.Members = RowCounts{p.Members.Added + part.Members.Added, p.Members.Changed + part.Members.Changed}
	p.Torrents = RowCounts{p.Torrents.Added + part.Torrents.Added, p.Torrents.Changed + part.Torrents.Changed}
	for name, count := range part.Fields {
		p.Fields[name] += count
	}
	p.Changes = firstEdits(append(p.Changes, part.Changes...))
}

// firstEdits puts changes before additions, since they are what can do harm.
func firstEdits(edits []directory.Edit) (first []directory.Edit) {
	for _, additions := range []bool{false, true} {
		for _, edit := range edits {
			if (edit.Field == directory.FieldAdded) == additions && len(first) < previewEditsMax {
				first = append(first, edit.Shown())
			}
		}
	}
	return first
}

// PreviewImport is a dry run of Import.
var PreviewImport = operation("import.dry_run", "POST /v1/import/dry-run", ScopeManage, "Check an import and say what it would add and change. Nothing changes.",
	func(c call, r *Lines) (ImportPreview, error) {
		in, err := c.readImport(r)
		if err != nil {
			return ImportPreview{}, err
		}
		edits, err := c.Directory.PreviewImport(&in.rows)
		preview := ImportPreview{Lines: in.counts, Fields: map[string]int{}, Changes: firstEdits(edits)}
		for i, edit := range edits {
			counts := &preview.Torrents
			if edit.Member != 0 {
				counts = &preview.Members
			}
			if edit.Field == directory.FieldAdded {
				counts.Added++
			} else if preview.Fields[edit.Field]++; i == 0 || edits[i-1].Subject != edit.Subject {
				counts.Changed++
			}
		}
		return preview, err
	}, bodyUpTo(LinesBytesMax), readOnly)
