package fsm_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestAFenceRunsEachStepOnceAndNeverOverALaterOne(t *testing.T) {
	const nowMs = 100 * model.DayMs
	fence, first := new(fsm.Fence), fsm.Ticket(0).Next(nowMs)
	for i, c := range []struct {
		afterMs int64
		step    fsm.Step
		result  error
		runs    bool
		refusal fsm.RefusalKind
	}{
		{step: fsm.Step{Ticket: first + 5, Subject: 1}, runs: true},
		{step: fsm.Step{Ticket: first + 5, Subject: 1}},
		{step: fsm.Step{Ticket: first + 4, Subject: 1}, runs: true},
		{step: fsm.Step{Ticket: first + 3, Subject: 1, Kind: 1}, refusal: fsm.Conflict},
		{step: fsm.Step{Ticket: first + 2, Subject: 2, Kind: 1}, runs: true},
		{step: fsm.Step{Ticket: first + 7, Subject: 3}, result: fsm.Refuse(fsm.NotFound, "no"), runs: true, refusal: fsm.NotFound},
		{step: fsm.Step{Ticket: first + 7, Subject: 3}, refusal: fsm.NotFound},
		{step: fsm.Step{Ticket: first + 6, Subject: 3, Kind: 1}, runs: true},
		{step: fsm.Step{Ticket: first + 9, Subject: 4, Kind: fsm.Replaces}, runs: true},
		{step: fsm.Step{Ticket: first + 8, Subject: 4, Kind: fsm.Replaces}, refusal: fsm.Conflict},
		{afterMs: 3 * model.DayMs, step: fsm.Step{Ticket: first + 5, Subject: 1}},
		{afterMs: 3 * model.DayMs, step: fsm.Step{Ticket: first + 10, Subject: 5}, refusal: fsm.Conflict},
		{afterMs: 9 * model.DayMs, step: fsm.Step{Ticket: first.Next(nowMs + 9*model.DayMs), Subject: 1}, runs: true},
		{afterMs: 9 * model.DayMs, step: fsm.Step{Ticket: first + 5, Subject: 1}, refusal: fsm.Conflict},
	} {
		var ran bool
		var refused fsm.RefusalKind
		err := fence.Once(fsm.Stamp{AtMs: nowMs + c.afterMs}, c.step, func() error { ran = true; return c.result })
		if refusal, ok := errors.AsType[*fsm.Refusal](err); ok {
			refused = refusal.Kind
		}
		if ran != c.runs || refused != c.refusal {
			t.Errorf("step %d: ran is %v, with %v", i, ran, err)
		}
		encoded := codec.Encode(fence)
		if fence = new(fsm.Fence); codec.Decode(encoded, fence) != nil {
			t.Fatal("the fence cannot be restored")
		}
	}
}

func TestAFenceKeepsTheLatestValue(t *testing.T) {
	var fence fsm.Fence
	for _, c := range []struct {
		ticket        fsm.Ticket
		subjects, set []uint64
	}{{2, []uint64{1, 2}, []uint64{1, 2}}, {1, []uint64{2, 3}, []uint64{3}}, {2, []uint64{1, 3}, []uint64{3}}, {3, []uint64{1}, []uint64{1}}, {2, []uint64{1, 2}, nil}} {
		var set []uint64
		if err := fence.Overwrite(fsm.Stamp{}, c.ticket, c.subjects, func(i int) { set = append(set, c.subjects[i]) }); err != nil || !slices.Equal(set, c.set) {
			t.Errorf("ticket %d set %v of %v (%v)", c.ticket, set, c.subjects, err)
		}
	}
}

func TestEveryAttemptAtARefusedStepIsToldWhy(t *testing.T) {
	var fence, restored fsm.Fence
	refusal, step := fsm.Refuse(fsm.Conflict, "add a node first"), fsm.Step{Ticket: 1}
	_ = fence.Once(fsm.Stamp{}, step, func() error { return refusal })
	if err := codec.Decode(codec.Encode(&fence), &restored); err != nil {
		t.Fatal(err)
	}
	if err := restored.Once(fsm.Stamp{}, step, func() error { return nil }); err == nil || err.Error() != refusal.Error() {
		t.Errorf("the second attempt is told %v", err)
	}
}
