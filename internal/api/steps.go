package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/cluster/roster"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A node can stop between any two steps of a write, and go on at any later time. So no step
// may rest on what the node saw before it.
//
//   - What a write does in the directory is one command, which knows the act's id (do, doWith).
//   - Its steps in other groups carry the ticket of that command, and fsm.Fence lets each
//     through once, and never over a later write's (delegate, and the import).
//   - Every attempt sends every step, and answers 200 only when all have been taken.

// errSwitching answers a write to a cluster of an earlier release, whose rules lack those steps.
var errSwitching = fmt.Errorf("%w: the cluster takes writes once it has switched to feature level %d. "+
	"Start every node on this release, or remove one that is lost", fsm.ErrUnavailable, model.LevelMax)

// errBegunEarlier answers a repeat of an import that has no ticket.
var errBegunEarlier = fsm.Refuse(fsm.Conflict, "this request was begun before the upgrade. Check its effect, and send it under a new key if need be")

func (s *Service) takesWrites() bool { return new(s.Directory.Policy()).Follows(model.FencedWrites) }

// do makes a change in the directory and logs the call. When it returns, this
// node's copy shows the change.
func do[T any, P codec.Pointer[T]](c call, action directory.Action[T, P], change *T) error {
	defer c.unlistSince(c.unlistedBefore())
	return c.catchUpAfter(action.Do(c.Cluster, c.act, change))
}

// doWith is do with riders.
func doWith[T any, P codec.Pointer[T]](c call, action directory.Carrier[T, P], change *T, riders *directory.Riders) error {
	defer c.unlistSince(c.unlistedBefore())
	return c.catchUpAfter(action.DoWith(c.Cluster, c.act, change, riders))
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
// If this node stops before that, concludeIntents does. The ticket is zero for a call that a release without tickets began.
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
	open := fanout.ByGroup[fsm.Ticket]{}
	for _, intent := range s.Directory.Intents() {
		open.Add(intent.Group, intent.Ticket)
	}
	_, err := fanout.Each(slices.Sorted(maps.Keys(open)), func(group fsm.Group) (None, error) {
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
