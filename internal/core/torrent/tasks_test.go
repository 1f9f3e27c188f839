package torrent_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

func (r *rig) assignAudit(kind model.AuditKind, infoHash model.InfoHash, member model.MemberID) {
	call(r, torrent.Assign, torrent.Assignments{{
		ID: 1, Kind: kind, InfoHash: infoHash, Member: member, Host: 1, Witness: "w", Addr: addrOf(5000),
		Period: model.Period{FromMs: r.nowMs, ToMs: r.nowMs + usualIntervalMs}, Shown: true, TakeBytes: terms.PieceLength,
	}})
}

func TestATaskSaysTheLeastThatEachMemberLacks(t *testing.T) {
	for kind, audited := range map[model.AuditKind]model.MemberID{model.AuditPossession: 1, model.AuditWatch: 0} {
		r, ahead, behind, other := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 1), seeder(1, 2)
		ahead.Left, other.Left = 1000, 3000
		behind.Left, behind.Addr, behind.PeerID[19] = 2000, addrOf(77), 77
		for _, a := range []*model.Announce{ahead, behind, other} {
			r.mustAnnounce(a)
		}
		r.assignAudit(kind, ahead.InfoHash, audited)
		want := map[netip.AddrPort]int64{ahead.Addr: 1000, behind.Addr: 1000}
		if audited == 0 {
			want[other.Addr] = 3000
		}
		task := call(r, torrent.TasksWithLeft, torrent.TasksRequest{Host: 1})[0]
		if len(task.Dial) != len(want) || !slices.EqualFunc(task.Dial, task.Left, func(addr netip.AddrPort, left int64) bool { return want[addr] == left }) {
			t.Errorf("a %s task lists %v, which lack %v", kind, task.Dial, task.Left)
		}
	}
}

func TestAnInvitationIsInTheFamiliesOfAllTheMembersPeers(t *testing.T) {
	r, member, neighbour, decoy := newRig(t, usualIntervalMs), seeder(1, 1), seeder(1, 2), seeder(1, 1)
	neighbour.Addr, decoy.Addr, decoy.PeerID[19] = member.Addr, netip.MustParseAddrPort("[2001:db8::1]:6881"), 77
	for _, a := range []*model.Announce{member, neighbour, decoy} {
		r.pass(1000)
		r.mustAnnounce(a)
	}
	r.assignAudit(model.AuditServing, member.InfoHash, member.Member)
	dial := call(r, torrent.Tasks, torrent.TasksRequest{Host: 1})[0].Dial
	if !slices.Contains(dial, anywhere) || !slices.Contains(dial, model.Anywhere(decoy.Addr.Addr())) {
		t.Errorf("the task lists %v", dial)
	}
}
