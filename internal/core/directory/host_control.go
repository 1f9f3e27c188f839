package directory

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// HostMode says whether a witness host is given new tasks. In every mode it finishes those that it has.
type HostMode string

// The modes. A paused host's process is expected to go on running, and a drained one's to stop.
const (
	HostRun   HostMode = "run"
	HostPause HostMode = "pause"
	HostDrain HostMode = "drain"
)

// bytesPerSecMin is 1 Mbit/s. It is chosen so that a cap given in the wrong unit is refused.
const bytesPerSecMin = 125_000

// HostControl is what operators have set for a witness host. The zero value lets it run with no cap.
type HostControl struct {
	// Mode is empty for HostRun. IdleSinceMs is when it last ceased to be, or zero while it is.
	Mode        HostMode
	IdleSinceMs int64
	// These caps hold beside the process's own. Zero is none.
	BytesPerSec, MonthBytesMax int64
}

// Code implements codec.Value.
func (h *HostControl) Code(c *codec.Coder) {
	codec.String(c, &h.Mode)
	for _, n := range []*int64{&h.IdleSinceMs, &h.BytesPerSec, &h.MonthBytesMax} {
		codec.Int(c, n)
	}
}

// controlsOf returns a section that adds Control to the hosts, which are coded before it.
func controlsOf(number uint8, hosts []WitnessHost) codec.Section {
	controlled := slices.ContainsFunc(hosts, func(m WitnessHost) bool { return m.Control != HostControl{} })
	return codec.Section{Number: number, Empty: !controlled, Code: func(c *codec.Coder) {
		for i := range hosts {
			hosts[i].Control.Code(c)
		}
	}}
}

// BytesPerSecMax returns the cap on the host's bandwidth that is in force, or zero.
func (m *WitnessHost) BytesPerSecMax() int64 {
	return model.LowerCap(m.BytesPerSec, m.Control.BytesPerSec)
}

// MonthBytesMax returns the monthly cap that is in force, or zero.
func (m *WitnessHost) MonthBytesMax() int64 {
	return model.LowerCap(m.Host.Status.MonthBytesMax, m.Control.MonthBytesMax)
}

// Capped reports whether the host has reached MonthBytesMax.
func (m *WitnessHost) Capped() bool {
	return m.MonthBytesMax() > 0 && m.Host.Status.MonthBytes >= m.MonthBytesMax()
}

// TakesWork reports whether the host's mode and its monthly cap allow it new tasks and canaries.
func (m *WitnessHost) TakesWork() bool { return m.Control.Mode == "" && !m.Capped() }

// HostChange changes a HostControl. A nil field is left as it is.
type HostChange struct {
	Host                       model.HostID
	Mode                       *HostMode
	BytesPerSec, MonthBytesMax *int64
}

// Code implements codec.Value.
func (h *HostChange) Code(c *codec.Coder) {
	codec.Uint(c, &h.Host)
	codeChange(c, &h.Mode, codec.String[HostMode])
	codeChange(c, &h.BytesPerSec, codec.Int[int64])
	codeChange(c, &h.MonthBytesMax, codec.Int[int64])
}

func (h *HostChange) check() error {
	switch {
	case h.Mode != nil && !slices.Contains([]HostMode{HostRun, HostPause, HostDrain}, *h.Mode):
		return fsm.Refuse(fsm.Invalid, "mode: must be run, pause or drain")
	case h.BytesPerSec != nil && *h.BytesPerSec != 0 && *h.BytesPerSec < bytesPerSecMin:
		return fsm.Refuse(fsm.Invalid, "bytes_per_sec: must be at least %d, which is 1 Mbit/s, or 0 for no cap", bytesPerSecMin)
	case h.MonthBytesMax != nil && *h.MonthBytesMax < 0:
		return fsm.Refuse(fsm.Invalid, "month_bytes_max: must not be negative")
	}
	return nil
}

// ControlHost sets a host's mode and caps.
var ControlHost = action(103, func(d *Directory, at fsm.Stamp, r *HostChange) error {
	m, err := d.host(r.Host)
	if err := cmp.Or(err, r.check()); err != nil {
		return err
	}
	if m.Revoked || m.Host.Retired {
		return fsm.Refuse(fsm.Conflict, "witness machine %d is retired or revoked", m.ID)
	}
	control := &m.Control
	switch {
	case r.Mode == nil:
	case *r.Mode == HostRun:
		control.Mode, control.IdleSinceMs = "", 0
	default:
		control.Mode, control.IdleSinceMs = *r.Mode, cmp.Or(control.IdleSinceMs, at.AtMs)
	}
	change(&control.BytesPerSec, r.BytesPerSec)
	change(&control.MonthBytesMax, r.MonthBytesMax)
	return nil
}).since(model.Level4)
