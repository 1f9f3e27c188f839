package bridge

// freeRows follows a table whose rows make downloads free, such as UNIT3D's personal_freeleeches, so that its
// loss can be told from a change of rules. The tracker does not know why a download is free, so only a bridge
// that has seen a row can miss it.
type freeRows[K comparable] struct {
	// seen holds the members or torrents that have a row, and those that are in lost.
	seen map[K]bool
	// lost holds the tracker's multipliers of those that would be charged for lack of their row.
	lost map[K]Percentages
}

// follow notes one member or torrent, given the last plan's rows.
func (f *freeRows[K]) follow(last *freeRows[K], key K, hasRow bool, tracked, wanted Percentages) {
	lost := !hasRow && last.seen[key] && tracked.DownPercent < wanted.DownPercent
	if !hasRow && !lost {
		return
	}
	if f.seen == nil {
		f.seen, f.lost = map[K]bool{}, map[K]Percentages{}
	}
	if f.seen[key] = true; lost {
		f.lost[key] = tracked
	}
}

func (f *freeRows[K]) removal() removal { return removal{len(f.lost), len(f.seen)} }

// regainedSince reports whether a row is back that an earlier plan had lost.
func (f *freeRows[K]) regainedSince(earlier *freeRows[K]) bool {
	for key := range earlier.lost {
		if _, lost := f.lost[key]; f.seen[key] && !lost {
			return true
		}
	}
	return false
}

// spare leaves the tracker's multipliers as they are, if the row is lost.
func (f *freeRows[K]) spare(key K, wanted *Percentages) {
	if tracked, lost := f.lost[key]; lost {
		*wanted = tracked
	}
}
