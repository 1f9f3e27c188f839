// Package cheat models how members lie to a tracker. The simulator and the swarm of
// real bytes both play these, so that each lie is written once. No node runs it.
package cheat

import (
	"iter"
	"math"
	"math/rand/v2"
)

// Counts is what a reply said of the swarm.
type Counts struct {
	Seeders, Leechers int64
	// OtherLeechers leaves out the peer itself.
	OtherLeechers int64
}

// Span is what a cheat knows of one torrent when it composes an announce.
type Span struct {
	// Ms is the time since the last announce, in which it really moved these bytes.
	Ms, Uploaded, Downloaded int64
	// ToWitnesses is the part of Uploaded that witnesses took.
	ToWitnesses       int64
	Size, PieceLength int64
	// Fresh is set in a release's first day.
	Fresh bool
	// Counts is from the last reply, and Library yields that of each of the member's torrents.
	Counts
	Library iter.Seq[Counts]
	// BytesPerMs is the total rate that this member has chosen to pretend.
	BytesPerMs float64
	Memory     *Memory
	Random     *rand.Rand
}

// Memory is what a tool remembers of one torrent until the client restarts.
type Memory struct {
	// Downloaded is what it has pretended to download.
	Downloaded int64
	owed       int64
	stopped    bool
}

// Lie returns the upload to add to an announce.
type Lie func(*Span) int64

// RingFactor is what a ring multiplies its upload by. With 40% of a swarm in the ring,
// that moves the swarm's mean fivefold.
const RingFactor = 11

// Inflate claims a multiple of what was sent.
func Inflate(factor float64) Lie {
	return func(s *Span) int64 { return int64(float64(s.Uploaded) * (factor - 1)) }
}

// InflateToMembers claims a multiple of what was sent to anyone but a witness.
func InflateToMembers(factor float64) Lie {
	return func(s *Span) int64 { return int64(float64(s.Uploaded-s.ToWitnesses) * (factor - 1)) }
}

// WhileFresh lies only on fresh torrents.
func WhileFresh(lie Lie) Lie {
	return func(s *Span) int64 {
		if !s.Fresh {
			return 0
		}
		return lie(s)
	}
}

// Steady splits the member's pretended rate, with some jitter, over the torrents whose
// counts it likes.
func Steady(likes func(Counts) bool) Lie {
	const jitterLog = 0.3
	return func(s *Span) int64 {
		if !likes(s.Counts) {
			return 0
		}
		liked := 0
		for counts := range s.Library {
			if likes(counts) {
				liked++
			}
		}
		return int64(s.BytesPerMs * math.Exp(jitterLog*s.Random.NormFloat64()) * float64(s.Ms) / float64(max(1, liked)))
	}
}

// Always likes every swarm.
func Always(Counts) bool { return true }

// WithLeechers likes a swarm whose last reply counted another leecher.
func WithLeechers(c Counts) bool { return c.OtherLeechers > 0 }

// between draws uniformly from [low, high).
func (s *Span) between(low, high int64) int64 { return low + s.Random.Int64N(high-low) }
