package sealing

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/score"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// A window that converts a scorer state of version 1 needs its torrent's recorded windows. From level 4 it
// waits for them if they cannot be read, for up to a horizon, and the other torrents' windows go on.

// UnreadHistory names the torrents whose history could not be read.
type UnreadHistory struct {
	Torrents []model.InfoHash
	// All stands for every torrent whose window would wait for it.
	All bool
}

// DueRequest asks for the windows that are due, apart from those that wait for some history.
type DueRequest struct {
	UnreadHistory
	// Part asks for so few that their seals hold announces up only briefly.
	Part bool
}

// Code implements codec.Value.
func (r *DueRequest) Code(c *codec.Coder) {
	codec.Slice(c, &r.Torrents)
	codec.Flags(c, &r.All, &r.Part)
}

func (u *UnreadHistory) has(hash model.InfoHash) bool {
	return u.All || slices.Contains(u.Torrents, hash)
}

// awaitsHistory reports whether a window is not to be sealed without the history that it may need.
func (s *Sealer) awaitsHistory(draft *window.Draft) bool {
	return s.Policy.Follows(model.RivalsHeard) && score.Converts(&draft.Inputs) && draft.Window.ToMs > s.Clock.Ago(s.Policy.HorizonMs())
}
