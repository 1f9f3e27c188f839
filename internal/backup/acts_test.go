package backup

import (
	"bytes"
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// acting is a cluster whose staff act just before its directory is copied, and just after.
type acting struct {
	*busy
	before, after func()
}

func (a acting) StateAndHistory(group fsm.Group, state, history io.Writer) (fsm.Stamp, error) {
	a.before()
	defer a.after()
	return a.busy.StateAndHistory(group, state, history)
}

func (b *busy) ticket() fsm.Ticket {
	ticket, err := directory.Begin.Call(b, fsm.Directory, &directory.Intent{Act: directory.Act{ID: b.random.Uint64() | 1}})
	must(b.t, err)
	return ticket
}

func (b *busy) correct(member model.MemberID) {
	correction := ledger.MemberCorrection{Member: member, Actor: "staff", Correction: ledger.Correction{Upload: 5 << 30}}
	_, err := ledger.CorrectOnce.Call(b, layout.MemberGroup(member), &ledger.FencedCorrection{Ticket: b.ticket(), Request: correction})
	must(b.t, err)
}

func (b *busy) decide(member model.MemberID, kind ledger.StepKind, seen *ledger.Seen) error {
	decision := ledger.Decision{ID: b.random.Uint64() | 1, Member: member, Kind: kind, Actor: "staff", Reason: "a reason"}
	_, err := ledger.DecideOnce.Call(b, layout.MemberGroup(member), &ledger.FencedDecision{Ticket: b.ticket(), Decision: decision, Seen: seen})
	return err
}

func (b *busy) account(member model.MemberID) ledger.Account {
	account, err := ledger.GetMember.Call(b, layout.MemberGroup(member), &member)
	must(b.t, err)
	return account
}

func TestAFileHasTheActsThatItsDirectoryHas(t *testing.T) {
	b, out := newBusy(t, 1), new(bytes.Buffer)
	b.correct(1)
	must(t, Take(t.Context(), acting{b, sync.OnceFunc(func() {
		b.correct(2)
		must(t, b.decide(3, ledger.StepBanWithoutCase, nil))
		if b.decide(4, ledger.StepBanWithoutCase, &ledger.Seen{Banned: true}) == nil {
			t.Error("a ban was to be refused")
		}
		_, err := ledger.SetBalancesOnce.Call(b, layout.MemberGroup(5), &ledger.FencedBalances{Ticket: b.ticket(), Request: ledger.Balances{{Member: 5, Uploaded: 900}}})
		must(t, err)
		_, err = ledger.OrderRepricing.Call(b, layout.MemberGroups()[1], new(ledger.RepricingOrder))
		must(t, err)
	}), func() { b.correct(6) }}, out))
	file, err := open(t, out.Bytes())
	must(t, err)
	restored := newBusy(t, 0)
	restored.stateMachines = restoredMachines(t, file)
	for member := model.MemberID(1); member <= 5; member++ {
		if got, want := restored.account(member), b.account(member); got.Corrected != want.Corrected || got.Banned != want.Banned || got.OpeningUploaded != want.OpeningUploaded {
			t.Errorf("member %d has %+v in place of %+v", member, got, want)
		}
	}
	if restored.account(6).Corrected != (ledger.Corrected{}) {
		t.Error("a correction was made that the directory has not heard of")
	}
	if len(file.Unrepeated) != 1 || !strings.Contains(file.Unrepeated[0], "member-1") || !strings.Contains(file.Unrepeated[0], "repricings") {
		t.Errorf("it says %q", file.Unrepeated)
	}
}
