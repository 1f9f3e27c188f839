package query

import (
	"bytes"
	"hash/crc32"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Action is what a request's path asks for.
type Action uint8

// The actions.
const (
	ActionNone Action = iota // the path is not the tracker's
	ActionAnnounce
	ActionScrape
)

// Target is a request's path and query, taken apart.
type Target struct {
	Action  Action
	Passkey model.Passkey
	Query   []byte // points into the input
}

// ParseTarget reads /PASSKEY/announce?QUERY, /announce/PASSKEY?QUERY or /announce?passkey=PASSKEY&QUERY,
// or the same for scrape. Any prefix may come first, and the action may end in .php. Any other path has
// ActionNone and no error. The error, a *FieldError, is for an action whose passkey is absent or malformed.
func ParseTarget(target []byte) (Target, error) {
	var t Target
	path, rawQuery, _ := bytes.Cut(target, []byte("?"))
	path, last := cutLast(bytes.TrimRight(path, "/"))
	_, passkey := cutLast(path)
	t.Action = actionNamed(last)
	if t.Action == ActionNone {
		t.Action, passkey = actionNamed(passkey), last
	}
	if t.Action == ActionNone {
		return t, nil
	}
	t.Query = rawQuery
	err := t.Passkey.UnmarshalText(passkey)
	if err == nil {
		return t, nil
	}
	for pair := range bytes.SplitSeq(rawQuery, []byte("&")) {
		if value, found := bytes.CutPrefix(pair, []byte("passkey=")); found {
			err = t.Passkey.UnmarshalText(value)
			break
		}
	}
	if err != nil {
		return t, &FieldError{Field: "passkey", Problem: err.Error()}
	}
	return t, nil
}

// URL returns Announce.URL from the hash of a request's Host, which is zero if it had none.
func URL(host uint32, target []byte) uint32 {
	if host == 0 {
		return 0
	}
	path, _, _ := bytes.Cut(target, []byte("?"))
	return crc32.Update(host, crc32.IEEETable, path) | 1
}

func cutLast(path []byte) (before, segment []byte) {
	slash := bytes.LastIndexByte(path, '/')
	return path[:max(0, slash)], path[slash+1:]
}

func actionNamed(segment []byte) Action {
	switch string(segment) {
	case "announce", "announce.php":
		return ActionAnnounce
	case "scrape", "scrape.php":
		return ActionScrape
	}
	return ActionNone
}
