// Package holdreason says why upload is held, in terms that its member may be told.
//
// A verdict's own reason is finer. Reasons share a code here wherever the difference would show that a witness came, what
// an audit found, or whose piece is awaited. A sentence stays true for as long as the bytes are held.
package holdreason

import (
	"fmt"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
)

// Code is stored, and sites go by its text form, so neither a number nor a name is ever reused.
type Code uint8

// The codes.
const (
	// NotBacked is for bytes that were held before reasons were kept.
	NotBacked Code = iota
	DownloadsAwaited
	MoreThanDownloaded
	SwarmMismatch
	ProofAwaited
	DownloadsNotCounted
	OwnTransfer
	ImpossibleSpeed
	TrackerOutage
	CreditStopped
)

// OnlyStaff is what releases bytes that no download will.
const OnlyStaff = "Only the site's staff can release it."

var texts = [...]struct{ name, reason, release string }{
	NotBacked: {"not_backed", "No download that the tracker knows of accounts for this upload.",
		"It is released if a download of that time is still reported. Otherwise only the site's staff can release it."},
	DownloadsAwaited: {"downloads_awaited", "When this upload was judged, the downloads that would account for it had not been reported.",
		"It is released once they are reported and confirmed, which usually takes a few hours. If it stays for days, ask the site's staff."},
	MoreThanDownloaded: {"more_than_downloaded", "This is more than the torrent's members reported downloading at that time.",
		"It is released if more download of that time is reported. Upload to peers from another tracker, DHT or peer exchange earns nothing here."},
	SwarmMismatch: {"swarm_mismatch", "The uploads and downloads that this torrent's members reported do not confirm this upload.",
		"It is released once the tracker can tell which uploads were real. Seeding as usual helps with that."},
	ProofAwaited: {"proof_awaited", "This upload waits until the tracker can confirm that the torrent's data was really exchanged.",
		"Keep seeding the torrent, and let every peer from this tracker connect. It is released once that is confirmed."},
	DownloadsNotCounted: {"downloads_not_counted", "The downloads that would account for this upload are of a kind that earns no more credit.",
		"It is released if other download of that time is reported. Otherwise only the site's staff can release it."},
	OwnTransfer:     {"own_transfer", "This upload went to another client of your own, which earns no credit.", OnlyStaff},
	ImpossibleSpeed: {"impossible_speed", "Your clients reported a speed that no line has, as a faulty one can.", OnlyStaff},
	TrackerOutage: {"tracker_outage", "The tracker was down or overloaded, and may have missed the downloads that would account for this upload.",
		"It is released if they are still reported. Otherwise only the site's staff can release it."},
	CreditStopped: {"credit_stopped", "This account's credit is stopped.", "Ask the site's staff."},
}

// Count is one more than the highest code.
const Count = Code(len(texts))

// Of returns the code for a verdict's reason.
func Of(hold evidence.Hold) Code {
	switch hold {
	case evidence.HoldWaiting:
		return DownloadsAwaited
	case evidence.HoldUnreceived, evidence.HoldUnassigned:
		return MoreThanDownloaded
	case evidence.HoldGap, evidence.HoldBlamed, evidence.HoldRecord:
		return SwarmMismatch
	case evidence.HoldUnproved, evidence.HoldUnverified, evidence.HoldTiming, evidence.HoldStorm:
		return ProofAwaited
	case evidence.HoldFree, evidence.HoldUncharged:
		return DownloadsNotCounted
	case evidence.HoldOwnTransfer:
		return OwnTransfer
	case evidence.HoldImpossible:
		return ImpossibleSpeed
	case evidence.HoldOverload:
		return TrackerOutage
	case evidence.HoldNone:
	}
	return NotBacked
}

func (c Code) String() string { return texts[c].name }

// Reason says why the bytes are held.
func (c Code) Reason() string { return texts[c].reason }

// Release says what would release them.
func (c Code) Release() string { return texts[c].release }

// MarshalText implements encoding.TextMarshaler.
func (c Code) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Code) UnmarshalText(text []byte) error {
	var names []string
	for code := range Count {
		if names = append(names, code.String()); code.String() == string(text) {
			*c = code
			return nil
		}
	}
	return fmt.Errorf("%.40q is not one of %s", text, strings.Join(names, ", "))
}

// Set has a bit for each code.
type Set uint32

// Has reports whether a code is in the set.
func (s Set) Has(c Code) bool { return s&(1<<c) != 0 }

// With returns the set with one more code.
func (s Set) With(c Code) Set { return s | 1<<c }
