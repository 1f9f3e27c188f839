package faultsim

import (
	"errors"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// replayCheck is promise 3. Scoring the recorded inputs again must give the
// findings that the ledgers took, each once, and judging those again the same
// verdicts. Replicas must also agree on every byte that they store.
type replayCheck struct {
	world    *world
	states   map[entryName]uint64
	archived map[archiveKey]uint64
	// findings holds the recomputed ones that no member's history has shown yet.
	findings map[findingKey]evidence.Finding
}

type archiveKey struct {
	group fsm.Group
	key   string
}

type findingKey struct {
	member model.MemberID
	window window.ID
}

func keyOf(f *evidence.Finding) findingKey {
	return findingKey{f.Member, window.ID{InfoHash: f.InfoHash, StartMs: f.WindowStartMs}}
}

func newReplayCheck(w *world) replayCheck {
	return replayCheck{world: w, states: map[entryName]uint64{}, archived: map[archiveKey]uint64{}, findings: map[findingKey]evidence.Finding{}}
}

// agrees reports whether data is the same as whatever came before under its key.
func agrees[K comparable](seen map[K]uint64, key K, data []byte) bool {
	earlier, known := seen[key]
	seen[key] = checksum(data)
	return !known || earlier == seen[key]
}

func (c *replayCheck) noteState(after entryName, snapshot []byte) {
	if !agrees(c.states, after, snapshot) {
		c.world.fail(replay, "two replicas of %v differ after entry %d", after.group, after.index)
	}
}

func (c *replayCheck) noteArchived(group fsm.Group, key, value []byte) {
	if !agrees(c.archived, archiveKey{group, string(key)}, value) {
		c.world.fail(replay, "%v archives two values under key %x", group, key)
	}
}

func (c *replayCheck) checkWindow(replayed *window.Replayed) {
	c.world.counts["windows_replayed"]++
	if replayed.Difference != nil {
		c.world.fail(replay, "a window scores differently: %v", replayed.Difference)
	}
	for _, finding := range replayed.Result.Findings {
		c.findings[keyOf(&finding)] = finding
	}
}

// checkHistory takes a member's whole history, after every window in it.
func (c *replayCheck) checkHistory(member model.MemberID, history *ledger.HistoryPage, claimed int64) {
	var judged int64
	for _, step := range history.Steps {
		if step.Kind != ledger.StepFinding {
			continue
		}
		again, known := c.findings[keyOf(&step.Finding)]
		if !known || checksum(codec.Encode(&again)) != checksum(codec.Encode(&step.Finding)) {
			c.world.fail(replay, "member %d took a finding that replay does not give, or took it twice: %+v", member, step.Finding)
		}
		delete(c.findings, keyOf(&step.Finding))
		judged += step.Outcome.Verdict.Claimed
	}
	if err := errors.Join(new(ledger.Replayer).Check(history)...); err != nil {
		c.world.fail(replay, "%v", err)
	}
	if judged != claimed {
		c.world.fail(replay, "member %d has verdicts on %d bytes and claimed %d", member, judged, claimed)
	}
}
