package backtest

import (
	"maps"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

const (
	// firstAddressHost keeps machines known by address apart from those that a trace numbers.
	firstAddressHost = 1 << 20
	// visitsKeptMs is how long a silent witness's joins are remembered.
	visitsKeptMs = 3 * model.DayMs
)

// witnesses supplies what a live cluster learns from the credential. In a trace
// a machine is the address that a witness joins from, and reports name neither.
type witnesses struct {
	hosts    map[netip.Addr]model.HostID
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
	atMs int64
	host model.HostID
}

// attribute returns the events that can now be applied, each with its machine.
func (w *witnesses) attribute(atMs int64, event model.WitnessEvent) torrent.WitnessEvents {
	v := w.find(atMs, visitKey{event.Witness, event.InfoHash})
	events := torrent.WitnessEvents{event}
	switch {
	case event.Join != nil:
		if event.Host == 0 {
			events[0].Host = w.hostAt(event.Join.Addr.Addr())
		}
		v.joins = append(v.joins, join{atMs, events[0].Host})
		events, v.early = append(events, v.early...), nil
	case event.Host == 0 && len(v.joins) == 0:
		v.early = append(v.early, event)
		return nil
	}
	for i := range events {
		if events[i].Host == 0 {
			events[i].Host = v.hostBefore(events[i].Report.ToMs)
		}
	}
	return events
}

func (w *witnesses) find(atMs int64, key visitKey) *visits {
	if w.visits == nil {
		w.hosts, w.visits = map[netip.Addr]model.HostID{}, map[visitKey]*visits{}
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

func (w *witnesses) hostAt(addr netip.Addr) model.HostID {
	if w.hosts[addr] == 0 {
		w.hosts[addr] = model.HostID(firstAddressHost + len(w.hosts))
	}
	return w.hosts[addr]
}

// hostBefore finds the session that a report belongs to, however late it comes.
func (v *visits) hostBefore(ms int64) model.HostID {
	last := len(v.joins) - 1
	for last > 0 && v.joins[last].atMs >= ms {
		last--
	}
	return v.joins[last].host
}
