package ledger

import (
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestKeptSummariesFollowTheirAccounts(t *testing.T) {
	f := start(t)
	for i, change := range []func(){
		func() { f.convict(1) },
		func() { f.claim(1, 1<<30, 0) },
		func() { f.convict(2) },
		func() { f.claim(3, 1<<20, 1<<20) },
	} {
		change()
		kept, err := Flagged(f.Twins, layout.MemberGroup(1), model.Level4)
		fresh, _ := Flagged(f.Twins, layout.MemberGroup(1), model.Level3)
		if err != nil || len(fresh) == 0 || !reflect.DeepEqual(kept, fresh) {
			t.Fatalf("after change %d the summaries are %+v, and the accounts give %+v (error %v)", i, kept, fresh, err)
		}
	}
}
