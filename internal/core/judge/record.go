package judge

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	v1 "github.com/lanternhold/lanternhold/internal/core/judge/v1"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Record is one member's credit and evidence. The zero Record is a new member.
// Nothing writes to a slice of it in place, so a plain copy is a snapshot.
type Record struct {
	ruling.Balance
	v1 v1.State
}

// rules is one version of the judge, at work on one record.
type rules interface {
	codec.Value
	Apply(f *evidence.Finding, policy *model.Policy, nowMs int64) Outcome
	Tally(t *Tallies, f *evidence.Finding)
	Prior(member model.MemberID) evidence.Prior
	Pardon() Entry
	Dismiss()
	Void(machine model.MachineID, policy *model.Policy) (Entry, bool)
	Reason(policy *model.Policy) string
	Evidence(policy *model.Policy) Evidence
	Machines() []model.MachineID
	Partners() []model.MemberID
}

func (r *Record) rules() rules { return &v1.Record{Balance: &r.Balance, State: &r.v1} }

// Code implements codec.Value.
func (r *Record) Code(c *codec.Coder) {
	codec.Version(c, "a member's record", 1)
	(&v1.Record{Balance: &r.Balance, State: &r.v1}).Code(c)
}

// Apply judges one finding, whose usage must have been passed to Claim before.
// The outcome and the new record depend only on the arguments.
func (r *Record) Apply(f *evidence.Finding, policy *model.Policy, nowMs int64) Outcome {
	return r.rules().Apply(f, policy, nowMs)
}

// Tally counts a finding's reports for their witness hosts. Call it before Apply.
func (r *Record) Tally(t *Tallies, f *evidence.Finding) { r.rules().Tally(t, f) }

// Prior returns what the scorer may know of this member from other swarms.
func (r *Record) Prior(member model.MemberID) evidence.Prior { return r.rules().Prior(member) }

// Pardon resets standing and evidence, credits doubted bytes, and awards
// compensation for forfeited ones.
func (r *Record) Pardon() Entry { return r.rules().Pardon() }

// Dismiss closes a suspect's case until new evidence arrives. Held bytes stay held.
func (r *Record) Dismiss() { r.rules().Dismiss() }

// Void removes a revoked witness host's evidence, makes up for what that cost the
// member, and reports whether there was any. To preview, call it on a copy.
func (r *Record) Void(machine model.MachineID, policy *model.Policy) (Entry, bool) {
	return r.rules().Void(machine, policy)
}

// Reason explains the member's standing in a sentence that names no witness.
func (r *Record) Reason(policy *model.Policy) string { return r.rules().Reason(policy) }

// Evidence returns the case against the member.
func (r *Record) Evidence(policy *model.Policy) Evidence { return r.rules().Evidence(policy) }

// Machines lists, in rising order, the witness hosts that convicting evidence rests on.
func (r *Record) Machines() []model.MachineID { return r.rules().Machines() }

// Partners lists, in rising order, members whom the same gaps have followed from swarm to swarm.
func (r *Record) Partners() []model.MemberID { return r.rules().Partners() }

// Explain gives the reason for a verdict, in the words of the version that made it.
// It names no witness.
func Explain(v *Verdict) string { return v1.Explain(v) }
