package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	v2 "github.com/lanternhold/lanternhold/internal/core/judge/v2"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 4 the ledger keeps what would make a record grow: the free copies of each downloader, and the holds.

// FreeCopyPPMMax is the most, in millionths of a copy, that one downloader's free downloads back for one member.
const FreeCopyPPMMax = v2.FreeCopyPPMMax

// CopyPPM returns how much of a copy one of a finding's Free parts asks for.
func CopyPPM(f *evidence.Finding, part *evidence.Part) int64 { return v2.CopyPPM(f, part) }

// EarlierCopyPPM returns what the record itself remembers of a downloader, from before feature level 4.
func (r *Record) EarlierCopyPPM(downloader model.MemberID) int64 {
	return r.v2.EarlierCopyPPM(downloader)
}

// Owed returns the backed bytes that wait because credit is stopped.
func (r *Record) Owed() int64 { return r.v2.Owed() }
