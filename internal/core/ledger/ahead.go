package ledger

import (
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A salvage can find usage in a member shard's log that the torrent shard's copy does not have. The ledger
// keeps it, and is then ahead on those pairs. Clients that still run report those bytes again, so later usage
// of such a pair counts only once it has caught up. The claims of those reports bring the verdicts.
// Upload that nobody reports again has no claim to judge. It becomes held, for staff to pardon.

const (
	// aheadHorizons is how long a pair stays ahead. After one horizon a client's counters only make a
	// new base, and the second is for what was reported in time and is counted late.
	aheadHorizons = 2
	// aheadEndedMax bounds the pairs that one delivery ends.
	aheadEndedMax = 256
)

// surplus is what the ledger has of a pair and its torrent shard lacks.
type surplus struct {
	uploaded, downloaded, snatches, seededMs int64
	// weighted is uploaded with its multipliers, and charged the part of downloaded that was not free.
	weighted, charged int64
	// recharged is download that the ledger has charged, and that the torrent shard may yet ask it to.
	recharged int64
	// forgotten says that the torrent shard has dropped the counters, so that nothing is reported again.
	forgotten bool
}

func (a *surplus) Code(c *codec.Coder) {
	for _, amount := range [...]*int64{&a.uploaded, &a.downloaded, &a.snatches, &a.seededMs, &a.weighted, &a.charged, &a.recharged} {
		codec.Int(c, amount)
	}
	codec.Bool(c, &a.forgotten)
}

func (a *surplus) add(u *outbox.Usage) {
	a.uploaded, a.weighted = model.Add(a.uploaded, u.Uploaded), model.Add(a.weighted, u.UpPercent.Of(u.Uploaded))
	a.downloaded, a.recharged = model.Add(a.downloaded, u.Downloaded), model.Add(a.recharged, u.Recharged)
	a.snatches, a.seededMs = model.Add(a.snatches, u.Snatches), model.Add(a.seededMs, u.SeededMs)
	if u.DownPercent != 0 {
		a.charged = model.Add(a.charged, u.Downloaded)
	}
}

// cancel takes from both what they have in common, and returns that.
func cancel(a, b *int64) int64 {
	common := min(*a, *b)
	*a, *b = *a-common, *b-common
	return common
}

// net takes out of a usage what the ledger has already.
func (a *surplus) net(u *outbox.Usage) {
	before := a.uploaded
	cancel(&a.uploaded, &u.Uploaded)
	a.weighted = model.Scale(a.weighted, a.uploaded, before)
	repeated := cancel(&a.downloaded, &u.Downloaded)
	// A download across a restore is counted as free at first, and charged later.
	if charged := cancel(&a.charged, &repeated); u.DownPercent == 0 {
		a.recharged = model.Add(a.recharged, charged)
	}
	cancel(&a.recharged, &u.Recharged)
	cancel(&a.snatches, &u.Snatches)
	cancel(&a.seededMs, &u.SeededMs)
}

type aheadTable struct {
	pairs map[Pair]surplus
	// sinceMs is the time of the first delivery after the restore, or zero.
	sinceMs int64
}

func (t *aheadTable) Code(c *codec.Coder) {
	codec.MapFunc(c, &t.pairs, Pair.Compare, func(c *codec.Coder, p *Pair) { p.Code(c) }, func(c *codec.Coder, a *surplus) { a.Code(c) })
	codec.Int(c, &t.sinceMs)
}

// TakeAhead applies the usage of a batch that its source's copy may lack, and moves no cursor. forgotten says that
// this copy drops the members' counters. It is for an offline backup at feature level 4. No replica calls it.
func (s *Shard) TakeAhead(at fsm.Stamp, batch *outbox.Batch, forgotten bool) error {
	if err := s.checkBatch(batch); err != nil {
		return err
	}
	if s.ahead.sinceMs, s.aheadWait = 0, (aheadWait{}); s.ahead.pairs == nil {
		s.ahead.pairs = map[Pair]surplus{}
	}
	events := eventBlock{atMs: at.AtMs}
	for i := range batch.Usage {
		u := &batch.Usage[i]
		if s.use(u, &events); u.Endpoint.Address == 0 {
			ahead := s.ahead.pairs[Pair{u.Member, u.InfoHash}]
			ahead.add(u)
			ahead.forgotten = forgotten
			s.ahead.pairs[Pair{u.Member, u.InfoHash}] = ahead
		}
	}
	s.publish(&events)
	s.endCommand(at.AtMs)
	return nil
}

// netAhead comes before a usage is applied.
func (s *Shard) netAhead(u *outbox.Usage) {
	pair := Pair{u.Member, u.InfoHash}
	ahead, found := s.ahead.pairs[pair]
	if !found || ahead.forgotten {
		return
	}
	if ahead.net(u); ahead == (surplus{}) {
		delete(s.ahead.pairs, pair)
	} else {
		s.ahead.pairs[pair] = ahead
	}
}

// endAhead follows a delivery. Only feature level 4 ends pairs here, by logged time.
func (s *Shard) endAhead(atMs int64) {
	if len(s.ahead.pairs) == 0 {
		s.ahead, s.aheadWait = aheadTable{}, aheadWait{}
		return
	}
	if s.waitsAhead() {
		return
	}
	if s.ahead.sinceMs == 0 {
		s.ahead.sinceMs = atMs
	}
	if atMs-s.ahead.sinceMs >= aheadHorizons*s.policy().HorizonMs() {
		s.holdAhead(atMs)
	}
}

// holdAhead holds the upload of some pairs, once no client can report it again any more.
func (s *Shard) holdAhead(atMs int64) {
	s.beforeRestore = beforeRestore{} // all from then has been judged
	pairs := slices.SortedFunc(maps.Keys(s.ahead.pairs), Pair.Compare)
	for _, pair := range pairs[:min(len(pairs), aheadEndedMax)] {
		ahead, account := s.ahead.pairs[pair], s.accounts.get(pair.Member)
		delete(s.ahead.pairs, pair)
		step := Step{Kind: StepSalvaged, AtMs: atMs, Finding: evidence.Finding{
			Version: evidence.Version2, Member: pair.Member, InfoHash: pair.InfoHash, Claimed: ahead.uploaded, Weighted: ahead.weighted,
		}}
		if ahead.uploaded > 0 && s.take(&account, &step) {
			s.save(atMs, &account)
		}
	}
}
