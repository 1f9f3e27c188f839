package backtest

import (
	"maps"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// firstAddressMachine keeps machines known by address apart from those that a trace numbers.
	firstAddressMachine = 1 << 20
	// visitsKeptMs is how long a silent witness's joins are remembered.
	visitsKeptMs = 3 * model.DayMs
)

// witnesses supplies what a live cluster learns from the credential. In a trace
// a machine is the address that a witness joins from, and reports name neither.
type witnesses struct {
	machines map[netip.Addr]model.MachineID
	visits   map[visitKey]*visits
	prunedMs int64
	// assigned is set from the first assignment on. Until then every session counts as assigned.
	assigned bool
}

type visitKey struct {
	witness string
	hash    model.InfoHash
}

// visits is one witness's history in one swarm.
type visits struct {
	joins    []join                // in order of arrival
	early    torrent.WitnessEvents // reports that overtook the first join
	latestMs int64
}

type join struct {
	atMs    int64
	machine model.MachineID
}

// attribute returns the events that can now be applied, each with its machine.
func (w *witnesses) attribute(atMs int64, event model.WitnessEvent) torrent.WitnessEvents {
	v := w.find(atMs, visitKey{event.Witness, event.InfoHash})
	events := torrent.WitnessEvents{event}
	switch {
	case event.Join != nil:
		if event.Machine == 0 {
			events[0].Machine = w.machineAt(event.Join.Addr.Addr())
		}
		v.joins = append(v.joins, join{atMs, events[0].Machine})
		events, v.early = append(events, v.early...), nil
	case event.Machine == 0 && len(v.joins) == 0:
		v.early = append(v.early, event)
		return nil
	}
	for i := range events {
		if events[i].Machine == 0 {
			events[i].Machine = v.machineBefore(events[i].Report.ToMs)
		}
	}
	return events
}

func (w *witnesses) find(atMs int64, key visitKey) *visits {
	if w.visits == nil {
		w.machines, w.visits = map[netip.Addr]model.MachineID{}, map[visitKey]*visits{}
	}
	if atMs-w.prunedMs > model.DayMs {
		w.prunedMs = atMs
		maps.DeleteFunc(w.visits, func(_ visitKey, v *visits) bool { return atMs-v.latestMs > visitsKeptMs })
	}
	v := w.visits[key]
	if v == nil {
		v = new(visits)
		w.visits[key] = v
	}
	v.latestMs = atMs
	return v
}

func (w *witnesses) machineAt(addr netip.Addr) model.MachineID {
	if w.machines[addr] == 0 {
		w.machines[addr] = model.MachineID(firstAddressMachine + len(w.machines))
	}
	return w.machines[addr]
}

// machineBefore finds the stay that a report belongs to, however late it comes.
func (v *visits) machineBefore(ms int64) model.MachineID {
	last := len(v.joins) - 1
	for last > 0 && v.joins[last].atMs >= ms {
		last--
	}
	return v.joins[last].machine
}
