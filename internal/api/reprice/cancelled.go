package reprice

import (
	"cmp"
	"sort"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// cancelledPagesMax bounds how much of the audit log a repricing reads to name its multipliers.
const cancelledPagesMax = 20

// CancelledMultiplier is a value that was both set and replaced within a repriced period.
type CancelledMultiplier struct {
	directory.Subject
	Field string `json:"field"`
	Value string `json:"value"`
	model.Period
}

// cancelledMultipliers lists those that the audit log's entries show by themselves, and reports whether that is all.
func (c *Cluster) cancelledMultipliers(period model.Period) (cancelled []CancelledMultiplier, whole bool, _ error) {
	after, err := c.loggedBefore(period.FromMs)
	if err != nil {
		return nil, false, err
	}
	set, whole := map[directory.Edit]CancelledMultiplier{}, true
	added := map[directory.Subject]int64{} // when, since a row can come with other than plain multipliers
	for range cancelledPagesMax {
		log, err := directory.ReadLog.Call(c.Caller, fsm.Directory, &directory.Page{After: after, Limit: directory.LogPageMax})
		edits, unread := directory.ReadFirstEdits(c.Caller, log.Entries)
		if err := cmp.Or(err, unread); err != nil {
			return nil, false, err
		}
		for i, entry := range log.Entries {
			if entry.AtMs > period.ToMs || len(cancelled) >= repricedListedMax {
				return cancelled, whole && entry.AtMs > period.ToMs, nil
			}
			whole = whole && edits[i].Subjects <= directory.FirstSubjects
			for _, past := range edits[i].Edits {
				edit := past.Shown()
				key := directory.Edit{Subject: edit.Subject, Field: edit.Field}
				if earlier, known := set[key]; known {
					earlier.ToMs = entry.AtMs
					cancelled = append(cancelled, earlier)
				} else if addedAtMs := added[edit.Subject]; addedAtMs != 0 && edit.SetsPrice() && !directory.IsPlain(edit.Old) {
					cancelled = append(cancelled, CancelledMultiplier{edit.Subject, edit.Field, edit.Old, model.Period{FromMs: addedAtMs, ToMs: entry.AtMs}})
				}
				if edit.Field == directory.FieldAdded {
					added[edit.Subject] = entry.AtMs
				}
				if edit.SetsPrice() {
					set[key] = CancelledMultiplier{edit.Subject, edit.Field, edit.New, model.Period{FromMs: entry.AtMs}}
				}
			}
		}
		if after += directory.LogPageMax; after >= log.Length {
			return cancelled, whole, nil
		}
	}
	return cancelled, false, nil
}

// pastPart cuts a period off at the present. The directory's clock, which dates the multipliers, may be ahead of this node's.
func (c *Cluster) pastPart(period model.Period) (model.Period, error) {
	nowMs := max(c.NowMs(), period.FromMs)
	log, err := directory.ReadLog.Call(c.Caller, fsm.Directory, &directory.Page{})
	if err == nil && log.Length > 0 {
		log, err = directory.ReadLog.Call(c.Caller, fsm.Directory, &directory.Page{After: log.Length - 1, Limit: 1})
	}
	for _, latest := range log.Entries {
		nowMs = max(nowMs, latest.AtMs)
	}
	return model.Period{FromMs: period.FromMs, ToMs: min(period.ToMs, nowMs)}, err
}

// loggedBefore returns how many entries of the audit log are from before a time.
func (c *Cluster) loggedBefore(atMs int64) (uint64, error) {
	end, err := directory.ReadLog.Call(c.Caller, fsm.Directory, &directory.Page{})
	count := sort.Search(int(end.Length), func(i int) bool {
		var page directory.LogPage
		if err == nil {
			page, err = directory.ReadLog.Call(c.Caller, fsm.Directory, &directory.Page{After: uint64(i), Limit: 1})
		}
		return len(page.Entries) == 0 || page.Entries[0].AtMs >= atMs
	})
	return uint64(count), err
}
