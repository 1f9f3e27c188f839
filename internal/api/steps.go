package api

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A node can stop between any two steps of a write, and go on at any later time. So no step
// may rest on what the node saw before it. From feature level 3 on:
//
//   - What a write does in the directory is one command, which knows the act's id (do, doWith).
//   - Its steps in other groups carry the ticket of that command, and fsm.Fence lets each
//     through once, and never over a later write's (delegate, and the import).
//   - Every attempt sends every step, and answers 200 only when all have been taken.

func (s *Service) atLevel3() bool { return new(s.Directory.Policy()).Follows(model.FencedWrites) }

// do makes a change in the directory and logs the call. When it returns, this
// node's copy shows the change.
func do[T any, P codec.Pointer[T]](c call, action directory.Action[T, P], change *T) error {
	defer c.unlistSince(c.unlistedBefore())
	return c.catchUpAfter(action.Do(c.Cluster, c.act, change))
}

// doWith is do with riders.
func doWith[T any, P codec.Pointer[T]](c call, action directory.Carrier[T, P], change *T, riders *directory.Riders) error {
	if c.atLevel3() {
		defer c.unlistSince(c.unlistedBefore())
		return c.catchUpAfter(action.DoWith(c.Cluster, c.act, change, riders))
	}
	repeated := c.repeated()
	if err := do(c, action.Action, change); err != nil || len(riders.Names)+len(riders.Notes) == 0 {
		return err
	}
	for _, name := range riders.Names {
		if err := c.setNameUnfenced(name, repeated); err != nil {
			return err
		}
	}
	_, err := each(riders.Notes, func(note directory.Act) (None, error) { return None{}, call{Service: c.Service, act: note}.note() })
	return c.catchUpAfter(err)
}

// catchUpAfter makes this node's copy show a change that did not fail.
func (s *Service) catchUpAfter(failure error) error {
	if failure != nil {
		return failure
	}
	return s.Cluster.Barrier(fsm.Directory)
}

// note logs a call whose effect lies outside the directory.
func (c call) note() error { return directory.Note.Do(c.Cluster, c.act, &codec.Empty{}) }

// delegate has another group make or refuse the call, by step, and logs it if it was made.
// If this node stops before that, concludeIntents does.
func (c call) delegate(group fsm.Group, step func(fsm.Ticket) error) error {
	ticket, err := directory.Begin.Call(c.Cluster, fsm.Directory, &directory.Intent{Group: group, Act: c.act})
	if err != nil {
		return err
	}
	err = step(ticket)
	if _, refused := errors.AsType[*fsm.Refusal](err); err != nil && !refused {
		return err
	}
	_, unlogged := directory.Conclude.Call(c.Cluster, fsm.Directory, &fsm.Endings{{Ticket: ticket, Made: err == nil}})
	return cmp.Or(err, unlogged)
}

// concludeIntents ends the intents whose groups have answered them, or no longer can.
func (s *Service) concludeIntents() error {
	open := byGroup[fsm.Ticket]{}
	for _, intent := range s.Directory.Intents() {
		open.add(intent.Group, intent.Ticket)
	}
	_, err := each(slices.Sorted(maps.Keys(open)), func(group fsm.Group) (None, error) {
		read, expiredMs := ledger.ReadEndings.Call, s.NowMs()-fsm.TicketValidMs-model.DayMs
		if group == fsm.Roster {
			read = roster.ReadEndings.Call
		}
		endings, err := read(s.Cluster, group, new(fsm.Tickets(open[group])))
		for _, ticket := range open[group] {
			if ticket.IssuedAtMs() < expiredMs {
				endings = append(endings, fsm.Ending{Ticket: ticket}) // an ending before it in the list comes first
			}
		}
		if err == nil && len(endings) > 0 {
			_, err = directory.Conclude.Call(s.Cluster, fsm.Directory, &endings)
		}
		return None{}, err
	})
	return err
}

// unlessFinished is for a cluster below level 3, whose later steps know no ticket. Their end is
// noted as an act of its own, so that an attempt which starts after it repeats none of them.
func (c call) unlessFinished(steps func() error) error {
	if c.key == nil {
		return steps()
	}
	end := c.end()
	if end.repeated() {
		return nil
	}
	if err := steps(); err != nil {
		return err
	}
	return end.note()
}

func (c call) end() call {
	c.act.ID, c.act.Action = ^c.act.ID, c.act.Action+".finished"
	return c
}
