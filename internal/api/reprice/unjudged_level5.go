package reprice

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// For upload from below feature level 6, a repricing that came before some of its period's verdicts is run again once a member shard has them all.

// hasJudged reports whether a member shard has all verdicts of the windows that began by a time.
func (c *Cluster) hasJudged(shard fsm.Group, throughStartMs int64) (bool, error) {
	const pastEveryDeadlineMs = 365 * model.DayMs
	if policy := c.Directory.Policy(); c.NowMs() < throughStartMs+policy.WindowMs+policy.DueAfterMs() {
		return false, nil
	}
	judged, err := ledger.ReadJudged.Call(c.Caller, shard, &model.Period{ToMs: throughStartMs})
	if err != nil || judged.Waiting {
		return false, err
	}
	owing, err := fanout.Each(c.Layout.TorrentGroups(), func(source fsm.Group) (torrent.Owing, error) {
		request := torrent.OwedRequest{Cursor: outbox.Cursor{Destination: shard}, ThroughStartMs: throughStartMs, AtMs: c.NowMs() + pastEveryDeadlineMs}
		if source.Index() < len(judged.Cursors) {
			request.Cursor.Seq = judged.Cursors[source.Index()]
		}
		return torrent.OwesFindings.Call(c.Caller, source, &request)
	})
	if errors.Is(err, fsm.ErrUnavailable) {
		return false, nil
	}
	return err == nil && !slices.Contains(owing, true), err
}

func (c *Cluster) repriceJudged(shard fsm.Group, uploads *recordedUploads) error {
	periods, err := ledger.ListUnfinished.Call(c.Caller, shard, &codec.Empty{})
	for i := 0; i < len(periods) && err == nil; i++ {
		if periods[i].Member == ledger.WholeShard {
			err = c.repriceShard(shard, periods[i], uploads)
		}
	}
	return err
}

func (c *Cluster) repriceShard(shard fsm.Group, order ledger.Unfinished, uploads *recordedUploads) error {
	if judged, err := c.hasJudged(shard, order.Around.ToMs); !judged {
		return err
	}
	job, err := c.resumeUnfinished(&order, uploads)
	if err == nil {
		err = job.plan(shard)
	}
	if err == nil {
		err = job.applyUnlessReplaced(shard, &order)
	}
	if refusal, refused := errors.AsType[*fsm.Refusal](err); refused && refusal.Kind == fsm.Conflict {
		c.Logger.Warn("a period's late verdicts cannot be repriced", "shard", shard, "error", err)
	} else if err != nil {
		return err
	}
	order.Withheld = 0
	_, err = ledger.UpdateUnfinished.Call(c.Caller, shard, &ledger.UnfinishedList{order})
	return err
}

// applyUnlessReplaced allows that staff have repriced the period anew while the job was planned.
func (r *repricing) applyUnlessReplaced(shard fsm.Group, order *ledger.Unfinished) error {
	periods, err := ledger.ListUnfinished.Call(r.Caller, shard, &codec.Empty{})
	if !slices.Contains(periods, *order) {
		return err
	}
	if err := r.addUnfinished(); err != nil {
		return err
	}
	return r.correct()
}
