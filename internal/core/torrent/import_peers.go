package torrent

import (
	"cmp"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/count/proof"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent/account"
	"github.com/lanternhold/lanternhold/internal/core/torrent/swarms"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

func (s *Shard) importPeers(_ fsm.Stamp, peers *Announces) (codec.Empty, error) {
	for i := range *peers {
		if err := cmp.Or(checkAnnounce(&(*peers)[i]), s.frame.CheckOwner((*peers)[i].InfoHash)); err != nil {
			return codec.Empty{}, err
		}
	}
	if !s.frame.Policy.Follows(model.CountByProof) {
		level3{s}.importPeers(*peers)
		return codec.Empty{}, nil
	}
	s.frame.Importing = true
	for i := range *peers {
		s.importPeer(&(*peers)[i])
		s.noteImportedPeer()
	}
	s.frame.Importing = false
	return codec.Empty{}, nil
}

// importPeer makes a the base of its peer. It replaces the base of an earlier import, since the other
// tracker has paid the bytes between.
func (s *Shard) importPeer(a *model.Announce) {
	// Sites show a peer that has lapsed like one that has stopped. If its run were
	// taken for ended, a client that goes on with it could have all of it counted again.
	refused, inactive := a.CountOnly, a.Event == model.EventStopped
	if inactive {
		a.Event, a.CountOnly = model.EventNone, true
	}
	sw := s.swarms.FindOrAdd(a.InfoHash)
	remembers := s.frame.Policy.Follows(model.LoadsStartAfresh)
	if remembers {
		s.registry.EndRenames(sw, a.Member)
	}
	who := s.registry.RecordToImport(sw, a, inactive)
	if who.Self == swarms.NoPeer && remembers {
		who.Self, who.Earlier.Exists = s.registry.TakeLaterRow(sw, a), true
	}
	if who.Self == swarms.NoPeer {
		return
	}
	p, counter := sw.Edit(who.Self), proof.Pair{Up: a.Uploaded, Down: a.Downloaded}
	readAtMs := s.frame.Clock.NowMs
	if inactive { // whatever its client sends next was read later
		readAtMs = max(1, readAtMs-model.DayMs)
	}
	var elsewhere account.PaidElsewhere
	if remembers {
		elsewhere.Imported = account.PrintOf(counter)
	}
	s.swarms.SaveAccount(p, &account.Account{
		Elsewhere: elsewhere,
		HomeAtMs:  readAtMs, Corrupt: a.Corrupt, Download: account.Download{Lacks: a.Left > 0, Fetched: a.Left > 0 && a.Downloaded > 0},
		Heritage: account.Heritage{Present: true, Heritage: proof.Heritage{
			Paid: counter, Counter: counter, Left: a.Left, AtMs: readAtMs, Seq: a.Seq, Whole: true,
		}},
	})
	sw.Learn(a)
	sw.SetEndpoints(p, swarms.Endpoints{})
	s.join(&who, a, &account.Tally{}, nil)
	s.watch.Hear(sw, who.Self, a, window.Heard{Member: a.Member, Leecher: p.Role == swarms.RoleLeecher}, nil)
	p.Activity.Announces, sw.ImportedAtMs = 0, s.frame.Clock.NowMs
	if inactive && !refused {
		p.Flags &^= swarms.FlagCutOff | swarms.FlagReplaced
	}
}
