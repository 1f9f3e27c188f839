package torrent

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// From feature level 3 on, erasures and deletions reach a shard among the unlistings, and so
// once and in order. It keeps them for a horizon, to turn away what was sent before them.

func (s *Shard) withdraw(at fsm.Stamp, u *model.Unlisting) {
	switch {
	case u.Loading:
		s.registry.DropImportedPeers(fsm.Ticket(u.Number))
		return
	case u.Erased:
		_, _ = s.eraseMember(at, &u.Member) // it never fails
	case s.frame.Layout.TorrentGroup(u.InfoHash) == s.frame.Group:
		_, _ = s.deleteTorrent(at, &u.InfoHash) // likewise
	default:
		return
	}
	for len(s.withdrawals) > 0 && u.AtMs-s.withdrawals[0].AtMs > s.frame.Policy.HorizonMs() {
		s.withdrawals = s.withdrawals[1:]
	}
	s.withdrawals = append(s.withdrawals, *u)
}

// withdrawnSince returns the members that were erased, and the torrents that were deleted, after a ticket was issued.
func (s *Shard) withdrawnSince(ticket fsm.Ticket) (erased map[model.MemberID]bool, deleted map[model.InfoHash]bool) {
	erased, deleted = map[model.MemberID]bool{}, map[model.InfoHash]bool{}
	for _, u := range slices.Backward(s.withdrawals) {
		switch {
		case fsm.Ticket(u.Number) < ticket:
			return erased, deleted
		case u.Erased:
			erased[u.Member] = true
		default:
			deleted[u.InfoHash] = true
		}
	}
	return erased, deleted
}

// ImportPart is some of an import's rows for one shard.
type ImportPart struct {
	Ticket fsm.Ticket
	// Number is the same in every attempt at the import, and differs between its parts for a shard.
	Number   uint64
	Snatches SwarmCountsList
	Peers    Announces
}

// Code implements codec.Value.
func (p *ImportPart) Code(c *codec.Coder) {
	p.Ticket.Code(c)
	codec.Uint(c, &p.Number)
	p.Snatches.Code(c)
	p.Peers.Code(c)
}

// ImportOnce is ImportSnatches and ImportPeers, once for each part. It passes over the
// members and torrents that were withdrawn after the import began, and over rows that a later import has left behind.
var ImportOnce = fsm.Command(180, (*Shard).importOnce).Since(model.Level3)

func (s *Shard) importOnce(at fsm.Stamp, part *ImportPart) (none codec.Empty, _ error) {
	return none, s.registry.Imports.Once(at, fsm.Step{Ticket: part.Ticket, Subject: part.Number}, func() error {
		erased, deleted := s.withdrawnSince(part.Ticket)
		part.Peers = slices.DeleteFunc(part.Peers, func(a model.Announce) bool { return erased[a.Member] || deleted[a.InfoHash] })
		part.Snatches = slices.DeleteFunc(part.Snatches, func(row SwarmCounts) bool { return deleted[row.InfoHash] })
		if s.frame.Policy.Follows(model.LateImportsLowerNothing) && s.registry.Imports.Overtaken(part.Ticket) {
			part.Peers = slices.DeleteFunc(part.Peers, func(a model.Announce) bool { return s.registry.WouldLowerBase(&a) })
		}
		if _, err := s.importPeers(at, &part.Peers); err != nil {
			return err
		}
		_, err := s.importSnatches(at, &part.Snatches)
		return err
	})
}
