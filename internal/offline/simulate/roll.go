package simulate

import (
	"encoding/binary"
	"net/netip"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// coverage is the share of a fresh swarm's leechers that are witnesses.
const coverage = 0.01

// roll is the plain tracker that a site has before Lanternhold: random peer lists
// and counts, and witnesses that join fresh swarms by chance. With it a trace does not depend on the product, so one trace can
// compare two versions of the scorer.
type roll struct {
	world *world
	lists map[model.InfoHash]*rollLists
	reply []byte
	// wanted lists the swarms that a witness is about to join.
	wanted []*swarm
}

type rollLists struct {
	swarm             *swarm
	seeders, leechers rollList
	witnesses         map[string]netip.AddrPort
}

type rollList struct {
	entries   []rollEntry
	positions map[netip.AddrPort]int
}

type rollEntry struct {
	addr    netip.AddrPort
	untilMs int64
}

func (r *roll) answer(line *trace.Line) (model.AnnounceReply, error) {
	switch event := &line.Witness; {
	case line.Type == trace.TypeTorrent:
		r.lists[line.Torrent.InfoHash] = &rollLists{
			swarm:     r.world.swarms[len(r.world.swarms)-1],
			seeders:   rollList{positions: map[netip.AddrPort]int{}},
			leechers:  rollList{positions: map[netip.AddrPort]int{}},
			witnesses: map[string]netip.AddrPort{},
		}
	case line.Type == trace.TypeAnnounce && line.Announce.Addr.Addr().Is4():
		return r.announce(&line.Announce), nil
	case event.Join != nil:
		lists := r.lists[event.InfoHash]
		lists.witnesses[event.Witness] = event.Join.Addr
		lists.leechers.put(event.Join.Addr, line.AtMs+watchMs)
	case event.Report != nil && event.Report.Final:
		lists := r.lists[event.InfoHash]
		lists.leechers.remove(lists.witnesses[event.Witness])
	}
	return model.AnnounceReply{}, nil
}

func (r *roll) plan() error {
	for _, s := range r.wanted {
		r.world.watch(s)
	}
	r.wanted = r.wanted[:0]
	return nil
}

func (r *roll) announce(a *model.Announce) model.AnnounceReply {
	w, lists := r.world, r.lists[a.InfoHash]
	own, other := &lists.leechers, &lists.seeders
	if a.Left == 0 {
		own, other = other, own
	}
	other.remove(a.Addr)
	if a.Event == model.EventStopped {
		own.remove(a.Addr)
		return model.AnnounceReply{IntervalSec: w.IntervalMs / second}
	}
	if _, known := own.positions[a.Addr]; !known && a.Left == lists.swarm.Size && w.fresh(lists.swarm) && w.chance(coverage/(1-coverage)) {
		r.wanted = append(r.wanted, lists.swarm)
	}
	own.put(a.Addr, w.nowMs+2*w.IntervalMs)
	peers := r.list(lists, a.Left > 0)
	return model.AnnounceReply{
		Counts:      model.Counts{Seeders: int64(len(lists.seeders.entries)), Leechers: int64(len(lists.leechers.entries))},
		IntervalSec: w.between(w.IntervalMs*9/10, w.IntervalMs*11/10) / second,
		Peers4:      peers,
	}
}

// list returns compact peers, which are valid until the next call.
func (r *roll) list(lists *rollLists, withSeeders bool) []byte {
	r.reply = r.reply[:0]
	seeders := 0
	if withSeeders {
		all := max(1, len(lists.seeders.entries)+len(lists.leechers.entries))
		seeders = min(len(lists.seeders.entries), (numWant*len(lists.seeders.entries)+all-1)/all)
	}
	r.draw(&lists.leechers, numWant-seeders)
	r.draw(&lists.seeders, seeders)
	return r.reply
}

// draw adds up to count random entries to the reply, and drops the expired ones that it meets.
func (r *roll) draw(l *rollList, count int) {
	for drawn := 0; drawn < min(count, len(l.entries)); {
		l.swap(drawn, drawn+r.world.random.IntN(len(l.entries)-drawn))
		if entry := l.entries[drawn]; entry.untilMs < r.world.nowMs {
			l.remove(entry.addr)
		} else {
			ip := entry.addr.Addr().As4()
			r.reply = binary.BigEndian.AppendUint16(append(r.reply, ip[:]...), entry.addr.Port())
			drawn++
		}
	}
}

func (l *rollList) put(addr netip.AddrPort, untilMs int64) {
	if plan, known := l.positions[addr]; known {
		l.entries[plan].untilMs = untilMs
		return
	}
	l.positions[addr] = len(l.entries)
	l.entries = append(l.entries, rollEntry{addr, untilMs})
}

func (l *rollList) remove(addr netip.AddrPort) {
	if plan, known := l.positions[addr]; known {
		l.swap(plan, len(l.entries)-1)
		l.entries = l.entries[:len(l.entries)-1]
		delete(l.positions, addr)
	}
}

func (l *rollList) swap(i, j int) {
	l.entries[i], l.entries[j] = l.entries[j], l.entries[i]
	l.positions[l.entries[i].addr], l.positions[l.entries[j].addr] = i, j
}
