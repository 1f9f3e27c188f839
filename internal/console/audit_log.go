package console

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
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

// ReasonIn returns the reason of a request that has no body for it.
func (*visit) ReasonIn(target string) string {
	_, query, _ := strings.Cut(target, "?")
	values, _ := url.ParseQuery(query) // what is sound of it is shown
	return values.Get("reason")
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
		if name != "seen" { // which only tells the tracker what staff were shown
			parts = append(parts, fmt.Sprintf("%s: %s", words(strings.TrimSuffix(name, "_ms")), valueOf(name, fields[name])))
		}
	}
	return strings.Join(parts, "; ")
}

// byteFields are those that hold bytes, and do not say so in their names.
var byteFields = []string{"upload", "download", "up_to", "awarded", "after_repricing", "size", "piece_length"}

// valueOf spells out the value of a request's field, or of a changed one.
func valueOf(field string, value any) string {
	if list, isList := value.([]any); isList {
		var items []string
		for _, item := range list {
			items = append(items, valueOf(field, item))
		}
		return strings.Join(items, ", ")
	}
	text := fmt.Sprint(value)
	var hash model.InfoHash
	switch n, notNumber := strconv.ParseInt(text, 10, 64); {
	case field == "torrents" && hash.UnmarshalText([]byte(text)) == nil:
		return short(hash)
	case notNumber != nil:
	case strings.HasSuffix(field, "_ms") && n > 0:
		return duration(n)
	case field == "bytes_per_sec":
		return model.FormatBytes(n) + "/s"
	case strings.Contains(field, "bytes") || slices.Contains(byteFields, field):
		if n < 0 {
			return "−" + model.FormatBytes(-float64(n))
		}
		return model.FormatBytes(n)
	}
	return text
}

// Value is valueOf for the templates.
func (*visit) Value(field string, value any) string { return valueOf(field, value) }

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
