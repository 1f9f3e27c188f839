package evidence

import (
	"reflect"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

func TestInputsKeepWhoWasPresentAndWhenRunsBegan(t *testing.T) {
	for _, compact := range []bool{false, true} {
		want := Inputs{
			Version: Version2, Policy: model.DefaultPolicy(1000, 1000),
			Presence: Presence{Unheard: []Unheard{{7, 1234}, {3, 1300}}, EarlySeeders: []model.MemberID{3, 9}},
			Claims: []Claim{
				{Member: 1, Period: model.Period{FromMs: 90_000, ToMs: 95_000}, Uploaded: 5, Stopped: true, RunFromSec: 17},
				{Member: 2, Period: model.Period{FromMs: 90_000, ToMs: 96_000}, Uploaded: 5},
			},
		}
		want.Policy.CompactHistory = compact
		var got Inputs
		if err := codec.Decode(codec.Encode(&want), &got); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(got.Presence, want.Presence) || !reflect.DeepEqual(got.Claims, want.Claims) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}
