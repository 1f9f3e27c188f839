package ledger

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestADismissedConcernOpensAgainOnlyOnNewEvidence(t *testing.T) {
	f := start(t)
	raise := func(amount, wantOpen int64) {
		t.Helper()
		call(f, RaiseConcerns, Concerns{{Member: 1, Kind: ConcernSharedPasskey, Amount: amount}})
		var open int64
		for _, concern := range call(f, ReadConcerns, 1) {
			open += concern.Amount
		}
		if account := call(f, GetMember, 1); open != wantOpen || account.Standing != judge.Good {
			t.Fatalf("after finding %d, the member is %v and has %d open, want %d", amount, account.Standing, open, wantOpen)
		}
	}
	dismiss := func(id uint64) { call(f, Decide, Decision{ID: id, Member: 1, Kind: StepDismissal, Actor: "staff:ada"}) }
	raise(10, 10)
	raise(12, 12)
	raise(9, 12)
	dismiss(1)
	for range 3 {
		f.NowMs += f.policy.HorizonMs() / 2
		raise(23, 0)
	}
	raise(24, 24)
	dismiss(2)
	f.NowMs += 2 * f.policy.HorizonMs()
	raise(9, 9)
	call(f, EraseAddresses, MemberIDs{1})
	raise(30, 0)
}

func TestAnOpenConcernAllowsABanOnJudgment(t *testing.T) {
	f := start(t)
	ban := Decision{ID: 1, Member: 1, Kind: StepBanOnJudgment, Actor: "staff:ada"}
	if _, err := Decide.Call(f.Twins, group, &ban); err == nil {
		t.Fatal("a member without a case was banned")
	}
	call(f, RaiseConcerns, Concerns{{Member: 1, Kind: ConcernSharedAddress, Amount: 3}})
	if account := call(f, Decide, ban); !account.Banned {
		t.Fatalf("after the ban: %+v", account)
	}
	account := call(f, Decide, Decision{ID: 2, Member: 1, Kind: StepDismissal, Actor: "staff:ada"})
	if open := call(f, ReadConcerns, 1); account.Banned || account.Standing != judge.Good || len(open) > 0 {
		t.Fatalf("after the dismissal: %+v with %+v", account, open)
	}
}

func TestTheSummariesOfConcernedMembersFollowTheirAccounts(t *testing.T) {
	f := start(t)
	check := func(want int) {
		t.Helper()
		brief, err := Concerned(f.Twins, group, model.Level6)
		if err != nil || len(brief) != want {
			t.Fatalf("%d members have a concern, want %d: %v", len(brief), want, err)
		}
		whole, err := Concerned(f.Twins, group, model.Level5)
		for i := range whole {
			if err != nil || string(codec.Encode(&brief[i])) != string(codec.Encode(&whole[i])) {
				t.Fatalf("got %+v, and from the account %+v: %v", brief[i], whole[i], err)
			}
		}
	}
	var found Concerns
	for i := range PageRowsMax {
		found = append(found, Concern{Member: model.MemberID(2 + i), Kind: ConcernSharedPasskey, Amount: 9})
	}
	call(f, RaiseConcerns, found)
	call(f, RaiseConcerns, Concerns{{Member: 1, Kind: ConcernSharedAddress, Amount: 3}})
	check(PageRowsMax + 1)
	call(f, Decide, Decision{ID: 1, Member: 1, Kind: StepBanOnJudgment, Actor: "staff:ada"})
	check(PageRowsMax + 1)
	call(f, Decide, Decision{ID: 2, Member: 1, Kind: StepDismissal, Actor: "staff:ada"})
	check(PageRowsMax)
}

func TestConcernsAreBoundedAndListedWhole(t *testing.T) {
	f := start(t)
	for first := 1; first < concernsMax+PageRowsMax; first += PageRowsMax {
		var found Concerns
		for i := range PageRowsMax {
			found = append(found, Concern{Member: model.MemberID(first + i), Kind: ConcernSharedPasskey, Amount: 9})
		}
		call(f, RaiseConcerns, found)
	}
	parties, err := OpenConcerns(f.Twins, group)
	if err != nil || len(parties) != concernsMax {
		t.Fatalf("%d members have a concern, want %d: %v", len(parties), concernsMax, err)
	}
	for i := range parties {
		if parties[i].Member != model.MemberID(i+1) {
			t.Fatalf("member %d is in place %d", parties[i].Member, i)
		}
	}
}
