package console

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// logTarget is what an entry of the audit log is about. At most one field is set.
type logTarget struct {
	Member   model.MemberID
	InfoHash *model.InfoHash
	Text     string
}

// targetOf reads the API path that an entry names.
func targetOf(path string) logTarget {
	path, _, _ = strings.Cut(strings.TrimPrefix(path, "/v1/"), "?")
	kind, rest, _ := strings.Cut(path, "/")
	name, _, _ := strings.Cut(rest, "/")
	var hash model.InfoHash
	id, notNumber := strconv.ParseUint(name, 10, 64)
	notHash := hash.UnmarshalText([]byte(name))
	switch {
	case kind == "members" && notNumber == nil:
		return logTarget{Member: model.MemberID(id)}
	case kind == "torrents" && notHash == nil:
		return logTarget{InfoHash: &hash}
	case kind == "witness-machines" && notNumber == nil:
		return logTarget{Text: "witness machine " + name}
	}
	return logTarget{Text: strings.NewReplacer("/", " ", "-", " ").Replace(path)}
}

// detailOf spells a request's fields out. Any other detail is a sentence already.
func detailOf(detail string) string {
	var fields map[string]any
	decoder := json.NewDecoder(strings.NewReader(detail))
	decoder.UseNumber()
	if err := decoder.Decode(&fields); err != nil {
		return detail
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		parts = append(parts, fmt.Sprintf("%s: %v", words(name), fields[name]))
	}
	return strings.Join(parts, "; ")
}

// isEveryday reports whether an entry is unlikely to be a blunder. A site adds rows and changes single ones all day.
func isEveryday(entry api.LogEntry) bool {
	added := map[directory.Subject]bool{}
	for _, edit := range entry.Changes {
		added[edit.Subject] = added[edit.Subject] || edit.Field == directory.FieldAdded
	}
	bySite := strings.HasPrefix(entry.Actor, string(directory.HolderSite)+":")
	return !slices.ContainsFunc(entry.Changes, func(edit directory.Edit) bool {
		return !bySite || !added[edit.Subject] && (edit.SetsPrice() || entry.Changed > 1 || edit.Subject == directory.Subject{})
	})
}
