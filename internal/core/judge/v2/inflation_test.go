package v2_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// served is audited for a serving audit.
func (m *member) served(multiple int64) evidence.Finding {
	host := model.HostID(1 + m.Judged/miB%5)
	f := backed(multiple * miB)
	f.Trials = []evidence.Trial{{Kind: model.AuditServing, Host: host, TakeBytes: miB, Received: miB, Claimed: f.Claimed}}
	return f
}

func TestTwoPassesOfTheKindThatShowedItClearAnInflater(t *testing.T) {
	type audit func(*member, int64) evidence.Finding
	for name, kinds := range map[string][2]audit{
		"closed":  {(*member).audited, (*member).served},
		"serving": {(*member).served, (*member).audited},
	} {
		m, own, other := newMember(t), kinds[0], kinds[1]
		for i, step := range []struct {
			audit    audit
			multiple int64
			inflates bool
		}{
			{own, 3, false}, {own, 3, false}, {own, 3, true},
			{other, 1, true}, {other, 1, true},
			{own, 1, true}, {own, 3, true}, {own, 1, true}, {own, 1, false},
			{own, 3, true},
		} {
			if m.claim(step.audit(m, step.multiple)); m.Inflates() != step.inflates {
				t.Fatalf("%s audits: after step %d Inflates is %v", name, i, m.Inflates())
			}
		}
		if m.pardon(); m.Inflates() {
			t.Errorf("%s audits: a pardon leaves it an inflater", name)
		}
	}
}

func TestNobodyIsAnInflaterAtLevel3OrOnOneHostsWord(t *testing.T) {
	old, slandered := newMember(t), newMember(t)
	old.policy.Level = model.Level3
	for range 30 {
		old.claim(old.audited(3))
		f := slandered.audited(3)
		f.Trials[0].Host = 1
		slandered.claim(f)
	}
	if old.Inflates() || slandered.Inflates() {
		t.Errorf("Inflates is %v at level 3, and %v on one host's word", old.Inflates(), slandered.Inflates())
	}
}
