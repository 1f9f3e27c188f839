package ledger

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// NoteChargeOrder adds a StepChargeOrder for the request's Download. ReadEndings knows of it.
var NoteChargeOrder = fsm.Command(62, func(s *Shard, at fsm.Stamp, r *FencedCorrection) (codec.Empty, error) {
	order := &r.Request
	// It commutes with corrections, so it is fenced as one.
	return codec.Empty{}, s.decided.Once(at, fsm.Step{Ticket: r.Ticket, Kind: uint8(StepCorrection)}, func() error {
		if err := s.checkOwner(order.Member); err != nil {
			return err
		}
		account := s.accounts.get(order.Member)
		s.take(&account, &Step{Kind: StepChargeOrder, AtMs: at.AtMs, Actor: order.Actor, Reason: order.Reason, OrderedBytes: order.Download})
		s.save(at.AtMs, &account)
		return nil
	})
}).Since(model.Level(model.ChargesByStaff))
