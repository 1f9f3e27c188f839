package api_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/knownbug"
)

func TestKnownBugARepricingRefundsNoDownloadWithoutItsTransfers(t *testing.T) {
	const bytes = 1 << 20
	s := start(t)
	s.wait(4)
	s.announce(model.Announce{Member: 2, Event: model.EventStarted, Left: torrentBytes})
	period := api.RepricingRequest{From: s.clock(), Reason: "a blunder"}
	s.want("PATCH /v1/settings", `{"down_percent":300}`, 200, "")
	s.announce(model.Announce{Member: 2, Downloaded: bytes, Left: torrentBytes - bytes})
	s.pass(60_000)
	s.want("PATCH /v1/settings", `{"down_percent":100}`, 200, "")
	s.pass(1000)
	period.To = s.clock()
	s.wait(8)
	call(s, api.Reprice, period)
	shown := s.siteFigures()[1][1]
	knownbug.Expect(t, shown, knownbug.Bound[int64]{Right: bytes, Worst: 3 * bytes}, "a MiB costs %d bytes", shown)
}
