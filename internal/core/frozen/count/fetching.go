package count

// fetching tells a download from a recheck, from feature level 3. Both raise left and bring it back
// to zero, and the downloaded of a peer that has been complete may still show its first download.
type fetching int64

const (
	// unsure is the state of a complete peer, and of one that has not been seen to fetch or to lose anything.
	unsure fetching = iota
	fetched
	// rechecking peers have fetched nothing since they were complete.
	rechecking
)

// noteFetching follows an announce that has counted downloaded bytes, or none, and reports whether it has finished a download.
func (r *Record) noteFetching(before Summary, downloaded int64) (finished bool) {
	switch down := r.counter.marks.down; {
	case downloaded > 0 || down > 0 && down != before.marks.down:
		r.fetching = fetched
	case before.left == 0:
		r.fetching = rechecking
	}
	if r.left() == 0 {
		finished, r.fetching = before.left > 0 && r.fetching == fetched, unsure
	}
	return finished
}

// Rechecking reports whether the peer lacks what it has had, and has fetched nothing since.
func (s Summary) Rechecking() bool { return s.fetching == rechecking }
