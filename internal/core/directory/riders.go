package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Riders is what takes effect in the same step as a change, or not at all. It belongs to level 3.
type Riders struct {
	Names   Names
	Hybrids Hybrids
	// Notes follow the change's own entry in the audit log.
	Notes []Act
}

// Code implements codec.Value.
func (r *Riders) Code(c *codec.Coder) {
	r.Names.Code(c)
	r.Hybrids.Code(c)
	codec.Slice(c, &r.Notes)
}

// carry makes the change of an act, and with it the riders, unless the act has ended.
func (d *Directory) carry(at fsm.Stamp, act *Act, riders *Riders, change func() error) error {
	if ended, refusal := d.outcomeOf(act); ended {
		return refusal
	}
	if err := checkNames(riders.Names); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	d.setNames(riders.Names)
	d.nameHybrids(riders.Hybrids)
	for _, note := range riders.Notes {
		d.record(at, note)
	}
	return nil
}

// Carrier is an Action that also takes Riders.
type Carrier[T any, P codec.Pointer[T]] struct {
	Action[T, P]
	carrying *fsm.Op[*Directory, carried[T, P], codec.Empty]
}

type carried[T any, P codec.Pointer[T]] struct {
	riders Riders
	acted[T, P]
}

func (r *carried[T, P]) Code(c *codec.Coder) {
	r.riders.Code(c)
	r.acted.Code(c)
}

func carrier[T any, P codec.Pointer[T]](code byte, a Action[T, P]) Carrier[T, P] {
	return Carrier[T, P]{a, fsm.Command(code, func(d *Directory, at fsm.Stamp, r *carried[T, P]) (codec.Empty, error) {
		defer d.watchChange(at, &r.act, &r.change)()
		return codec.Empty{}, d.carry(at, &r.act, &r.riders, func() error { return a.apply(d, at, &r.acted) })
	}).Since(model.Level3)}
}

// DoWith is Do with riders.
func (a Carrier[T, P]) DoWith(caller fsm.Caller, act Act, change *T, riders *Riders) error {
	_, err := a.carrying.Call(caller, fsm.Directory, &carried[T, P]{*riders, acted[T, P]{act, *change}})
	return err
}

// The actions that take riders.
var (
	ChangeNamedMember  = carrier(182, ChangeMember)
	ChangeNamedTorrent = carrier(183, ChangeTorrent)
	RevokeNotedHost    = carrier(184, RevokeHost)
)
