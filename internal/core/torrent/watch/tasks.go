package watch

import (
	"cmp"
	"math"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/peerlist"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// dialMax bounds the endpoints in one task, other than a tour.
const dialMax = 50

// TasksWithLeft implements the operation of that name.
func (s *Watch) TasksWithLeft(request *TasksRequest) (TaskListWithLeft, error) {
	tasks, err := s.Tasks(request)
	return TaskListWithLeft(tasks), err
}

// TaskListWithLeft is TasksWithLeft's reply.
type TaskListWithLeft []model.Task

// Code implements codec.Value.
func (l *TaskListWithLeft) Code(c *codec.Coder) {
	(*TaskList)(l).Code(c)
	for i := range *l {
		codec.SliceOf(c, &(*l)[i].Left, codec.Int[int64])
		codec.SliceOf(c, &(*l)[i].Others, codec.AddrPort)
	}
}

// Tasks implements the operation of that name.
func (s *Watch) Tasks(request *TasksRequest) (TaskList, error) {
	tasks := s.trialTasks(request.Host)
	for _, sw := range s.watched {
		for a := range sw.Buffer.Tasks(s.Clock.NowMs) {
			if a.Host == request.Host {
				tasks = append(tasks, s.taskFor(sw, a))
			}
		}
	}
	slices.SortFunc(tasks, func(a, b model.Task) int { return cmp.Compare(a.ID, b.ID) })
	return tasks, nil
}

func (s *Watch) taskFor(sw *swarms.Swarm, a *model.Assignment) model.Task {
	task := model.Task{Assignment: *a}
	add := func(addr netip.AddrPort, member model.MemberID) {
		task.Dial = append(task.Dial, addr)
		if s.Policy.Follows(model.DrawnPieces) {
			task.Left = append(task.Left, s.leastLeft(sw, member))
		}
	}
	for _, p := range visited(sw, a, s.Clock.NowMs) {
		for _, addr := range sw.AppendAddrs(nil, p) {
			if a.IsTour() || addr.Port() != 0 && len(task.Dial) < dialMax {
				add(addr, p.Member)
			}
		}
	}
	for _, addr := range s.invitations(sw, a, task.Dial) {
		add(addr, a.Member)
	}
	if a.Kind == model.AuditStorage {
		task.Others = otherSeeders(sw, a)
	}
	return task
}

// leastLeft returns the fewest bytes that a member's listed peers lack. A piece counts for the member, whichever peer
// sends it, so one that announces little progress must not answer for one that announces much.
func (s *Watch) leastLeft(sw *swarms.Swarm, member model.MemberID) int64 {
	least := int64(math.MaxInt64)
	for p := range sw.ListedPeers(member) {
		least = min(least, s.swarms.Counted(p).Left())
	}
	return min(least, model.AssignmentIDMax) // JSON readers hold no more
}

// visited returns the peers of the audited members or, for a watch, a peer list.
func visited(sw *swarms.Swarm, a *model.Assignment, nowMs int64) (peers []*swarms.Peer) {
	if a.IsTour() {
		return tourStops(sw, a)
	}
	if a.Member != 0 {
		return slices.Collect(sw.ListedPeers(a.Member))
	}
	random := peerlist.Draws(a.Seed + uint64(nowMs))
	for _, i := range peerlist.Sample(sw, dialMax, &random) {
		if !sw.Buffer.OnTrial(sw.At(i).Member) {
			peers = append(peers, sw.At(i))
		}
	}
	return peers
}

// invitations returns the endpoints that a task lists beyond those to dial. A member that shares one is invited to call from anywhere,
// in each address family that any of its peers has. So is one that has sent no piece, in every second audit. The others keep strangers out.
// A storage audit always invites, since a neighbour that calls a witness's usual port would pass in the member's place.
// A shared address is listed once more with port zero, which tells a witness that invites not to dial it, since the neighbour may answer.
func (s *Watch) invitations(sw *swarms.Swarm, a *model.Assignment, dial []netip.AddrPort) (addrs []netip.AddrPort) {
	asksForAPiece := a.Kind == model.AuditServing || a.Kind == model.AuditPossession || a.Kind == model.AuditStorage
	if !s.Policy.Follows(model.ProofOfPossession) || a.Member == 0 || !asksForAPiece {
		return nil
	}
	for i, addr := range dial {
		if s.sharedByAnother(sw, a.Member, dial[i:i+1]) {
			addrs = append(addrs, netip.AddrPortFrom(addr.Addr(), 0))
		}
	}
	if len(addrs) == 0 && a.Kind != model.AuditStorage && !sw.Buffer.Invites(a.Member) {
		return nil
	}
	for p := range sw.ListedPeers(a.Member) {
		for _, addr := range sw.AppendAddrs(nil, p) {
			if anywhere := model.Anywhere(addr.Addr()); !slices.Contains(addrs, anywhere) {
				addrs = append(addrs, anywhere)
			}
		}
	}
	return addrs
}
