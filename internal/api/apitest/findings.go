package apitest

import (
	"math"
	"net/netip"
	"testing"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/pipeline"
	"github.com/lanternhold/lanternhold/internal/offline/backtest"
	"github.com/lanternhold/lanternhold/internal/trace"
)

// Deliver gives a member's shard a usage and findings, as if from a torrent shard that the layout lacks.
func (s *Site) Deliver(t testing.TB, usage outbox.Usage, findings ...evidence.Finding) {
	t.Helper()
	shard := backtest.Layout.MemberGroup(usage.Member)
	if s.delivered == nil {
		s.delivered = map[fsm.Group]uint64{}
	}
	s.delivered[shard]++
	for i := range findings {
		findings[i].Version, findings[i].Member = evidence.Version2, usage.Member
		usage.Uploaded += findings[i].Claimed
	}
	batch := outbox.Batch{Source: fsm.NewGroup(fsm.KindTorrent, 99), Seq: s.delivered[shard], Usage: []outbox.Usage{usage}, Findings: findings}
	courier := pipeline.Courier{Caller: s.Engine.Caller(), SiteIDChangedMs: s.Engine.Directory().SiteIDChangedMs}
	if !s.NoPermits {
		courier.BringPolicy(backtest.Layout, s.Engine.Directory().Policy)
	}
	if _, err := courier.Deliver(&outbox.Delivery{Destination: shard, Batch: batch}); err != nil {
		t.Fatal(err)
	}
	sequencer := pipeline.Sequencer{Caller: s.Engine.Caller(), Layout: s.Engine.Layout, Shard: shard}
	if err := sequencer.Run(math.MaxInt64); err != nil {
		t.Fatal(err)
	}
}

// PricedNow returns the finding of a backed claim that a member makes at the present multipliers.
func (s *Site) PricedNow(t testing.TB, member model.MemberID, hash model.InfoHash, bytes int64) evidence.Finding {
	t.Helper()
	terms, err := s.Engine.Directory().Terms(member, hash)
	if err != nil {
		t.Fatal(err)
	}
	return evidence.Finding{
		InfoHash: hash, WindowStartMs: s.Engine.NowMs(), Claimed: bytes, Backed: bytes, Weighted: terms.UpPercent.Of(bytes),
		Prices: evidence.PricedUploads{{Revision: terms.Revision, Percent: terms.UpPercent, Bytes: bytes}},
	}
}

// ClaimUnbacked has a member claim 1 GiB that nobody received, on each of so many torrents. Ten make it a suspect.
func (s *Site) ClaimUnbacked(t testing.TB, member model.MemberID, torrents int) {
	t.Helper()
	findings := make([]evidence.Finding, torrents)
	for i := range findings {
		findings[i] = evidence.Finding{InfoHash: model.InfoHash{1, byte(i), byte(i >> 8)}, WindowStartMs: s.Engine.NowMs() + int64(i), Claimed: 1 << 30, Weighted: 1 << 30}
	}
	s.Deliver(t, outbox.Usage{Member: member}, findings...)
}

// Home is the endpoint of the members that inflate.
var Home = netip.MustParseAddrPort("198.51.100.7:6881")

// Inflate has a member claim three times each of 30 closed audits, which the machines 1 to 4 dialled. That
// reaches the bar. It convicts if the member's passkey has had one endpoint, which the site then confirms, and otherwise asks for a new one.
func (s *Site) Inflate(t testing.TB, member model.MemberID, oneEndpoint bool) {
	t.Helper()
	row, _ := s.Engine.Directory().Member(member) // an unknown member has no passkey
	s.inflate(t, member, oneEndpoint, evidence.TrialResult{Passkey: row.Passkey.Tag(), Dialled: true, Concealed: true})
}

// InflateUndialled is Inflate for a member that called the witnesses, under one passkey.
func (s *Site) InflateUndialled(t testing.TB, member model.MemberID, passkey model.PasskeyTag) {
	t.Helper()
	s.inflate(t, member, true, evidence.TrialResult{Passkey: passkey})
}

func (s *Site) inflate(t testing.TB, member model.MemberID, oneEndpoint bool, result evidence.TrialResult) {
	t.Helper()
	const audits, machines, request = 30, 4, 1024
	usage := outbox.Usage{Member: member, Endpoint: outbox.EndpointOf(Home), Moved: !oneEndpoint}
	if oneEndpoint && new(s.Engine.Directory().Policy()).Follows(model.OwnersEvidence) {
		line := trace.Line{Type: trace.TypeAddress, Address: trace.Address{Member: member, IP: Home.Addr()}}
		if err := s.Engine.Feed(&line); err != nil {
			t.Fatal(err)
		}
	}
	for i := range uint64(audits) {
		ask := ledger.NumberRequest{ID: uint64(member)<<32 + uint64(result.Passkey)<<16 + i, Members: ledger.MemberIDs{member}}
		numbers, err := ledger.NumberTrials.Call(s.Engine.Caller(), backtest.Layout.MemberGroup(member), &ask)
		if err != nil {
			t.Fatal(err)
		}
		atMs := s.Engine.NowMs() + int64(i)
		result.Number = numbers[0]
		s.Deliver(t, usage, evidence.Finding{WindowStartMs: s.Engine.NowMs(), Claimed: 3 * request, Weighted: 3 * request, Backed: request, Trials: []evidence.Trial{{
			Kind: model.AuditTrial, Member: member, Host: model.HostID(1 + i%machines), TakeBytes: request, Claimed: 3 * request,
			Period: model.Period{FromMs: atMs, ToMs: atMs}, TrialResult: result,
		}}})
	}
}
