package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
)

func TestSimultaneousConvictionsStopAtTheLimit(t *testing.T) {
	const cheats, limit = 8, 3
	s := start(t)
	call(s, api.ChangePolicy, api.PolicyChange{SpikeConvictions: new(int64(limit))})
	// No round comes between them.
	for member := model.MemberID(1); member <= cheats; member++ {
		s.want("POST /v1/import", memberLine(int(member)), 200, "")
		s.Inflate(t, member, true)
	}
	last := api.MemberRef{ID: cheats}
	if convicted, referral := s.convicted(), call(s, api.GetMember, last).Referral; len(convicted) != limit || referral != ruling.ReferralConvictionPending {
		t.Fatalf("%v are convicted, and the last has the referral %v", convicted, referral)
	}
	history, err := ledger.History.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(cheats), &ledger.HistoryRequest{Member: cheats})
	if differences := new(ledger.Replayer).Check(&history); err != nil || len(history.Steps) == 0 || len(differences) > 0 {
		t.Errorf("replaying %d steps gave %v (%v)", len(history.Steps), differences, err)
	}

	// A pardon gives no permit back, so the cluster must pause, or the rest would wait unnoticed.
	s.want("POST /v1/members/1/pardon", `{"reason":"r"}`, 200, "")
	s.wait(1)
	s.round()
	if !s.Engine.Directory().Policy().ConvictionsPaused {
		t.Fatal("convictions are not paused")
	}
	call(s, api.PauseConvictions, api.Pause{})
	s.wait(1)
	s.ClaimUnbacked(t, cheats, 1)
	if s.round(); len(s.convicted()) != limit || s.Engine.Directory().Policy().ConvictionsPaused {
		t.Errorf("after resuming, %v are convicted", s.convicted())
	}
}

func TestConvictionsFromBeforeTheSwitchCountTowardsTheLimit(t *testing.T) {
	s := start(t)
	call(s, api.ChangePolicy, api.PolicyChange{SpikeConvictions: new(int64(3))})
	for member := model.MemberID(1); member <= 6; member++ {
		s.want("POST /v1/import", memberLine(int(member)), 200, "")
		if s.NoPermits = member <= 2; member == 3 {
			if err := s.Service.RaiseLevel(model.Level3); err != nil {
				t.Fatal(err)
			}
		}
		s.Inflate(t, member, true)
	}
	if convicted := s.convicted(); len(convicted) != 3 {
		t.Errorf("%v are convicted", convicted)
	}
}
