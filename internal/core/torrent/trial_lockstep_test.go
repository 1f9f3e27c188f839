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

// The client's own timer decides when it announces, so that can fall after any packet of a request by uTP.
func TestAnAnnounceAfterAnyPacketOfARequestShowsNoExcess(t *testing.T) {
	const packetBytes, headBytes = 1382, 13 // as Transmission counts them
	for drawn := int64(model.TrialBytesMin); drawn <= model.TrialBytesMax; drawn *= 2 {
		for sent := int64(packetBytes); sent < drawn+headBytes; sent += packetBytes {
			h := newHearing(t, drawn)
			h.says(0)
			h.says(sent)
			h.report(model.TrialReport{Final: true, Requested: true, Dialled: true, Concealed: true})
			rest := drawn + headBytes - sent
			h.says(rest)
			got, _ := h.results()
			if len(got) != 1 || got[0].Claimed != sent || got[0].Trailing != rest || !got[0].Passed() || got[0].InflatesLate() {
				t.Errorf("with %d of %d bytes sent, got %+v", sent, drawn, got)
			}
		}
	}
}
