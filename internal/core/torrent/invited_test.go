package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

var anywhere = model.Anywhere(addrOf(1).Addr())

// askForPiece plays a whole audit of a seeder, and returns its task's endpoints and its result.
func (r *rig) askForPiece(member *model.Announce, id uint64, seen ...model.PeerObservation) (dial []netip.AddrPort, result evidence.Trial) {
	return r.askAndReport(member, id, model.WitnessReport{Peers: seen})
}

func (r *rig) askAndReport(member *model.Announce, id uint64, only model.WitnessReport) (dial []netip.AddrPort, result evidence.Trial) {
	r.mustAnnounce(member)
	a := model.Assignment{
		ID: id, Kind: model.AuditServing, InfoHash: member.InfoHash, Member: member.Member, Host: 1, Witness: "w", Addr: addrOf(5000),
		Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs + usualIntervalMs}, Shown: true, TakeBytes: terms.PieceLength,
	}
	call(r, torrent.Assign, torrent.Assignments{a})
	dial = call(r, torrent.Tasks, torrent.TasksRequest{Host: 1})[0].Dial
	event := model.WitnessEvent{Host: 1, Witness: "w", InfoHash: member.InfoHash}
	join, report := event, event
	join.Join = &model.WitnessJoin{Addr: addrOf(5001), Assignment: id}
	call(r, torrent.Witness, torrent.WitnessEvents{join})
	r.pass(usualIntervalMs / 2)
	only.Seq, only.Period, only.Final, report.Report = 1, model.Period{FromMs: a.FromMs, ToMs: r.nowMs}, true, &only
	call(r, torrent.Witness, torrent.WitnessEvents{report})
	for range 6 {
		r.pass(usualIntervalMs)
		r.mustAnnounce(member)
		for _, in := range r.finalize() {
			if len(in.Trials) > 0 {
				result = in.Trials[0]
			}
		}
	}
	return dial, result
}

func pieceFrom(addr netip.AddrPort) model.PeerObservation {
	return model.PeerObservation{Addr: addr, Received: terms.PieceLength, Pieces: []uint32{3}, Checked: true, WantedMs: 60_000}
}

func TestEverySecondAuditInvitesAMemberUntilItSendsAPiece(t *testing.T) {
	r, member := newRig(t, usualIntervalMs), seeder(1, 1)
	for i, invited := range []bool{false, true, false, true, false, false} {
		var seen []model.PeerObservation
		if i == 3 {
			seen = append(seen, pieceFrom(anywhere))
		}
		dial, result := r.askForPiece(member, uint64(1+i), seen...)
		if dial[0] != member.Addr || slices.Contains(dial, anywhere) != invited || (result.Verified > 0) != (i == 3) {
			t.Errorf("audit %d lists %v, and gives %+v", i, dial, result)
		}
	}
}

func TestAMemberAtASharedEndpointIsInvited(t *testing.T) {
	for _, level := range []model.Level{model.Level2, model.Level3} {
		r, member, neighbour := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 2)
		r.policy.Level, neighbour.Addr = level, member.Addr
		r.shard = torrent.New(group, layout, r.policy, &r.archive)
		r.mustAnnounce(neighbour)
		want := []netip.AddrPort{member.Addr}
		if level == model.Level3 {
			want = append(want, netip.AddrPortFrom(member.Addr.Addr(), 0), anywhere)
		}
		dial, result := r.askForPiece(member, 1, pieceFrom(anywhere))
		if !slices.Equal(dial, want) || result.Assignment != 1 || (result.Verified > 0) != (level == model.Level3) {
			t.Errorf("at level %d the audit lists %v, and gives %+v", level, dial, result)
		}
	}
}

func TestACallerFromAnywhereCountsAgainstNobody(t *testing.T) {
	junk, silent := pieceFrom(anywhere), pieceFrom(anywhere)
	junk.Pieces, junk.Failed = nil, 1
	silent.Pieces, silent.Received = nil, 0
	for _, seen := range []model.PeerObservation{junk, silent} {
		_, result := newRig(t, usualIntervalMs).askForPiece(seeder(1, 1), 1, seen)
		if result.Assignment != 1 || result.Reached || result.Failed > 0 || result.WantedMs > 0 {
			t.Errorf("%+v gives %+v", seen, result)
		}
	}
}

// missTrial plays a trial in which the member can neither be dialled nor calls the port that it is told.
func (h *hearing) missTrial() {
	h.says(0)
	h.report(model.TrialReport{Ports: []netip.AddrPort{oneTimePort}})
	h.says(0)
	h.report(model.TrialReport{Final: true})
}

func TestTheFirstAuditInvitesAMemberThatNoTrialReached(t *testing.T) {
	for _, reached := range []bool{false, true} {
		h := newHearing(t, 64)
		if reached {
			h.says(0)
			h.dialled()
			h.says(64)
		} else {
			h.missTrial()
		}
		member := model.Announce{Member: 1, PeerID: model.PeerID{1}, Addr: tried, Uploaded: h.uploaded, Terms: terms}
		for i, invited := range []bool{!reached, true, false, true} {
			if dial, _ := h.askForPiece(&member, uint64(1+i)); slices.Contains(dial, anywhere) != invited {
				t.Errorf("audit %d of a member that a trial reached (%v) lists %v", i, reached, dial)
			}
		}
	}
}

// shown returns how many hosts the member's trials pass over.
func (h *hearing) shown() int {
	return len(call(h.rig, torrent.FindCandidates, torrent.CandidatesRequest{Members: []model.MemberID{1}, Limit: 1})[0].Trials.Shown)
}

// missAndDial plays a trial that misses the member and one that dials it, and assigns the next.
func (h *hearing) missAndDial() {
	h.missTrial()
	if h.shown() != 1 {
		h.Fatalf("the member was shown %d hosts", h.shown())
	}
	h.assign()
	h.says(0)
	h.dialled()
	h.says(192)
	h.says(0)
	h.assign()
}

// A host that misses the member again is one that it blocks.
func TestTheFirstDialledTrialForgetsTheHostsThatWereShown(t *testing.T) {
	for _, level := range []model.Level{model.Level2, model.Level3} {
		h := newHearingAt(t, level, 64)
		h.missAndDial()
		first := h.shown()
		h.missAndDial()
		if (first == 0) != (level == model.Level3) || h.shown() != 1 {
			t.Errorf("at level %d trials pass over %d hosts, and then %d", level, first, h.shown())
		}
	}
}

func TestAHinderedAuditCountsOnlyIfItGotAPiece(t *testing.T) {
	r, member := newRig(t, usualIntervalMs), seeder(1, 1)
	_, silent := r.askAndReport(member, 1, model.WitnessReport{Hindered: true})
	_, served := r.askAndReport(member, 2, model.WitnessReport{Hindered: true, Peers: []model.PeerObservation{pieceFrom(member.Addr)}})
	if silent.Member != 0 || served.Verified == 0 {
		t.Errorf("got %+v and %+v", silent, served)
	}
}
