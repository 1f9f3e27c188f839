package torrent_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A block takes over two seconds by uTP. These are a real Transmission's rises when it announced meanwhile.
func TestTheRestOfARequestIsNoExcessInTheNextTrial(t *testing.T) {
	byUTP := model.TrialReport{Final: true, Requested: true, Dialled: true, Concealed: true}
	h := newHearing(t, 16_384)
	h.says(0)
	h.says(8292)
	h.pass(4000)
	h.report(byUTP)
	h.drawn = 1024
	h.assign()
	unannounced := int64(8105)
	if len(h.tasks()) == 0 {
		h.says(unannounced)
		unannounced = 0
	}
	h.report(byUTP)
	h.says(unannounced + 1037)
	if got, _ := h.results(); len(got) != 2 || !got[0].Passed() || !got[1].Passed() {
		t.Errorf("got %+v", got)
	}
}
