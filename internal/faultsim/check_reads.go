package faultsim

import (
	"time"

	"github.com/lanternhold/lanternhold/internal/cluster/replica"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// readsCheck is promise 4: a read must show at least what every read that ended
// before it began has shown, on whichever nodes.
type readsCheck struct {
	highest map[model.MemberID]reading
	steps   map[stepKey]uint64
	// lastImported is the newest member whose import has been acknowledged.
	lastImported model.MemberID
}

// reading holds the figures that may only grow.
type reading [5]int64

type stepKey struct {
	member   model.MemberID
	position ledger.Position
}

func newReadsCheck() readsCheck {
	return readsCheck{highest: map[model.MemberID]reading{}, steps: map[stepKey]uint64{}}
}

func (t *task) readMember() {
	t.sleep(t.between(0, 300*time.Millisecond))
	check, member := &t.checks.reads, t.anyMember()
	before := check.highest[member]
	account, err := ledger.GetMember.Call(t.anywhere(), t.layout.MemberGroup(member), &member)
	if err != nil {
		return
	}
	t.counts["members_read"]++
	t.checks.durability.noteRead(member, &account)
	got, highest := reading{account.Claimed, account.Downloaded, account.Credited, account.Forfeited, int64(account.Last)}, check.highest[member]
	for i := range got {
		if got[i] < before[i] {
			t.fail(monotonic, "member %d reads %v after %v", member, got, before)
		}
		highest[i] = max(highest[i], got[i])
	}
	check.highest[member] = highest
	if account.Last > 0 && t.chance(25) {
		t.readLatestSteps(member, account.Last)
	}
}

// readLatestSteps reads history from a position that is known to exist.
func (t *task) readLatestSteps(member model.MemberID, known ledger.Position) {
	page, err := ledger.History.Call(t.anywhere(), t.layout.MemberGroup(member), &ledger.HistoryRequest{Member: member, After: known - 1})
	if err == nil && (len(page.Steps) == 0 || page.Steps[0].Position != known) {
		t.fail(monotonic, "step %d of member %d is gone", known.Steps(), member)
	}
	t.noteSteps(&page)
}

func (t *task) noteSteps(page *ledger.HistoryPage) {
	for _, step := range page.Steps {
		if !agrees(t.checks.reads.steps, stepKey{step.Member, step.Position}, codec.Encode(&step.Step)) {
			t.fail(monotonic, "step %d of member %d has changed", step.Position.Steps(), step.Member)
		}
	}
}

// lookUpMember does what a front end does on a passkey that it does not know.
func (t *task) lookUpMember() {
	member, c := t.checks.reads.lastImported, t.anywhere()
	if _, err := c.request(fsm.Directory, replica.Barrier, nil); err == nil && member != 0 {
		t.counts["barriers_passed"]++
		if _, err := c.process.directory.MemberOf(passkeyOf(member)); err != nil {
			t.fail(monotonic, "after a barrier node %d says of member %d: %v", c.process.id, member, err)
		}
	}
	t.sleep(t.between(0, 300*time.Millisecond))
}
