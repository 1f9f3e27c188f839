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

// Target is a request's path and query, taken apart. It points into the input.
type Target struct {
	Action  Action
	Passkey model.Passkey
	Query   []byte
	// lastSegment is what follows the path's last '/', if that is the action or the passkey.
	lastSegment []byte
}

// ParseTarget reads /PASSKEY/announce?QUERY, /announce/PASSKEY?QUERY or /announce?passkey=PASSKEY&QUERY,
// or the same for scrape. Any prefix may come first, and the action may end in .php. A request with a
// ticket is an announce even if its path has lost its last segment. Any other path has
// ActionNone and no error. The error, a *FieldError, is for an action whose passkey is absent or malformed.
func ParseTarget(target []byte) (Target, error) {
	var t Target
	whole, rawQuery, _ := bytes.Cut(target, []byte("?"))
	path, last := cutLast(bytes.TrimRight(whole, "/"))
	_, passkey := cutLast(path)
	inFolder := bytes.HasSuffix(whole, []byte("/"))
	t.Action = actionNamed(last)
	lastIsAction := t.Action != ActionNone
	if !lastIsAction {
		t.Action, passkey = actionNamed(passkey), last
	}
	if t.Action == ActionNone && inFolder && hasTicket(rawQuery) {
		t.Action = ActionAnnounce
	}
	if t.Action == ActionNone {
		return t, nil
	}
	t.Query = rawQuery
	err := t.Passkey.UnmarshalText(passkey)
	if !inFolder && (lastIsAction || err == nil) {
		t.lastSegment = last
	}
	if err == nil {
		return t, nil
	}
	if value := PasskeyParameter(rawQuery); value != nil {
		err = t.Passkey.UnmarshalText(value)
	}
	if err != nil {
		return t, &FieldError{Field: "passkey", Problem: err.Error()}
	}
	return t, nil
}

// PasskeyParameter returns the first value of passkey or torrent_pass in a query, or nil.
func PasskeyParameter(raw []byte) []byte {
	for len(raw) > 0 {
		f, value, rest := nextPair(raw)
		if f == fieldPasskey || f == fieldTorrentPass {
			return value
		}
		raw = rest
	}
	return nil
}

func hasTicket(raw []byte) bool {
	var v values
	if v.split(raw) != nil {
		return false
	}
	return v.receipt(fieldTicket) != model.Receipt{}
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
