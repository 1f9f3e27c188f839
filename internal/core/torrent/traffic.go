package torrent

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

// MachineWork is what one witness machine has done in one shard.
type MachineWork struct {
	Machine        model.MachineID `json:"machine"`
	Reports        int64           `json:"reports"`
	ReceivedBytes  int64           `json:"received_bytes"`
	VerifiedBytes  int64           `json:"verified_bytes"`
	LastReportAtMs int64           `json:"last_report_at"`
	// LagMs is how long after its period the last report arrived.
	LagMs int64 `json:"lag_ms"`
	// SilentStays counts those that were ever given up.
	SilentStays int64 `json:"silent_stays"`
	OpenStays   int64 `json:"open_stays"`
	// ReservedBytes is what its open assignments may still take.
	ReservedBytes int64 `json:"reserved_bytes"`
}

// Code implements codec.Value.
func (m *MachineWork) Code(c *codec.Coder) {
	codec.Uint(c, &m.Machine)
	for _, n := range []*int64{
		&m.Reports, &m.ReceivedBytes, &m.VerifiedBytes, &m.LastReportAtMs, &m.LagMs, &m.SilentStays, &m.OpenStays, &m.ReservedBytes,
	} {
		codec.Int(c, n)
	}
}

// MachinesWork is WitnessMachines' reply.
type MachinesWork []MachineWork

// Code implements codec.Value.
func (w *MachinesWork) Code(c *codec.Coder) { codec.Slice(c, (*[]MachineWork)(w)) }

// of returns a machine's entry, which it adds if need be.
func (w *MachinesWork) of(machine model.MachineID) *MachineWork {
	i, ok := slices.BinarySearchFunc(*w, machine, func(m MachineWork, id model.MachineID) int { return cmp.Compare(m.Machine, id) })
	if !ok {
		*w = slices.Insert(*w, i, MachineWork{Machine: machine})
	}
	return &(*w)[i]
}

// traffic is the shard's account of witnesses' bytes, for their budget and health.
type traffic struct {
	Spend
	fadedAtMs        int64
	witnessedWindows int64
	machines         MachinesWork // without what follows from the open stays
}

func (t *traffic) Code(c *codec.Coder) {
	t.Spend.Code(c)
	codec.Int(c, &t.fadedAtMs)
	codec.Int(c, &t.witnessedWindows)
	t.machines.Code(c)
}

// countDownload goes by downloads, and at most one copy a claim, because those
// are harder to inflate than uploads.
func (t *traffic) countDownload(bytes, torrentSize int64) {
	t.MemberBytes = model.Add(t.MemberBytes, min(bytes, torrentSize))
}

func (t *traffic) countReport(encounters []evidence.Encounter, nowMs int64) {
	m := t.machines.of(encounters[0].Machine)
	m.Reports++
	m.LastReportAtMs, m.LagMs = nowMs, max(0, nowMs-encounters[0].ToMs)
	for i := range encounters {
		m.ReceivedBytes = model.Add(m.ReceivedBytes, encounters[i].Received)
		m.VerifiedBytes = model.Add(m.VerifiedBytes, encounters[i].Verified)
		t.WitnessBytes = model.Add(t.WitnessBytes, encounters[i].Received)
	}
}

func (t *traffic) countSilent(machine model.MachineID) { t.machines.of(machine).SilentStays++ }

func (t *traffic) fade(nowMs int64, policy *model.Policy) {
	if nowMs-t.fadedAtMs >= policy.IntervalMs {
		t.fadedAtMs = nowMs - nowMs%policy.IntervalMs
		t.MemberBytes -= t.MemberBytes / SpendIntervals
		t.WitnessBytes -= t.WitnessBytes / SpendIntervals
	}
}

func (s *Shard) witnessMachines(*codec.Empty) (MachinesWork, error) {
	machines := slices.Clone(s.traffic.machines)
	for _, sw := range s.watched {
		for machine := range sw.book.OpenStays() {
			machines.of(machine).OpenStays++
		}
		for a, toTake := range sw.book.Assignments() {
			m := machines.of(a.Machine)
			m.ReservedBytes = model.Add(m.ReservedBytes, toTake)
		}
	}
	return machines, nil
}
