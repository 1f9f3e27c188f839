package downloads

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// unheard sums, from level 3, the leechers that went silent and were retired before they can have finished.
// A client that has lost the tracker goes on with the peers that it has.
type unheard struct {
	// left is what they lacked at atMs, had they kept to bytesPerHour.
	left, bytesPerHour, atMs int64
	// faster is the part of left that has explained claims beyond that rate.
	faster int64
}

const msPerHour = 3_600_000

func (u *unheard) Code(c *codec.Coder) {
	if codec.Int(c, &u.left); u.left != 0 {
		codec.Int(c, &u.bytesPerHour)
		codec.Int(c, &u.atMs)
		codec.Int(c, &u.faster)
	}
}

// at returns u as it is at a later time.
func (u unheard) at(atMs int64) unheard {
	u.left, u.atMs = u.left-model.Scale(u.bytesPerHour, max(0, atMs-u.atMs), msPerHour), atMs
	if u.left <= 0 {
		return unheard{}
	}
	return u
}

func (u *unheard) add(d *Downloader, nowMs int64) {
	own := unheard{left: d.Left, bytesPerHour: model.Scale(d.Arrived, msPerHour, max(1, d.LengthMs())), atMs: d.ToMs}.at(nowMs)
	if own.bytesPerHour > 0 {
		*u = u.at(nowMs)
		*u = unheard{model.Add(u.left, own.left), model.Add(u.bytesPerHour, own.bytesPerHour), nowMs, u.faster}
	}
}

// Unheard returns what such leechers may have taken for a window's claims. That is twice their rate, and more if
// more is unexplained, for as long as they lack it. It is called once for each window.
func (s *State) Unheard(in *evidence.Inputs, unexplained int64) int64 {
	u := &s.unheard
	*u = u.at(in.Window.ToMs)
	usual := model.Scale(u.bytesPerHour, 2*max(in.Policy.WindowMs, in.Policy.IntervalMs), msPerHour)
	more := max(0, min(unexplained-usual, u.left-u.faster))
	u.faster += more
	return usual + more
}
