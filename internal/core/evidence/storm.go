package evidence

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// WholeCopy is one copy of a torrent in the units of Progress.
const WholeCopy = 1 << 15

// Storm is what a swarm with fixed neighbours adds to a window's inputs. One window gets
// the whole record, once the storm's traffic has died down. The windows before it get a
// Storm without members, which says that the record is still to come.
type Storm struct {
	StartMs int64
	// Members is in order of arrival. Pairs and Progress name them by their index in it.
	Members []model.MemberID
	// The first Founders were there before StartMs, and may all know each other.
	Founders int
	Pairs    []Pair
	// Progress is in order of time, and has at least one entry for each member.
	Progress []Progress
	// Toured is set if it began at feature level 3, so that tours could ask all its members for a piece. Code leaves it out.
	Toured bool
}

// Pending reports whether the record is still to come.
func (s *Storm) Pending() bool { return s != nil && len(s.Members) == 0 }

// StormPages is a record's Pairs and Progress as a shard keeps them. They reach a hundred megabytes, so it
// leaves joining them to whoever encodes the inputs. No page changes.
type StormPages struct {
	Pairs    [][]Pair
	Progress [][]Progress
}

// Bytes estimates the size of their encoding.
func (p *StormPages) Bytes() (bytes int) {
	const pairBytes, progressBytes = 6, 16
	for _, page := range p.Pairs {
		bytes += pairBytes * len(page)
	}
	for _, page := range p.Progress {
		bytes += progressBytes * len(page)
	}
	return bytes
}

// Join completes a record.
func (p *StormPages) Join(s *Storm) {
	s.Pairs, s.Progress = slices.Concat(p.Pairs...), slices.Concat(p.Progress...)
}

// Code implements codec.Value. None of the lists' items ever changes.
func (s *Storm) Code(c *codec.Coder) {
	codec.Int(c, &s.StartMs)
	codec.Immutable(c, &s.Members)
	codec.Int(c, &s.Founders)
	codec.Immutable(c, &s.Pairs)
	codec.Immutable(c, &s.Progress)
}

// Consistent reports whether the record names only members that it lists.
func (s *Storm) Consistent() bool {
	var highest int64 = -1
	for _, pair := range s.Pairs {
		highest = max(highest, int64(pair[0]), int64(pair[1]))
	}
	for i := range s.Progress {
		highest = max(highest, int64(s.Progress[i].Member))
	}
	return highest < int64(len(s.Members)) && s.Founders >= 0 && s.Founders <= len(s.Members)
}

// Pair is two members who were introduced to each other.
type Pair [2]uint32

// Code implements codec.Value.
func (p *Pair) Code(c *codec.Coder) {
	codec.Uint(c, &p[0])
	codec.Uint(c, &p[1])
}

// Progress is where one member stood at one of its announces.
type Progress struct {
	Member uint32
	// AfterMs is the time since the storm's start.
	AfterMs uint32
	// Uploaded and Downloaded count from that start, in parts of a WholeCopy.
	Uploaded, Downloaded uint32
	// Left is rounded up, so it is zero only for a member that wants nothing.
	Left    uint16
	Stopped bool
}

// Code implements codec.Value.
func (p *Progress) Code(c *codec.Coder) {
	for _, n := range [...]*uint32{&p.Member, &p.AfterMs, &p.Uploaded, &p.Downloaded} {
		codec.Uint(c, n)
	}
	codec.Uint(c, &p.Left)
	codec.Bool(c, &p.Stopped)
}
