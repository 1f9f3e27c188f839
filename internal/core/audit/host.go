package audit

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// sessionsPerWitnessMax bounds the swarms that one witness is sent into at a time.
const sessionsPerWitnessMax = 32

// host is a live witness host and its load.
type host struct {
	*directory.WitnessHost
	sessions      int64
	reservedBytes int64
	// trials counts its open trials, and proposed those of this round that it could take.
	trials, proposed int64
	// assigned counts its recent tasks, and silent those of them that it never reported.
	assigned, silent int64
	unreliable       bool
	// broken is set if it reaches nobody, while another host does.
	broken bool
}

// A host is unreliable if it has left silentMin tasks unreported, and one in silentOneIn more than the
// last of the best hostsToConvict. Chosen: a crash costs a busy host far less than that share of a day's.
const silentMin, silentOneIn = 8, 5

// silentPerMille is the share of its recent tasks that the host never reported.
func (h *host) silentPerMille() int64 { return model.Scale(h.silent, 1000, max(1, h.assigned)) }

// markUnreliable finds the hosts that should be spared trials, since each that goes missing is a
// lost bet and holds up the member's later ones. A bad network costs all hosts reports, and must
// not hide one that sends none.
func markUnreliable(hosts []*host) {
	shares := make([]int64, len(hosts))
	for i, h := range hosts {
		shares[i] = h.silentPerMille()
	}
	slices.Sort(shares)
	usual := shares[min(len(shares), hostsToConvict)-1]
	for _, h := range hosts {
		h.unreliable = h.silent >= silentMin && h.silentPerMille() > usual+1000/silentOneIn
	}
}

// markBroken marks none if all reach nobody, since the members may then be the cause.
func markBroken(hosts []*host) {
	if slices.ContainsFunc(hosts, func(h *host) bool { return !h.Host.Status.ReachesNobody() }) {
		for _, h := range hosts {
			h.broken = h.Host.Status.ReachesNobody()
		}
	}
}

// runs reports whether the host knows a kind of task, and can reach one of some endpoints, if any are given.
func (h *host) runs(kind model.AuditKind, endpoints []netip.AddrPort) bool {
	// Its silence would count against the member. Trials and watches blame nobody for that, and show when it is mended.
	if h.broken && kind != model.AuditTrial && kind != model.AuditWatch {
		return false
	}
	return h.Runs(kind) && (len(endpoints) == 0 || slices.ContainsFunc(endpoints, func(e netip.AddrPort) bool { return h.Reaches(e.Addr()) }))
}

// shownIn is 1 if the host has one of the addresses that a member was shown, and else 0. A client is slow to call a new
// port at an address that it has tried: libtorrent waits a minute or more, rTorrent ten, and Transmission 3 until it restarts.
func (h *host) shownIn(shown []netip.Addr) int {
	if len(shown) > 0 && slices.ContainsFunc(h.Addrs(), func(addr netip.Addr) bool { return slices.Contains(shown, addr) }) {
		return 1
	}
	return 0
}

// withinQuota allows a host what its bandwidth budget can fetch in an interval.
func (h *host) withinQuota(policy *model.Policy) bool {
	return h.sessions < sessionsPerWitnessMax*int64(len(h.Witnesses)) &&
		(h.BytesPerSecMax() <= 0 || h.reservedBytes < model.Scale(h.BytesPerSecMax(), policy.IntervalMs, 1000))
}

// isUpgraded reports whether the host dials trials by uTP, and draws the piece that it asks for.
func (h *host) isUpgraded() bool { return h.Host.Status.Level.Follows(model.DrawnPieces) }

// upgraded returns those of some hosts that are, if they are enough to convict, and otherwise all.
// An earlier process convicts nobody at level 4, and lets one stored piece pass for a torrent.
func (r *round) upgraded(hosts []*host) []*host {
	upgraded := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return !h.isUpgraded() })
	if len(upgraded) < hostsToConvict || !r.policy.Follows(model.DrawnPieces) {
		return hosts
	}
	return upgraded
}

// witnessInSwarm is a witness in a swarm, or with no witness a member under audit there.
type witnessInSwarm struct {
	infoHash model.InfoHash
	member   model.MemberID
	host     model.HostID
	witness  string
}

// chooseWitness draws one that can do a job, and that this round has not sent to its swarm.
// Hosts that the member has been shown come last.
func (r *round) chooseWitness(j *job) (*host, model.Endpoint, bool) {
	firstHost := r.Random.IntN(len(r.hosts))
	hosts := slices.Concat(r.hosts[firstHost:], r.hosts[:firstHost])
	if j.kind == model.AuditPossession && j.member == 0 {
		// A process from before tours spends the whole take on the fastest members, so it is the last choice.
		slices.SortStableFunc(hosts, func(a, b *host) int {
			return cmp.Compare(min(b.Host.Status.Level, model.Level3), min(a.Host.Status.Level, model.Level3))
		})
	}
	slices.SortStableFunc(hosts, func(a, b *host) int { return a.shownIn(j.shown) - b.shownIn(j.shown) })
	if upgraded := r.upgraded(hosts); len(upgraded) < len(hosts) {
		hosts = slices.Concat(upgraded, slices.DeleteFunc(hosts, (*host).isUpgraded))
	}
	for _, h := range hosts {
		if !h.withinQuota(r.policy) || !h.runs(j.kind, j.endpoints) {
			continue
		}
		firstEndpoint := r.Random.IntN(len(h.Witnesses))
		for k := range h.Witnesses {
			endpoint := h.Witnesses[(firstEndpoint+k)%len(h.Witnesses)]
			if !r.assigned[witnessInSwarm{infoHash: j.infoHash, host: h.ID, witness: endpoint.Name}] {
				return h, endpoint, true
			}
		}
	}
	return nil, model.Endpoint{}, false
}

func (r *round) newAssignment(kind model.AuditKind, hash model.InfoHash, member model.MemberID, h *host, endpoint model.Endpoint) model.Assignment {
	return model.Assignment{
		ID: 1 + r.Random.Uint64N(model.AssignmentIDMax), Kind: kind, InfoHash: hash, Member: member,
		Host: h.ID, Witness: endpoint.Name, Addr: endpoint.Addr, Period: model.Period{FromMs: r.nowMs},
		Shown: true, ShownPercent: 100, Seed: r.Random.Uint64N(model.AssignmentIDMax),
	}
}
