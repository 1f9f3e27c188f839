package window

import (
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Swarm is what a Buffer needs to know of its torrent to read a report.
type Swarm interface {
	// Match returns the member behind each of a report's peer observations, or zero where
	// none or several fit.
	Match(report *model.WitnessReport) []model.MemberID
	// Geometry returns the torrent's size and piece length, zero where unknown.
	Geometry() (size, pieceLength int64)
	InfoHash() model.InfoHash
	InStorm() bool
}

// Report records what a witness saw. Addresses are turned into members here, so
// none reaches a recorded input. It returns the report's observations, which
// last until the next call. A repeat has none, and changes nothing.
func (b *Buffer) Report(event *model.WitnessEvent, swarm Swarm, admit Admit, clock *Clock, policy *model.Policy) ([]evidence.Observation, error) {
	b.wake()
	report := event.Report
	horizonAtMs := clock.NowMs - policy.HorizonMs()
	if policy.Follows(model.HorizonByServedTime) {
		horizonAtMs = clock.Ago(policy.HorizonMs())
	}
	if report.ToMs < horizonAtMs {
		return nil, nil // its session may be forgotten, so it cannot be told from a repeat
	}
	waiting := b.waitedAtMs != clock.NowMs && b.waiting(clock, policy)
	s, err := b.sessionFor(event, admit, clock.NowMs, policy)
	if s == nil {
		return nil, err
	}
	wasOpen := s.open()
	if taken := s.take(report, b.isCutOff(s, clock.NowMs, policy), clock.NowMs, policy); !taken {
		return nil, nil
	}
	if waiting {
		b.waitedAtMs = clock.NowMs
	}
	if report.ToMs+s.behindMs > s.closedAtMs && !b.closedByArrears(s, clock.NowMs, policy) {
		s.closedAtMs = 0
	}
	if s.open() != wasOpen {
		b.index = nil
	}
	if s.equalJoins.count > 0 {
		b.decideEqualJoins(s, event, admit, clock.NowMs, policy)
	}

	b.noteEvidence(report.FromMs+1, clock, policy)
	first := len(b.observations)
	var fromWitnesses int64
	b.observations, fromWitnesses = b.appendObservations(b.observations, s, report, swarm, policy)
	if policy.Follows(model.MissingReports) {
		b.grantOf(s.id).mark(b.observations[first:])
		b.markTour(s.id, b.observations[first:])
	}
	if policy.Follows(model.DrawnPieces) {
		b.markProofs(s, report, swarm, b.observations[first:])
	}
	a, recorded := b.auditIn(s), policy.Follows(model.ProofRecords)
	if recorded {
		b.recordPieces(b.observations[first:], a, swarm.InStorm(), clock.NowMs, policy)
	}
	if a != nil {
		b.followAudit(a, report, b.observations[first:], fromWitnesses, clock.NowMs)
	}
	if a != nil && recorded {
		b.recordFailures(a, s, report, clock.NowMs, policy)
	}
	b.spendTake(s.id, b.observations[first:])
	return b.observations[first:], nil
}

// auditIn returns the open audit that a session serves, or nil.
func (book *auditBook) auditIn(s *session) *audit {
	if i := slices.IndexFunc(book.audits, func(a *audit) bool { return a.session == s.id }); i >= 0 {
		return book.audits[i]
	}
	return nil
}

func (b *Buffer) followAudit(a *audit, report *model.WitnessReport, observations []evidence.Observation, fromWitnesses, nowMs int64) {
	if a.observe(observations, fromWitnesses); a.Kind == model.AuditStorage {
		b.noteFinishers(a, observations, nowMs)
	}
	if report.Hindered && a.trial.Unanswered() && a.trial.Failed == 0 {
		a.strayed = true // which makes it void
	}
}

// appendObservations appends one observation for each member that the report saw,
// after the one for strangers. It also returns what came from other witnesses.
func (cov *coverage) appendObservations(
	dst []evidence.Observation, s *session, report *model.WitnessReport, swarm Swarm, policy *model.Policy,
) ([]evidence.Observation, int64) {
	blank := evidence.Observation{
		Session: s.id, Host: s.host, Period: report.Period, Final: report.Final, WantedMs: -1, UnchokedMs: -1,
		Audit: s.join.Assignment != 0 && !s.public,
	}
	positions := map[model.MemberID]int{0: len(dst)}
	dst = append(dst, blank)
	size, pieceLength := swarm.Geometry()
	var fromWitnesses int64
	var witnesses map[netip.AddrPort]bool
	for i, member := range swarm.Match(report) {
		seen := &report.Peers[i]
		if policy.Follows(model.ProofOfPossession) && model.IsAnywhere(seen.Addr) {
			member, seen = invitedCaller(cov.grantOf(s.id).member, *seen)
		}
		if member == 0 && witnesses == nil {
			witnesses = cov.witnessAddrs()
		}
		if member == 0 && witnesses[seen.Addr] {
			fromWitnesses = model.Add(fromWitnesses, seen.Received)
			continue
		}
		position, ok := positions[member]
		if !ok {
			position, positions[member], blank.Member = len(dst), len(dst), member
			dst = append(dst, blank)
		}
		e := &dst[position]
		e.Received = model.Add(e.Received, seen.Received)
		e.Verified = model.Add(e.Verified, verifiedBytes(seen, size, pieceLength))
		e.Failed = model.Add(e.Failed, seen.Failed)
		e.Sent = model.Add(e.Sent, seen.Sent)
		e.WantedMs = max(e.WantedMs, min(seen.WantedMs, report.LengthMs()))
		e.UnchokedMs = max(e.UnchokedMs, min(seen.UnchokedMs, report.LengthMs()))
	}
	return dst, fromWitnesses
}

// invitedCaller takes a caller at the port that only the audited member was told for that member. A stranger
// can still find the port, so junk and waiting there count against nobody.
func invitedCaller(audited model.MemberID, seen model.PeerObservation) (model.MemberID, *model.PeerObservation) {
	if seen.Failed > 0 || seen.Received == 0 && len(seen.Pieces) == 0 {
		return 0, &seen
	}
	seen.WantedMs, seen.UnchokedMs = -1, -1
	return audited, &seen
}

// witnessAddrs returns the address of every session, with its port and with zero, which
// is what a peer observation has when the port is unknown.
func (cov *coverage) witnessAddrs() map[netip.AddrPort]bool {
	addrs := map[netip.AddrPort]bool{}
	add := func(addr netip.AddrPort) {
		if !addrs[addr] {
			addrs[addr], addrs[netip.AddrPortFrom(addr.Addr(), 0)] = true, true
		}
	}
	for _, s := range cov.sessions {
		add(s.join.Addr)
	}
	for e := range cov.coldStore.all() {
		var join model.WitnessJoin
		e.head(&join)
		add(join.Addr)
	}
	return addrs
}

// verifiedBytes may exceed what one report received by up to a piece, whose
// first blocks came during the previous report.
func verifiedBytes(seen *model.PeerObservation, size, pieceLength int64) int64 {
	if !seen.Checked || pieceLength == 0 && len(seen.Pieces) > 0 {
		return seen.Received
	}
	var verified int64
	for _, piece := range slices.Compact(slices.Sorted(slices.Values(seen.Pieces))) {
		length := pieceLength
		if size > 0 {
			length = min(length, max(0, size-model.Scale(pieceLength, int64(piece), 1)))
		}
		verified = model.Add(verified, length)
	}
	return min(verified, model.Add(seen.Received, pieceLength))
}
