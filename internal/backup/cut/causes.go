package cut

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// A command that carries one group's change to another belongs here. Announces, witness reports and priors
// do not: they bring all that they need, and are right whether or not their source is in the cut.

func (r *Replay) directory() *directory.Directory {
	return r.byGroup[fsm.Directory].Machine.(*directory.Directory)
}

func (r *Replay) ledger(group fsm.Group) *ledger.Shard {
	return r.byGroup[group].Machine.(*ledger.Shard)
}

func (r *Replay) hasCauses(group fsm.Group, entry *replica.Entry) bool {
	for command := range entry.Commands() {
		var found bool
		switch group.Kind() {
		case fsm.KindTorrent:
			found = r.hasCauseForTorrents(command)
		case fsm.KindMember:
			found = r.hasCauseForLedger(group, command)
		default:
			found = r.hasCauseForDirectory(command)
		}
		if !found {
			return false
		}
	}
	return true
}

func (r *Replay) hasCauseForTorrents(command []byte) bool {
	if policy, is := torrent.SetPolicy.Request(command); is {
		return policy.Revision <= r.directory().Policy().Revision
	}
	if list, is := torrent.Unlist.Request(command); is {
		return all(*list, func(u model.Unlisting) bool { return u.Number <= r.directory().LastUnlisting() })
	}
	if member, is := torrent.EraseMember.Request(command); is {
		return r.isErased(*member)
	}
	if _, is := torrent.SettleCharges.Request(command); is {
		return !r.directory().Settings().MovingIn
	}
	if start, is := torrent.ImportOnce.Begins(command); is {
		var ticket fsm.Ticket
		ticket.Code(new(codec.Decoder(start)))
		return r.directory().HasIssued(ticket)
	}
	return true
}

func (r *Replay) hasCauseForLedger(group fsm.Group, command []byte) bool {
	if delivery, is := ledger.DeliverPermitted.Request(command); is {
		return r.isSealed(&delivery.Batch, group)
	}
	if batch, is := ledger.Deliver.Request(command); is {
		return r.isSealed(batch, group)
	}
	if policy, is := ledger.SetPolicy.Request(command); is {
		return policy.Revision <= r.directory().Policy().Revision
	}
	if decision, is := ledger.DecideOnce.Request(command); is {
		return r.directory().HasIssued(decision.Ticket)
	}
	if balances, is := ledger.SetBalancesOnce.Request(command); is {
		return r.directory().HasIssued(balances.Ticket)
	}
	if words, is := ledger.SetAddresses.Request(command); is {
		return r.directory().HasIssued(words.Ticket)
	}
	if members, is := ledger.EraseAddresses.Request(command); is {
		return all(*members, r.isErased)
	}
	return true
}

func (r *Replay) hasCauseForDirectory(command []byte) bool {
	if tokens, is := directory.EndSpentTokens.Request(command); is {
		return all(*tokens, func(t model.SpentToken) bool {
			return r.byGroup[r.layout.TorrentGroup(t.InfoHash)].Machine.(*torrent.Shard).HasSpent(t)
		})
	}
	if standing, is := directory.CopyStanding.Change(command); is {
		return standing.Steps <= r.ledger(r.layout.MemberGroup(standing.Member)).Steps(standing.Member)
	}
	if endings, is := directory.Conclude.Request(command); is {
		return all(r.directory().Intents(), func(intent directory.Intent) bool {
			made := intent.Group.Kind() == fsm.KindMember && slices.Contains(*endings, fsm.Ending{Ticket: intent.Ticket, Made: true})
			return !made || r.ledger(intent.Group).HasDecided(intent.Ticket)
		})
	}
	return true
}

func (r *Replay) isSealed(batch *outbox.Batch, destination fsm.Group) bool {
	source := r.byGroup[batch.Source]
	return source == nil || all(source.routes, func(kept route) bool { return kept.destination != destination || batch.Seq <= kept.last })
}

func (r *Replay) isErased(id model.MemberID) bool {
	member, _ := r.directory().Member(id) // one that is unknown is not erased
	return member.Erased
}

func all[T any](items []T, holds func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !holds(item) })
}
