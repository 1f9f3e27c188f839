package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
)

const (
	// lastingSeconds is in how many of the measured seconds any symptom but Stalls must show.
	lastingSeconds = 3
	// A link is slow if this share of its round trips stall, or of its segments are sent again.
	// Measured: 2% of loss triples a leader's p99. The share of stalls is chosen above the 1% that p99 allows.
	stallShareMin = 0.03
	lossShareMin  = 0.008
	// resentMin is derived: of two links with equal loss, one has so many repeats and
	// outlierFactor times the other's less than once in 200 times.
	resentMin = 12
	// A node starves if its threads wait this share of the time that they run. Measured: a well
	// node's wait 12 to 20% in a storm on 8 cores, and up to 105% at the tenfold peak on 4.
	// Below cpuTimeFloor a second, a node counts as running that long.
	cpuWaitPercentMin = 125
	cpuTimeFloor      = 200 * time.Millisecond
	// severeLossShare is derived: a client whose reply is lost waits 200 ms for TCP's timer, and p99 allows 1%.
	severeLossShare = 0.01
	// outlierFactor is how many times the median link's share that must also be. It is chosen.
	outlierFactor = 4
	// A peer is distant if its fastest round trip exceeds distanceFloor and distanceFactor times the
	// median peer's. They are chosen so that no site of three stands out, at 10 to 100 ms from each other.
	distanceFloor  = 25 * time.Millisecond
	distanceFactor = 8
	// Between such sites no link is siteSpread longer than another, so that much stands out too. Where
	// the median link is longer than siteDistanceMax it holds a queue, and those differ by more.
	siteSpread      = 100 * time.Millisecond
	siteDistanceMax = 125 * time.Millisecond

	// Probation lasts from firstProbation to probationMax. It doubles with each relapse within
	// relapseWithin, since a node may be well only for as long as it leads nothing.
	firstProbation = time.Minute
	probationMax   = 16 * time.Minute
	relapseWithin  = time.Minute
	// Stalls and starvation put at most one in distrustedDivisor of the nodes on probation, or two. It is chosen.
	distrustedDivisor = 6
	// findingMemory is how long a silent node's findings count.
	findingMemory = 3 * time.Second
	// diagnosisMemory is how long the status goes on calling a silent node slow. A choked one is
	// measured to be silent for up to 4 s at a time.
	diagnosisMemory = 10 * time.Second
)

// Symptom is what makes a node slow.
type Symptom string

// The symptoms, in the order in which they are looked for.
const (
	// Delay is a link on which even the fastest round trip is slow: it is distant or saturated.
	Delay Symptom = "delay"
	// Loss is a link on which TCP has to send segments again.
	Loss Symptom = "loss"
	// Starvation is a node whose threads wait long for a processor. Its echoes may still be
	// prompt, since the kernel favours short tasks, so the node reports this itself.
	Starvation Symptom = "starvation"
	// Stalls is a node that answers late now and then, as one does that is paused.
	Stalls Symptom = "stalls"
)

// Finding is what one node says of another.
type Finding struct {
	// Symptom is empty unless it finds the other slow now.
	Symptom Symptom
	// Severe is set if announces through the other would be far too late.
	Severe bool
	// Distrusted is set from when a majority found the other slow until its probation ends.
	Distrusted bool
	// RoundTripMs is the fastest for Delay, and otherwise the slowest.
	RoundTripMs int64
	// LossPerMille is the share of the sender's segments to the other that were sent again.
	LossPerMille int64
	// LossLasts is set if that is more than one burst, and too much for chance.
	LossLasts bool
}

// Code implements codec.Value.
func (f *Finding) Code(c *codec.Coder) {
	codec.String(c, &f.Symptom)
	codec.Bool(c, &f.Severe)
	codec.Bool(c, &f.Distrusted)
	codec.Int(c, &f.RoundTripMs)
	codec.Int(c, &f.LossPerMille)
	codec.Bool(c, &f.LossLasts)
}

// probation is how long one node goes on distrusting another.
type probation struct{ until, length time.Duration }

// linkQuality is a meter's summary.
type linkQuality struct {
	peer *peer
	// worstFastest is the fastest round trip of the worst of the seconds in which fastest was taken.
	fastest, worstFastest, slowest time.Duration
	// distance is the shortest round trip between the two nodes' zones.
	distance                    time.Duration
	lateShare, stallShare, loss float64
	// excused is set if only its network may count against the peer. See troubleIsShared.
	excused bool
	// full is set if the peer's own traffic explains its delay. See carriesFullLink. overrun is
	// set if it does not, and the delay is short only since announces are held back or shed.
	full, overrun bool
	// futile is set if that traffic would fill another link too.
	futile                              bool
	cpuWaitPercent                      int64
	stallsLast, lossLasts, severe, busy bool
}

