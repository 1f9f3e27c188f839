package swarms

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// HotTorrent is a torrent and its recent announce rate.
type HotTorrent struct {
	InfoHash model.InfoHash `json:"info_hash"`
	model.Counts
	AnnouncesPerMin int64 `json:"announces_per_min"`
}

// Code implements codec.Value.
func (h *HotTorrent) Code(c *codec.Coder) {
	h.InfoHash.Code(c)
	h.Counts.Code(c)
	codec.Int(c, &h.AnnouncesPerMin)
}

const (
	hotTorrentsMax = 10
	minuteMs       = 60 * 1000
)

// rate counts a swarm's announces in this minute and in the one before.
type rate struct {
	minute            int64
	current, previous uint32
}

func (r *rate) Code(c *codec.Coder) {
	codec.Int(c, &r.minute)
	codec.Uint(c, &r.current)
	codec.Uint(c, &r.previous)
}

func (r rate) at(nowMs int64) rate {
	switch minute := nowMs / minuteMs; minute {
	case r.minute:
		return r
	case r.minute + 1:
		return rate{minute: minute, previous: r.current}
	default:
		return rate{minute: minute}
	}
}

func (r *rate) Count(nowMs int64) {
	*r = r.at(nowMs)
	r.current++
}

// perMinute estimates the announces of the last sixty seconds.
func (r rate) perMinute(nowMs int64) int64 {
	r = r.at(nowMs)
	return int64(r.current) + int64(r.previous)*(minuteMs-nowMs%minuteMs)/minuteMs
}
