package v2_test

import (
	"bytes"
	"strings"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/exact"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	windowMs = 30 * 60 * 1000
	miB      = 1 << 20
	giB      = 1 << 30
)

// reporter is what testing and rapid have in common.
type reporter interface {
	Helper()
	Fatalf(format string, args ...any)
}

// member gives hand-written findings to one record, and checks the invariants after each step.
type member struct {
	judge.Record
	t          reporter
	policy     model.Policy
	nowMs      int64
	passkeyUse conviction.PasskeyUse
	passkey    model.PasskeyTag
	trials     uint64
	last       judge.Verdict
	// usedPPM stands for the ledger's table of free copies.
	usedPPM map[model.MemberID]int64
}

func newMember(t reporter) *member {
	m := &member{t: t, policy: model.DefaultPolicy(windowMs, windowMs), nowMs: 1_000_000 * windowMs, passkeyUse: conviction.PasskeyUse{Sole: true, Owned: true}, passkey: 1}
	m.policy.Members, m.usedPPM = 400_000, map[model.MemberID]int64{}
	m.Upgrade(&m.policy)
	return m
}

// claim judges a finding in the next window. Its torrent is the same one unless it names another.
func (m *member) claim(f evidence.Finding) {
	m.t.Helper()
	m.nowMs += windowMs
	m.claimAlso(f)
}

// claimAlso judges a finding in the same window as the last.
func (m *member) claimAlso(f evidence.Finding) {
	m.t.Helper()
	f.Version, f.Member, f.WindowStartMs, f.Weighted, f.ReleasedWeighted = evidence.Version2, 1, m.nowMs, f.Claimed, f.Released
	if f.LogRate == 0 && f.Claimed > 0 {
		f.LogRate = exact.Fix(exact.Log(float64(f.Claimed) / (windowMs / 1000)))
	}
	m.judge(&f)
}

func (m *member) judge(f *evidence.Finding) {
	m.t.Helper()
	m.Claim(max(0, f.Claimed))
	var out judge.Outcome
	var usedPPM []int64
	for i, part := range f.Free {
		usedPPM = append(usedPPM, m.usedPPM[part.Member])
		m.usedPPM[part.Member] += judge.CopyPPM(f, &f.Free[i])
	}
	m.step(func() []judge.Entry {
		out = m.ApplyAfter(usedPPM, nil, f, m.passkeyUse, &m.policy, m.nowMs)
		return []judge.Entry{out.Credit, out.Later}
	})
	if !out.HasVerdict {
		return
	}
	var stored judge.Verdict
	m.last = out.Verdict
	if err := codec.Decode(codec.Encode(&m.last), &stored); err != nil || stored != m.last || m.last.Credited > m.last.Claimed ||
		f.ReportsMissing && m.last.Kind != judge.InsufficientEvidence || judge.Explain(&m.last) == "" {
		m.t.Fatalf("%+v gave %+v, %v", f, m.last, err)
	}
}

// step checks that the entries are exactly the change, and passes the record through its encoding.
func (m *member) step(change func() []judge.Entry) {
	m.t.Helper()
	before := m.Record
	snapshot, want := codec.Encode(&before), before.Balance
	for _, entry := range change() {
		if min(entry.Credited, entry.Forfeited, entry.Awarded) < 0 {
			m.t.Fatalf("entry %+v takes something back", entry)
		}
		want.Credited, want.Forfeited, want.Awarded = want.Credited+entry.Credited, want.Forfeited+entry.Forfeited, want.Awarded+entry.Awarded
	}
	if m.Credited != want.Credited || m.Forfeited != want.Forfeited || m.Awarded != want.Awarded || m.JudgedHeld() < 0 || m.Pending() < 0 {
		m.t.Fatalf("the balance went from %+v to %+v", before.Balance, m.Balance)
	}
	if !bytes.Equal(snapshot, codec.Encode(&before)) {
		m.t.Fatalf("a step wrote through to a copy of the record")
	}
	if err := codec.Decode(codec.Encode(&m.Record), &m.Record); err != nil {
		m.t.Fatalf("%v", err)
	}
}

func (m *member) pardon() {
	m.t.Helper()
	m.step(func() []judge.Entry { return []judge.Entry{m.Pardon(m.nowMs)} })
}

func (m *member) revoke(host model.HostID) (touched bool) {
	m.t.Helper()
	m.policy.RevokedHosts = append(m.policy.RevokedHosts, host)
	m.step(func() []judge.Entry {
		var entry judge.Entry
		entry, touched = m.Void(host, &m.policy)
		return []judge.Entry{entry}
	})
	return touched
}

// audited returns the finding of a closed audit after which the member claims a multiple of the request.
func (m *member) audited(multiple int64) evidence.Finding {
	m.trials++
	take := int64(32) << (m.trials * 7 % 10)
	return evidence.Finding{Claimed: multiple * take, Backed: take, Trials: []evidence.Trial{{
		Kind: model.AuditTrial, Member: 1, Host: model.HostID(1 + m.trials%12), TakeBytes: take, Claimed: multiple * take,
		Period:      model.Period{FromMs: m.nowMs, ToMs: m.nowMs + windowMs},
		TrialResult: evidence.TrialResult{Number: m.trials, Passkey: m.passkey, Dialled: true, Concealed: true},
	}}}
}

func (m *member) repeat(times int, f evidence.Finding) {
	m.t.Helper()
	for range times {
		m.claim(f)
	}
}

func (m *member) wantAwarded(bytes int64) {
	m.t.Helper()
	if m.Awarded != bytes {
		m.t.Fatalf("%d bytes are awarded, want %d: %s", m.Awarded, bytes, judge.Explain(&m.last))
	}
}

func (m *member) wantStanding(standing judge.Standing, reason string) {
	m.t.Helper()
	if got := m.Reason(&m.policy); m.Standing != standing || !strings.Contains(got, reason) {
		m.t.Fatalf("the member is %s, %q; want %s, %q", m.Standing, got, standing, reason)
	}
}

func (m *member) wantVerdict(kind judge.Kind, reason string) {
	m.t.Helper()
	if got := judge.Explain(&m.last); m.last.Kind != kind || !strings.Contains(got, reason) {
		m.t.Fatalf("the verdict is %s, %q; want %s, %q", m.last.Kind, got, kind, reason)
	}
}

func backed(bytes int64) evidence.Finding { return evidence.Finding{Claimed: bytes, Backed: bytes} }

func unbacked(bytes int64) evidence.Finding {
	return evidence.Finding{Claimed: bytes, Hold: evidence.HoldUnreceived}
}

// toSilentLeecher is an upload whose receiver never reported it.
func toSilentLeecher(bytes int64) evidence.Finding {
	return evidence.Finding{Claimed: bytes, Excused: bytes, Explained: bytes, Hold: evidence.HoldWaiting}
}

func observed(seen evidence.HostObservation) evidence.Finding {
	return evidence.Finding{Hosts: []evidence.HostObservation{seen}}
}