// judge ends a second of measurements, and replaces this node's findings.
func (h *Monitor) judge() {
	findings := map[roster.NodeID]Finding{}
	var links []linkQuality
	shared := h.troubleIsShared()
	distances := h.zoneDistances()
	for _, p := range h.peers {
		h.closeSample(p)
		link, sent, measured := h.qualityOf(p)
		if sent.LossPerMille > 0 {
			findings[p.id] = sent
		}
		link.excused = shared && !h.findings[p.id].Distrusted
		link.full, link.busy = h.carriesFullLink(p), h.cluster.Report(p.id).busy()
		link.futile = link.full && h.movingIsFutile(p)
		// A busy leader's queue may be for its processors.
		link.overrun = h.isNarrow(p) && !link.busy
		link.distance = distances[h.cluster.Plan().ZoneOf(p.id)]
		if measured {
			links = append(links, link)
		} else if h.steady(p) && p.meter.samples[0].peersWork {
			// Nothing counts against it, but it shows that this node's own side is sound.
			links = append(links, linkQuality{peer: p, distance: link.distance, worstFastest: p.traffic.trip})
		}
		p.meter.openSample()
	}
	findSlow(links, slices.Max(h.ownWork.cpuWaits[:]), findings)
	for _, p := range h.peers {
		// A choked link keeps breaking, which leaves too little to measure and is no recovery.
		if last := h.findings[p.id]; last.Distrusted && last.Symptom != "" && findings[p.id].Symptom == "" && !h.recovered(p) {
			findings[p.id] = last
		}
	}
	h.findings = findings
	for _, p := range h.peers {
		h.updateProbation(p)
	}
}

// recovered reports whether a link that was slow, and no longer stands out, can be believed. While
// no link is steady, as under pauses that all share, it is enough that this one holds and has no backlog.
func (h *Monitor) recovered(p *peer) bool {
	if slices.ContainsFunc(h.peers, h.steady) {
		return h.steady(p)
	}
	return h.cluster.Reachable(p.id) && h.awake()-h.cluster.Contact(p.id).LostAt >= meterSeconds*time.Second && !p.meter.backlog.lasts
}

// troubleIsShared reports whether so many nodes are on probation that stalls and starvation say little about any one.
// Their shards weigh on the rest, so finding more would spread an overload.
func (h *Monitor) troubleIsShared() bool {
	distrusted := 0
	for _, f := range h.findings {
		if f.Distrusted {
			distrusted++
		}
	}
	return distrusted >= max(2, len(h.cluster.Plan().Nodes)/distrustedDivisor)
}

// qualityOf also returns a finding with nothing but the losses of what this node sent.
func (h *Monitor) qualityOf(p *peer) (link linkQuality, sent Finding, measured bool) {
	sum, seconds, lossy := p.meter.total()
	sent = Finding{LossPerMille: int64(1000 * sum.resent / max(sum.segments, 1)), LossLasts: lossy >= lastingSeconds && sum.resent >= resentMin}
	// Only a sender sees its losses, so each end tells the other.
	received := h.cluster.Report(p.id).Findings[h.self]
	loss := max(sent.LossPerMille, received.LossPerMille)
	link = linkQuality{
		peer: p, fastest: p.meter.fastest(lastingSeconds), slowest: sum.slowest, loss: float64(loss) / 1000,
		stallShare: float64(sum.stalls) / float64(max(sum.echoes, 1)), stallsLast: p.meter.keepsStalling(h.cluster.Report(p.id).Paused),
		worstFastest: p.meter.worstFastest(),
		lateShare:    float64(sum.late) / float64(max(sum.echoes, 1)),
		lossLasts:    sent.LossLasts || received.LossLasts, cpuWaitPercent: h.cluster.Report(p.id).CPUWaitPercent,
	}
	link.severe = sum.severe*100 > sum.echoes || link.fastest > severeExcess || link.loss >= severeLossShare
	return link, sent, seconds >= lastingSeconds && h.silence(p.id) < findingMemory
}

