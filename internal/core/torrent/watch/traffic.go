package watch

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// SpendIntervals is the memory of a Spend: its sums lose this fraction of
// themselves each interval. By default that is about a day.
const SpendIntervals = 48

// Spend compares what witnesses took lately with what members did.
type Spend struct {
	MemberBytes  int64
	WitnessBytes int64
}

// Code implements codec.Value.
func (s *Spend) Code(c *codec.Coder) {
	codec.Int(c, &s.MemberBytes)
	codec.Int(c, &s.WitnessBytes)
}

// HostWork is what one witness host has done in one shard.
type HostWork struct {
	Host           model.HostID `json:"machine"`
	Reports        int64        `json:"reports"`
	ReceivedBytes  int64        `json:"received_bytes"`
	VerifiedBytes  int64        `json:"verified_bytes"`
	LastReportAtMs int64        `json:"last_report_at"`
	// LagMs is how long after its period the last report arrived.
	LagMs int64 `json:"lag_ms"`
	// SilentSessions counts those that were ever given up.
	SilentSessions int64 `json:"silent_stays"`
	OpenSessions   int64 `json:"open_stays"`
	// ReservedBytes is what its open assignments may still take.
	ReservedBytes int64 `json:"reserved_bytes"`
}

// Code implements codec.Value.
func (m *HostWork) Code(c *codec.Coder) {
	codec.Uint(c, &m.Host)
	for _, n := range []*int64{
		&m.Reports, &m.ReceivedBytes, &m.VerifiedBytes, &m.LastReportAtMs, &m.LagMs, &m.SilentSessions, &m.OpenSessions, &m.ReservedBytes,
	} {
		codec.Int(c, n)
	}
}

// HostsWork is WitnessHosts' reply.
type HostsWork []HostWork

// Code implements codec.Value.
func (w *HostsWork) Code(c *codec.Coder) { codec.Slice(c, (*[]HostWork)(w)) }

// of returns a machine's entry, which it adds if need be.
func (w *HostsWork) of(host model.HostID) *HostWork {
	i, ok := slices.BinarySearchFunc(*w, host, func(m HostWork, id model.HostID) int { return cmp.Compare(m.Host, id) })
	if !ok {
		*w = slices.Insert(*w, i, HostWork{Host: host})
	}
	return &(*w)[i]
}

// traffic is the shard's account of witnesses' bytes, for their budget and health.
type traffic struct {
	Spend
	fadedAtMs        int64
	witnessedWindows int64
	hosts            HostsWork // without what follows from the open sessions
}

func (t *traffic) Code(c *codec.Coder) {
	t.Spend.Code(c)
	codec.Int(c, &t.fadedAtMs)
	codec.Int(c, &t.witnessedWindows)
	t.hosts.Code(c)
}

// countDownload goes by downloads, and at most one copy a claim, because those
// are harder to inflate than uploads.
func (t *traffic) countDownload(bytes, torrentSize int64) {
	t.MemberBytes = model.Add(t.MemberBytes, min(bytes, torrentSize))
}

// countReport leaves a report out of the Spend unless it is budgeted there.
func (t *traffic) countReport(observations []evidence.Observation, budgeted bool, nowMs int64) {
	m := t.hosts.of(observations[0].Host)
	m.Reports++
	m.LastReportAtMs, m.LagMs = nowMs, max(0, nowMs-observations[0].ToMs)
	for i := range observations {
		m.ReceivedBytes = model.Add(m.ReceivedBytes, observations[i].Received)
		m.VerifiedBytes = model.Add(m.VerifiedBytes, observations[i].Verified)
		if budgeted {
			t.WitnessBytes = model.Add(t.WitnessBytes, observations[i].Received)
		}
	}
}

func (t *traffic) countSilent(host model.HostID) { t.hosts.of(host).SilentSessions++ }

func (t *traffic) fade(nowMs int64, policy *model.Policy) {
	if nowMs-t.fadedAtMs >= policy.IntervalMs {
		t.fadedAtMs = nowMs - nowMs%policy.IntervalMs
		t.MemberBytes -= t.MemberBytes / SpendIntervals
		t.WitnessBytes -= t.WitnessBytes / SpendIntervals
	}
}

// WitnessHosts implements the operation of that name.
func (s *Watch) WitnessHosts(*codec.Empty) (HostsWork, error) {
	hosts := slices.Clone(s.traffic.hosts)
	for _, sw := range s.watched {
		for host := range sw.Buffer.OpenSessions() {
			hosts.of(host).OpenSessions++
		}
		for a, toTake := range sw.Buffer.Assignments() {
			m := hosts.of(a.Host)
			m.ReservedBytes = model.Add(m.ReservedBytes, toTake)
		}
	}
	return hosts, nil
}
