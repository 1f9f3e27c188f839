package backtest

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// round runs the pipeline in phases. Within one, no shard writes what another
// reads, so running them side by side changes nothing.
func (e *Engine) round(atMs int64, served bool) error {
	newWindow := atMs/e.options.WindowMs != e.roundMs/e.options.WindowMs
	e.host.nowMs, e.tickedMs, e.roundMs = atMs, atMs, atMs
	err := e.each(len(e.sources), func(i int) (err error) {
		s := &e.sources[i]
		s.work, err = torrent.Tick.Call(&e.host, s.courier.Shard, &torrent.TickRequest{Served: served})
		if err == nil && s.due() {
			err = s.finalizer.Run()
		}
		return err
	})
	if err == nil && newWindow && e.hasCanaries {
		err = pipeline.SpreadGhosts(&e.host, nil, e.Layout, new(e.directory.Policy()))
	}
	e.open = slices.ContainsFunc(e.sources, func(s source) bool { return s.work.Open > 0 || s.work.Outbox })
	// Nobody reads claimed totals early here, so usage waits and coalesces, unless
	// the history that it leaves is wanted.
	if err != nil || e.options.Archives == nil && !newWindow && !slices.ContainsFunc(e.sources, source.due) {
		return err
	}
	if err := e.deliver(); err != nil {
		return err
	}
	return e.each(e.layout.MemberShards, e.judge)
}

func (s source) due() bool { return s.work.Due || s.work.Sealed }

func (e *Engine) deliver() error {
	if e.options.ByTorrent {
		return e.deliverByTorrent()
	}
	enqueues := new(e.directory.Policy()).Follows(model.OrderedFindings)
	for {
		err := e.each(len(e.sources), func(i int) (err error) {
			e.sources[i].courier.Enqueues = enqueues
			e.sources[i].deliveries, err = e.sources[i].courier.Collect()
			return err
		})
		pending := 0
		for i := range e.sources {
			pending += len(e.sources[i].deliveries)
		}
		if err != nil || pending == 0 {
			return err
		}
		var confirming sync.Mutex
		if err := e.each(e.layout.MemberShards, func(i int) error { return e.deliverTo(i, &confirming) }); err != nil {
			return err
		}
	}
}

// judge has a member shard judge its inbox. Every torrent shard has delivered by now, so none is asked.
func (e *Engine) judge(index int) error {
	group := fsm.NewGroup(fsm.KindMember, index)
	turn, err := ledger.NextTurn.Call(&e.host, group, &codec.Empty{})
	if err != nil || !turn.Waiting {
		return err
	}
	turn.ThroughStartMs = math.MaxInt64
	permitAll := func(wanted ledger.MemberIDs) (ledger.MemberIDs, error) { return wanted, nil }
	return cmp.Or(ledger.Judge(&e.host, group, &turn, permitAll), e.showSteps(group))
}

// deliverByTorrent empties all outboxes, and gives each member shard one batch, as if from the first torrent shard.
func (e *Engine) deliverByTorrent() error {
	merged := make([]outbox.Batch, e.layout.MemberShards)
	for i := 0; i < len(e.sources); {
		deliveries, err := e.sources[i].courier.Collect()
		if err != nil {
			return err
		}
		for _, d := range deliveries {
			all := &merged[d.Destination.Index()]
			all.Usage, all.Findings = append(all.Usage, d.Batch.Usage...), append(all.Findings, d.Batch.Findings...)
			e.sources[i].courier.Confirm(outbox.Cursor{Destination: d.Destination, Seq: d.Batch.Seq})
		}
		if len(deliveries) == 0 {
			i++
		}
	}
	e.mergedBatches++
	for i, group := range e.layout.MemberGroups() {
		batch := &merged[i]
		batch.Source, batch.Seq = e.sources[0].courier.Shard, e.mergedBatches
		slices.SortStableFunc(batch.Findings, func(a, b evidence.Finding) int {
			return cmp.Or(cmp.Compare(a.WindowStartMs, b.WindowStartMs), a.InfoHash.Compare(b.InfoHash))
		})
		unprepared := ledger.Prepare(&e.host, group, batch, false)
		_, err := ledger.Deliver.Call(&e.host, group, batch)
		if err := cmp.Or(unprepared, err, e.showSteps(group)); err != nil {
			return err
		}
	}
	return nil
}

// deliverTo gives one member shard its batches, in order of source.
func (e *Engine) deliverTo(index int, confirming *sync.Mutex) error {
	group := fsm.NewGroup(fsm.KindMember, index)
	for i := range e.sources {
		s := &e.sources[i]
		for j := range s.deliveries {
			if s.deliveries[j].Destination != group {
				continue
			}
			cursor, err := s.courier.Deliver(&s.deliveries[j])
			if err != nil {
				return err
			}
			confirming.Lock()
			s.courier.Confirm(cursor)
			confirming.Unlock()
		}
	}
	return e.showSteps(group)
}

// showSteps passes a member shard's new history to OnStep and OnHistory, and forgets it.
func (e *Engine) showSteps(group fsm.Group) error {
	for request := (ledger.HistoryRequest{Onward: true}); e.options.showsSteps(); {
		page, err := ledger.History.Call(&e.host, group, &request)
		if err != nil || len(page.Steps) == 0 {
			e.histories[group.Index()] = fsm.MemoryArchive{}
			return err
		}
		last := &page.Steps[len(page.Steps)-1]
		request.Member, request.After = last.Member, last.Position
		for i := 0; e.options.OnStep != nil && i < len(page.Steps); i++ {
			e.options.OnStep(&page.Steps[i])
		}
		if e.options.OnHistory != nil {
			if err := e.options.OnHistory(&page); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *Engine) each(count int, do func(i int) error) error {
	errs := make([]error, count)
	var running sync.WaitGroup
	for i := range count {
		if e.options.Parallel {
			running.Go(func() { errs[i] = do(i) })
		} else {
			errs[i] = do(i)
		}
	}
	running.Wait()
	return errors.Join(errs...)
}
