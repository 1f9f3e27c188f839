package api

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// The units in which people give a machine's caps.
const (
	BytesPerMbit = 125_000
	BytesPerGB   = 1_000_000_000
)

// HostControl is what is set for a witness host on the cluster.
type HostControl struct {
	Mode          directory.HostMode `json:"mode" help:"run, pause or drain."`
	BytesPerSec   int64              `json:"bytes_per_sec" help:"The cluster's cap on its bandwidth, or zero."`
	MonthBytesMax int64              `json:"month_bytes_max" help:"The cluster's monthly cap, or zero."`
}

func controlOf(m *directory.WitnessHost) HostControl {
	return HostControl{cmp.Or(m.Control.Mode, directory.HostRun), m.Control.BytesPerSec, m.Control.MonthBytesMax}
}

// HostChange changes the fields of a HostControl that it has.
type HostChange struct {
	HostRef
	Mode          *directory.HostMode `json:"mode" help:"run, pause or drain. The last two give it no new tasks, and it finishes those that it has."`
	BytesPerSec   *int64              `json:"bytes_per_sec" help:"A cap on its bandwidth, of at least 125,000. 0 removes it."`
	MonthBytesMax *int64              `json:"month_bytes_max" help:"It gets no new tasks once it has taken this much in a calendar month. 0 removes the cap."`
}

// ControlHost sets a witness host's mode and caps.
var ControlHost = operation("machines.control", "PATCH /v1/witness-machines/{id}", ScopeAdmin, "Pause, drain or resume a witness machine, or cap its traffic.",
	func(c call, r *HostChange) (HostControl, error) {
		if policy := c.Directory.Policy(); !policy.Follows(model.FleetControl) {
			return HostControl{}, fsm.Refuse(fsm.Conflict, "this needs feature level 4; upgrade every node first")
		}
		if *r == (HostChange{HostRef: r.HostRef}) {
			return HostControl{}, fsm.Refuse(fsm.Invalid, "give a mode or a cap")
		}
		change := directory.HostChange{Host: r.ID, Mode: r.Mode, BytesPerSec: r.BytesPerSec, MonthBytesMax: r.MonthBytesMax}
		if err := do(c, directory.ControlHost, &change); err != nil {
			return HostControl{}, err
		}
		m, err := c.Directory.Host(r.ID)
		return controlOf(&m), err
	})

// HostCaps is a change of caps in the units of the witness's own flags, for the command and the console.
type HostCaps struct {
	HostRef
	BudgetMbit *float64 `help:"The most payload to download, in Mbit/s. 0 removes the cap."`
	MonthlyGB  *float64 `name:"monthly-gb" help:"Give it no new tasks once it has taken so many GB in a calendar month. 0 removes the cap."`
}

// Change converts the caps to bytes.
func (h *HostCaps) Change() (_ *HostChange, err error) {
	const capMax = 1e9
	inBytes := func(name string, amount *float64, least, unit float64) *int64 {
		if amount == nil {
			return nil
		}
		if inRange := *amount >= least && *amount <= capMax; !inRange && *amount != 0 { // NaN fails too
			err = invalid(name, "must be from %v to %.0f, or 0 for no cap", least, capMax)
		}
		return new(int64(math.Round(*amount * unit)))
	}
	change := HostChange{
		HostRef: h.HostRef, BytesPerSec: inBytes("budget-mbit", h.BudgetMbit, 1, BytesPerMbit), MonthBytesMax: inBytes("monthly-gb", h.MonthlyGB, 0.001, BytesPerGB),
	}
	return &change, err
}

// markDrained finds the draining hosts from which no shard awaits anything. It first lets a lease's
// length pass, since a round of the planner that began before the drain may still assign them tasks.
func (s *Service) markDrained(hosts []Host, known []directory.WitnessHost, policy *model.Policy, nowMs int64) error {
	settled := func(m Host) bool {
		return m.State == HostDraining && nowMs-known[m.ID-1].Control.IdleSinceMs > directory.LeaseMs(policy)
	}
	if !slices.ContainsFunc(hosts, settled) {
		return nil
	}
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.ReadHostLoads, &codec.Empty{})
	if err != nil {
		return err
	}
	for i, m := range hosts {
		hasTrials := slices.ContainsFunc(shards, func(loads torrent.HostLoads) bool { return loads[m.ID].Trials > 0 })
		if settled(m) && m.OpenSessions == 0 && !hasTrials {
			hosts[i].State = HostDrained
		}
	}
	return nil
}
