package sealing

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
)

// leasesMax bounds the backups that hold the outbox at once. More are refused.
const leasesMax = 16

type lease struct {
	Lease
	renewedAtMs int64
}

func (l *lease) Code(c *codec.Coder) {
	l.Lease.Code(c)
	codec.Int(c, &l.renewedAtMs)
}

func (s *Sealer) expireLeases() {
	s.leases = slices.DeleteFunc(s.leases, func(l lease) bool { return !s.isInForce(l) })
}

func (s *Sealer) isInForce(l lease) bool { return l.renewedAtMs > s.Clock.Ago(l.ForMs) }

// Cut implements the operation of that name.
func (s *Sealer) Cut(_ fsm.Stamp, cursors *Cursors) (Deliveries, error) {
	s.expireLeases()
	if s.Policy.Follows(model.ShelvedFindings) {
		for _, destination := range s.Layout.MemberGroups() {
			s.outbox.Shelve(destination, outbox.ShelveFindingsMin, s.archive)
		}
	}
	held := len(s.leases) > 0
	if s.Policy.Follows(model.QueuesOnDisk) {
		for _, destination := range s.Layout.MemberGroups() {
			s.outbox.SpillAllButSightings(destination, outbox.SpillSlowUsageMin, s.archive)
		}
		if held {
			s.outbox.Hold(*cursors, s.archive)
		} else {
			s.outbox.Release()
		}
		held = false
	}
	if s.Policy.Follows(model.RunsOfUsage) {
		return s.outbox.CutRuns(*cursors, held), nil
	}
	deliveries := s.outbox.Cut(*cursors, held)
	if !s.Policy.Follows(model.DeliveredThrough) {
		for i := range deliveries {
			deliveries[i].SpilledAfter = 0 // a node of the last release could not decode it
		}
	}
	return deliveries, nil
}

// Spill implements the operation of that name.
func (s *Sealer) Spill(_ fsm.Stamp, stuck *outbox.Cursor) (codec.Empty, error) {
	switch {
	case s.Policy.Follows(model.QueuesOnDisk):
		s.outbox.Shelve(stuck.Destination, outbox.SpillFindingsMin, s.archive)
		s.outbox.SpillAllButSightings(stuck.Destination, outbox.SpillUsageMin, s.archive)
	case s.Policy.Follows(model.ShelvedFindings):
		s.outbox.Shelve(stuck.Destination, outbox.SpillFindingsMin, s.archive)
		s.outbox.SpillUsage(stuck.Destination, outbox.SpillUsageMin, s.archive)
	case s.Policy.CompactHistory: // the first release would not know a spilled batch
		s.outbox.Spill(stuck.Destination, s.archive)
	}
	return codec.Empty{}, nil
}

// Unspill implements the operation of that name.
func (s *Sealer) Unspill(cursor *outbox.Cursor) (outbox.Batch, error) {
	return outbox.Unspill(s.archive, cursor)
}

// ReadBatch implements the operation of that name.
func (s *Sealer) ReadBatch(cursor *outbox.Cursor) (outbox.Batch, error) {
	return s.outbox.BatchAfter(cursor)
}

// HoldOutbox implements the operation of that name.
func (s *Sealer) HoldOutbox(_ fsm.Stamp, request *Lease) (LeaseReply, error) {
	if request.ForMs < 0 || request.ForMs > LeaseMsMax {
		return LeaseReply{}, fsm.Refuse(fsm.Invalid, "a hold lasts from 0 to %d ms", LeaseMsMax)
	}
	s.expireLeases()
	i := slices.IndexFunc(s.leases, func(l lease) bool { return l.ID == request.ID })
	if i >= 0 {
		s.leases = slices.Delete(s.leases, i, i+1)
	}
	if request.ForMs > 0 {
		if len(s.leases) == leasesMax {
			return LeaseReply{}, fsm.Refuse(fsm.Conflict, "%d backups are running already", leasesMax)
		}
		s.leases = append(s.leases, lease{Lease: *request, renewedAtMs: s.Clock.NowMs})
	}
	return LeaseReply{WasHeld: i >= 0}, nil
}

// RenewHold implements the operation of that name.
func (s *Sealer) RenewHold(at fsm.Stamp, request *Lease) (Renewal, error) {
	if !s.IsHeldBy(request.ID) {
		return Renewal{}, nil
	}
	_, err := s.HoldOutbox(at, request)
	return Renewal{true, at.Index}, err
}

// AddUsage queues usage of a swarm for the ledger.
func (s *Sealer) AddUsage(sw *swarms.Swarm, usage outbox.Usage) {
	s.watch.CountMemberBytes(usage.Downloaded, sw.Size)
	s.outbox.AddUsage(&usage)
}
