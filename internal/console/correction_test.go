package console_test

import (
	"testing"

	"github.com/lanternhold/lanternhold/internal/api"
	"github.com/lanternhold/lanternhold/internal/api/apitest"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

func TestTheCorrectPageCountsEarlierCorrections(t *testing.T) {
	b, site := startSignedIn(t, 1)
	usage := outbox.Usage{Member: 1, Downloaded: 80e6, DownPercent: 100}
	site.Deliver(t, usage, evidence.Finding{WindowStartMs: site.Engine.NowMs(), Claimed: 315e6, Backed: 315e6, Weighted: 315e6})
	apitest.Call(t, site, api.Correct, api.CorrectionRequest{MemberRef: api.MemberRef{ID: 1}, Upload: -270e6, Download: -100e6, Reason: "a blunder"})
	for _, total := range []string{"<dd>45.0 MB</dd>", "<dd>−20.0 MB</dd>"} {
		b.want(b.open("/console/members/1/correction", nil), 200, total)
	}
}
