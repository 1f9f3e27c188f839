package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var staller = netip.MustParseAddrPort("10.0.0.2:6881")

// visit sends a witness to a member, and returns how to report that it has had a piece from an endpoint.
func (h *hearing) visit(kind model.AuditKind, member model.MemberID) (report func(from netip.AddrPort)) {
	a := model.Assignment{
		ID: uint64(member), Kind: kind, Member: member, Host: 8, Witness: string(kind), Addr: oneTimePort,
		Period: model.Period{FromMs: h.nowMs, ToMs: h.nowMs + trialIntervalMs/4}, Shown: true, TakeBytes: terms.PieceLength,
	}
	call(h.rig, torrent.Assign, torrent.Assignments{a})
	call(h.rig, torrent.Witness, torrent.WitnessEvents{{Host: a.Host, Witness: a.Witness, Join: &model.WitnessJoin{Addr: a.Addr, Assignment: a.ID}}})
	return func(from netip.AddrPort) {
		report := model.WitnessReport{Seq: 1, Period: model.Period{FromMs: a.FromMs, ToMs: h.nowMs}, Final: true, Peers: []model.PeerObservation{pieceFrom(from)}}
		call(h.rig, torrent.Witness, torrent.WitnessEvents{{Host: a.Host, Witness: a.Witness, Report: &report}})
	}
}

func (h *hearing) rises(bytes int64) func() {
	return func() {
		h.uploaded += bytes
		h.announceAs(1, tried, h.uploaded, 0)
	}
}

// stepsOf returns an audit of member 1, in which it claims a piece more than that audit took.
func (h *hearing) stepsOf(kind model.AuditKind) []func() {
	if kind == model.AuditTrial {
		return []func(){func() { h.assign() }, h.rises(0), h.dialled, h.rises(h.drawn + terms.PieceLength)}
	}
	var report func(netip.AddrPort)
	return []func(){func() { report = h.visit(kind, 1) }, func() { report(tried) }, h.rises(2 * terms.PieceLength), func() { h.says(0) }}
}

// Member 2 stalls in its storage audit, whose witness reports at each point of member 1's audit.
func TestFinishingAnotherMembersPieceIsNoExcess(t *testing.T) {
	for kind, first := range map[model.AuditKind]int{model.AuditServing: 0, model.AuditTrial: 2} {
		for at := first; at <= 4; at++ {
			for _, sender := range []netip.AddrPort{tried, staller} {
				h := &hearing{rig: newRigAt(t, model.LevelMax, trialIntervalMs), drawn: model.TrialBytesMax}
				h.says(0)
				h.announceAs(2, staller, 0, 0)
				report := h.visit(model.AuditStorage, 2)
				for _, step := range slices.Insert(h.stepsOf(kind), at, func() { report(sender) }) {
					h.pass(10_000)
					step()
				}
				if got, _ := h.results(); len(got) != 1 || got[0].Disturbed != (sender == tried) {
					t.Errorf("%s audit, with a piece from %v at step %d: %+v", kind, sender, at, got)
				}
			}
		}
	}
}
