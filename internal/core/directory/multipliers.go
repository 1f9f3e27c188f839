package directory

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	plainPercent = 100
	// PercentMax is the largest multiplier of the site, a member or a torrent.
	PercentMax = 1000
)

// Multipliers weigh upload and download, in percent. Those of the site, the
// member and the torrent are multiplied together.
type Multipliers struct {
	UpPercent   uint16 `json:"up_percent"`
	DownPercent uint16 `json:"down_percent"`
}

func plain() Multipliers { return Multipliers{plainPercent, plainPercent} }

// Code implements codec.Value.
func (m *Multipliers) Code(c *codec.Coder) {
	codec.Uint(c, &m.UpPercent)
	codec.Uint(c, &m.DownPercent)
}

// MultiplierChange sets the multipliers that are not nil.
type MultiplierChange struct {
	UpPercent   *uint16
	DownPercent *uint16
}

// Code implements codec.Value.
func (m *MultiplierChange) Code(c *codec.Coder) {
	codeChange(c, &m.UpPercent, codec.Uint[uint16])
	codeChange(c, &m.DownPercent, codec.Uint[uint16])
}

func (m *MultiplierChange) check() error {
	return cmp.Or(checkRange("up_percent", m.UpPercent, 0, PercentMax), checkRange("down_percent", m.DownPercent, 0, PercentMax))
}

func (m *MultiplierChange) applyTo(target *Multipliers) {
	change(&target.UpPercent, m.UpPercent)
	change(&target.DownPercent, m.DownPercent)
}
