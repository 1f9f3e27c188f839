package storage

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Result says how one try of a draw ended.
type Result string

// A witness reports these results.
const (
	// GoodPiece is a drawn block that was part of a piece with the right hash.
	GoodPiece Result = "good_piece"
	// Junk is a whole piece with the wrong hash, from an endpoint that only this member announces.
	Junk Result = "junk"
	// NoAnswer, Choked and Unfinished are the kinds of silence: no connection, no leave to ask, and no piece to check.
	NoAnswer   Result = "no_answer"
	Choked     Result = "choked"
	Unfinished Result = "unfinished"
)

// The cluster finds these by itself.
const (
	// PassedLately needs no witness, since the same torrent has passed within a day.
	PassedLately Result = "passed_lately"
	// NoFile is a torrent without piece hashes.
	NoFile Result = "no_file"
	// NotSeeding, NoWitness and Busy make a draw wait. Busy is another audit of that member and torrent, or a storm, and never ends a draw.
	NotSeeding Result = "not_seeding"
	NoWitness  Result = "no_witness"
	Busy       Result = "busy"
)

// IsSilence reports whether a witness went, and learnt nothing.
func (r Result) IsSilence() bool { return r == NoAnswer || r == Choked || r == Unfinished }

// IsReported reports whether it is a witness's.
func (r Result) IsReported() bool { return r == GoodPiece || r == Junk || r.IsSilence() }

// Outcome says how a draw ended.
type Outcome string

// The outcomes. Only a pass earns the stake, and only a failure counts toward being unproven.
const (
	Open   Outcome = "open"
	Passed Outcome = "passed"
	Failed Outcome = "failed"
	Lapsed Outcome = "lapsed"
)

// retryIntervals is the mean pause after each silence, and the next one fails the draw. The short
// ones suit a busy client, and the long ones a client that is deaf for part of each day. Chosen.
var retryIntervals = [...]int64{2, 8, 32, 48}

const (
	// A draw that cannot be tried is looked at again, at first soon and then every waitIntervalsMax. It ends after waitsMax
	// looks, which is about three days. They are counted, so that an outage uses up none.
	waitIntervalsMax = 2
	waitsMax         = 80
	// resumesMax is derived: that many tries bring 16 MiB at a kilobyte a second.
	resumesMax = 16
)

// Draw is one torrent that stands for a stake of seeding time.
type Draw struct {
	// N counts the member's draws from 1.
	N        uint64
	InfoHash model.InfoHash
	StakeMs  int64
	// Silences counts its tries that ended so.
	Silences uint8
}

// Code implements codec.Value.
func (d *Draw) Code(c *codec.Coder) {
	codec.Uint(c, &d.N)
	d.InfoHash.Code(c)
	codec.Int(c, &d.StakeMs)
	codec.Uint(c, &d.Silences)
}

// take counts a result. One that makes a draw wait is taken only once it has waited long enough.
func (d *Draw) take(result Result) Outcome {
	switch {
	case result == GoodPiece, result == PassedLately:
		return Passed
	case result == Junk, result == NotSeeding && d.Silences > 0:
		return Failed
	case !result.IsSilence():
		return Lapsed
	}
	if d.Silences++; int(d.Silences) > len(retryIntervals) {
		return Failed
	}
	return Open
}

// Schedule says when an open draw is looked at next.
type Schedule struct {
	DueAtMs int64
	// clashes counts the looks that found it Busy, and waits the others.
	waits, clashes uint8
	// Resumes counts the tries that brought part of the piece.
	Resumes uint8
}

// Code implements codec.Value.
func (s *Schedule) Code(c *codec.Coder) {
	codec.Int(c, &s.DueAtMs)
	codec.Uint(c, &s.waits)
	codec.Uint(c, &s.clashes)
	codec.Uint(c, &s.Resumes)
}

// Wait puts the draw off if the result is an obstacle that may yet go away, and reports whether it did.
func (s *Schedule) Wait(result Result, atMs, intervalMs int64) bool {
	switch {
	case result == Busy:
		s.clashes = min(s.clashes+1, waitsMax)
	case (result == NotSeeding || result == NoWitness) && s.waits < waitsMax:
		s.waits++
	default:
		return false
	}
	s.DueAtMs = atMs + min(int64(s.waits+s.clashes)*intervalMs/8, waitIntervalsMax*intervalMs)
	return true
}

// Resume follows a try that has brought more of the piece, which is no silence. It reports whether the next may go on at once.
func (s *Schedule) Resume(atMs int64) bool {
	if s.Resumes == resumesMax {
		return false
	}
	s.Resumes, s.clashes, s.DueAtMs = s.Resumes+1, 0, atMs
	return true
}

// Retry follows a silence that has left the draw open.
func (s *Schedule) Retry(d *Draw, atMs, intervalMs int64, random uint64) {
	s.DueAtMs = atMs + jitter(retryIntervals[d.Silences-1]*intervalMs, random)
}

// jitter returns from a half to one and a half times a period.
func jitter(ms int64, random uint64) int64 { return ms/2 + int64(random%uint64(ms)) }