// findSlow adds the links that stand out from the median one to the findings. ownWait is this
// node's wait for a processor in the worst of its last seconds.
func findSlow(links []linkQuality, ownWait int64, findings map[roster.NodeID]Finding) {
	if len(links) < 2 {
		return
	}
	// Its worst second counts, or the last node to recover from an overload would stand out.
	usualExcess := lowMedian(links, func(l linkQuality) time.Duration { return max(0, l.worstFastest-l.distance) })
	usualLoss := lowMedian(links, func(l linkQuality) float64 { return l.loss })
	// A long link hides short stalls, so under an overload that all share the short ones would stand out.
	usualStalls := lowMedian(links, func(l linkQuality) float64 { return max(l.stallShare, l.lateShare/2) })
	// Nodes report their best second, and their seconds begin at different moments. So the first to
	// report a shortage that all share would stand out, and so would the last.
	usualWait := max(ownWait, lowMedian(links, func(l linkQuality) int64 { return l.cpuWaitPercent }))
	slow := map[roster.NodeID]Finding{}
	for _, link := range links {
		f := findings[link.peer.id]
		f.Severe, f.RoundTripMs = link.severe, link.slowest.Milliseconds()
		switch {
		case link.overrun, !link.futile && link.fastest > link.tripMax(usualExcess):
			f.Symptom, f.RoundTripMs = Delay, link.fastest.Milliseconds()
		case link.lossLasts && link.loss >= lossShareMin && link.loss > outlierFactor*usualLoss:
			f.Symptom = Loss
		case link.excused:
			continue
		case link.cpuWaitPercent >= cpuWaitPercentMin && link.cpuWaitPercent > outlierFactor*usualWait && !link.busy:
			f.Symptom = Starvation
		case !link.full && link.stallsLast && link.stallShare >= stallShareMin && link.stallShare > outlierFactor*usualStalls:
			f.Symptom = Stalls
		default:
			continue
		}
		slow[link.peer.id] = f
	}
	if 2*len(slow) <= len(links) {
		for id, f := range slow {
			findings[id] = f
		}
	}
}

// tripMax returns the round trip past which a link stands out, given what the median link adds to its zones' distance.
func (l *linkQuality) tripMax(usualExcess time.Duration) time.Duration {
	usual := l.distance + usualExcess
	limit := distanceFloor + distanceFactor*usual
	if usual <= max(siteDistanceMax, l.distance+distanceFloor) {
		limit = min(limit, usual+siteSpread)
	}
	if l.full {
		return max(limit, usual+severeExcess)
	}
	return limit
}

func lowMedian[T cmp.Ordered](links []linkQuality, value func(linkQuality) T) T {
	values := make([]T, len(links))
	for i, link := range links {
		values[i] = value(link)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func (h *Monitor) updateProbation(p *peer) {
	now, last, f := h.now(), p.probation, h.findings[p.id]
	switch serving := now < last.until; {
	case serving && f.Symptom != "":
		p.probation.until = now + last.length
	case !serving && h.Sick(p.id):
		length := firstProbation
		if last.length > 0 && now-last.until < relapseWithin {
			length = min(2*last.length, probationMax)
		}
		p.probation = probation{until: now + length, length: length}
		h.cluster.FoundSick(p.id, f.Symptom, length)
	}
	if now < p.probation.until {
		f.Distrusted = true
		h.findings[p.id] = f
	}
}

// majorityFinds reports whether a majority of the living nodes says something of one.
func (h *Monitor) majorityFinds(node roster.NodeID, says func(Finding) bool) bool {
	living, agreeing := 0, 0
	for _, judge := range h.cluster.Plan().Nodes {
		if !judge.Dead {
			living++
		}
		if says(h.findingOf(judge.ID, node)) {
			agreeing++
		}
	}
	return agreeing > 1 && 2*agreeing > living
}

func (h *Monitor) findingOf(judge, node roster.NodeID) Finding {
	if judge == h.self {
		return h.findings[node]
	}
	if h.silence(judge) < findingMemory {
		return h.cluster.Report(judge).Findings[node]
	}
	return Finding{}
}

// Sick reports whether a majority finds a node slow now.
func (h *Monitor) Sick(node roster.NodeID) bool {
	return h.majorityFinds(node, func(f Finding) bool { return f.Symptom != "" })
}

// Distrusted reports whether a node is sick or on probation.
func (h *Monitor) Distrusted(node roster.NodeID) bool {
	return h.majorityFinds(node, func(f Finding) bool { return f.Symptom != "" || f.Distrusted })
}

// SicknessOf describes a distrusted node for the status, and is nil for any other.
func (h *Monitor) SicknessOf(node roster.NodeID) *Sickness {
	if !h.Distrusted(node) || node != h.self && h.silence(node) > diagnosisMemory {
		return nil
	}
	sickness := new(Sickness)
	if !h.Sick(node) {
		return sickness
	}
	for _, judge := range h.cluster.Plan().Nodes {
		if f := h.findingOf(judge.ID, node); f.Symptom != "" {
			loss := max(f.LossPerMille, h.findingOf(node, judge.ID).LossPerMille)
			*sickness = Sickness{Symptom: f.Symptom, RoundTripMs: f.RoundTripMs, LossPercent: float64(loss) / 10}
			sickness.CPUWaitPercent = h.cluster.Report(node).CPUWaitPercent
		}
	}
	return sickness
}

// SeverelySick reports whether a majority finds that announces through a node would be far too late.
func (h *Monitor) SeverelySick(node roster.NodeID) bool {
	return h.majorityFinds(node, func(f Finding) bool { return f.Severe })
}

// OnProbation reports whether this node keeps a peer on probation, whatever the others do.
func (h *Monitor) OnProbation(peer roster.NodeID) bool { return h.findings[peer].Distrusted }
