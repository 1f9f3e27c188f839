package ledger

import (
	"bytes"
	"hash/crc32"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/judge/ruling"
	"github.com/lanternhold/lanternhold/internal/core/judge/v2/conviction"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

const (
	stepVersion = 1
	// stepVersionWithRows marks a step with UsedPPM or a Price. It leaves room for the formats of packs.
	stepVersionWithRows = 16
	// stepVersionWithNames marks one with what feature level 5 adds to those.
	stepVersionWithNames = 17
	// stepVersionWithAges marks one that has Ages too.
	stepVersionWithAges = 18
	// checkpointSteps is how often a step holds the member's whole previous record.
	// The steps between get theirs by replay from there, checked by a digest.
	checkpointSteps, firstCheckpointSteps = 128, 32 // with model.Policy.CompactHistory, and without
	// A packed step keeps this much of its digest. A state that goes wrong stays wrong,
	// so the steps after it show that too, and the next checkpoint compares all of it.
	packedDigestBits = 8
)

// Position orders a member's history. Its high half counts verdicts and its low
// half counts steps, so one key finds a step by either number.
type Position uint64

// Code implements codec.Value.
func (p *Position) Code(c *codec.Coder) {
	verdicts, steps := p.Verdicts(), p.Steps()
	codec.Uint(c, &verdicts)
	codec.Uint(c, &steps)
	if c.Decoding() {
		*p = Position(verdicts)<<32 | Position(steps)
	}
}

// Verdicts returns how many verdicts there are up to and including this place.
func (p Position) Verdicts() uint32 { return uint32(p >> 32) }

// Steps returns how many steps there are up to and including this place.
func (p Position) Steps() uint32 { return uint32(p) }

// AfterVerdict returns the last place before verdict n+1.
func AfterVerdict(n uint32) Position { return Position(n)<<32 | (1<<32 - 1) }

// StepKind says what happened to a member.
type StepKind uint8

// The kinds of step.
const (
	StepFinding StepKind = iota
	StepPardon
	StepDismissal
	StepBan
	StepVoid
	StepExpiry
	// StepBanOnJudgment bans a suspect that is not convicted.
	StepBanOnJudgment
	// StepNewRules reopens a case that the rules of an earlier feature level made.
	StepNewRules
	// StepOwned and StepNotOwned say whether evidence at the bar is now known to be the owner's.
	StepOwned
	StepNotOwned
	// StepSalvaged holds salvaged upload that nobody reported again. Its Finding gives only the torrent, the bytes and their worth.
	StepSalvaged
	// StepCorrection changes only Account.Corrected.
	StepCorrection
	// StepNewPasskey says that the passkey under which credit was stopped has been replaced.
	StepNewPasskey
	// StepChargeOrder records staff's order to charge hidden downloads. It changes nothing, since those come as usage.
	StepChargeOrder
	// StepOldPasskey undoes StepNewPasskey, since the member has that passkey again.
	StepOldPasskey
	// StepRelease pays held bytes on staff's word, and keeps the evidence.
	StepRelease
	// StepBanWithoutCase is StepBanOnJudgment for a member that need not be in question.
	StepBanWithoutCase
)

func (k StepKind) String() string {
	names := [...]string{
		"finding", "pardon", "dismissal", "ban", "voided_evidence", "expiry", "ban_on_judgment", "new_rules", "address_confirmed", "address_in_doubt",
		"salvaged", "correction", "new_passkey", "charge_order", "old_passkey", "staff_release", "ban_without_case",
	}
	if int(k) >= len(names) {
		return "unknown"
	}
	return names[k]
}

// Totals is a member's credit at one time. The rest of Claimed is held.
type Totals struct {
	Claimed   int64
	Credited  int64
	Forfeited int64
}

// Code implements codec.Value.
func (t *Totals) Code(c *codec.Coder) {
	codec.Int(c, &t.Claimed)
	codec.Int(c, &t.Credited)
	codec.Int(c, &t.Forfeited)
}

func totalsOf(r *judge.Record) Totals { return Totals{r.Claimed, r.Credited, r.Forfeited} }

// Step is one entry of a member's history: what went into the judge, and what
// came out. It is written once and never changed.
type Step struct {
	Kind           StepKind
	AtMs           int64
	PolicyRevision uint64                // see also unpermittedRevision
	Before         *judge.Record         // set at checkpoints
	Finding        evidence.Finding      // for StepFinding
	PasskeyUse     conviction.PasskeyUse // for a Finding with trials
	Host           model.HostID          // for StepVoid
	Actor, Reason  string                // for staff's decisions
	Correction     Correction            // for StepCorrection
	OrderedBytes   int64                 // for StepChargeOrder
	Release        *Release              // for StepRelease

	// From feature level 4, these are what the step took from the ledger's tables: the free copies that the
	// Finding's downloaders had used, and the worth of the holds. Each is left out where it changes nothing.
	UsedPPM []int64
	Price   *ruling.Price
	// Unpaid is the bytes that a pardon leaves withheld, since staff were not shown them.
	Unpaid ruling.Rest
	// From feature level 5, Cover is what had become of the bytes that the Finding releases, if the member had any that were not held.
	// From level 7 a StepVoid has one for the bytes that its Host denied.
	Cover   *ruling.Cover
	opening *opening
	// From feature level 7, Ages is set where the judge has taken other bytes for paid than the holds have.
	Ages *ruling.Ages

	Outcome judge.Outcome
	After   Totals
	Digest  uint32 // of the record after the step

	siteIDChangedMs int64 // as in hold
	// named is set if the history has siteIDChangedMs and the other fields of feature level 5.
	named bool
}

// Code implements codec.Value.
func (s *Step) Code(c *codec.Coder) {
	version := uint8(stepVersion)
	if s.hasRows() {
		version = stepVersionWithRows
	}
	if s.named {
		version = stepVersionWithNames
	}
	if s.Ages != nil {
		version = stepVersionWithAges
	}
	version = codec.VersionUpTo(c, "history step", version, stepVersionWithAges)
	if version == stepVersionWithAges {
		codec.Optional(c, &s.Ages)
	}
	if version >= stepVersionWithNames {
		s.codeNames(c)
	}
	if version >= stepVersionWithRows {
		codec.SliceOf(c, &s.UsedPPM, codec.Int[int64])
		codec.Optional(c, &s.Price)
		codec.Int(c, &s.Unpaid.Bytes)
	}
	codec.Uint(c, &s.Kind)
	codec.Int(c, &s.AtMs)
	codec.Uint(c, &s.PolicyRevision)
	codec.Optional(c, &s.Before)
	if s.Kind == StepFinding || s.Kind == StepSalvaged {
		s.Finding.Code(c)
		s.codePasskeyUse(c)
	} else {
		codec.Uint(c, &s.Host)
		codec.String(c, &s.Actor)
		codec.String(c, &s.Reason)
	}
	if s.Kind == StepCorrection {
		s.Correction.Code(c)
	}
	if s.Kind == StepChargeOrder {
		codec.Int(c, &s.OrderedBytes)
	}
	if s.Kind == StepRelease {
		if c.Decoding() {
			s.Release = new(Release)
		}
		s.Release.Code(c)
	}
	codec.Bool(c, &s.Outcome.HasVerdict)
	if s.Outcome.HasVerdict {
		s.Outcome.Verdict.Code(c)
	}
	s.Outcome.Credit.Code(c)
	s.Outcome.Later.Code(c)
	s.After.Code(c)
	codec.Uint(c, &s.Digest)
}

func (s *Step) codeNames(c *codec.Coder) {
	if c.Decoding() {
		s.named = true
	}
	codec.Optional(c, &s.Cover)
	codec.Optional(c, &s.opening)
	codec.Int(c, &s.Unpaid.BackedHeld)
	codec.Int(c, &s.Unpaid.BackedLost)
	codec.Int(c, &s.siteIDChangedMs)
}

func (s *Step) hasRows() bool {
	return len(s.UsedPPM) > 0 || s.Price != nil || s.Unpaid.Bytes != 0 || s.named
}

func (s *Step) codePasskeyUse(c *codec.Coder) {
	if len(s.Finding.Trials) > 0 {
		s.PasskeyUse.Code(c)
	}
}

// judge runs the step on a record. The ledger and replay both go through here.
func (s *Step) judge(record *judge.Record, policy *model.Policy) judge.Outcome {
	// Sweeps visit every record, and must not give each a step for its conversion alone.
	if s.Kind != StepExpiry && s.Kind != StepVoid {
		record.Upgrade(policy)
	}
	var outcome judge.Outcome
	switch s.Kind {
	case StepFinding:
		outcome = record.ApplyAfter(s.UsedPPM, s.Cover, &s.Finding, s.PasskeyUse, policy, s.AtMs)
	case StepSalvaged:
		record.HoldPending(s.Finding.Claimed, s.Finding.Weighted, policy, s.AtMs)
	case StepPardon:
		outcome.Later = record.PardonAllBut(s.Unpaid, policy, s.AtMs)
	case StepDismissal:
		record.Dismiss()
	case StepVoid:
		outcome.Later, _ = record.VoidNamed(s.Host, s.denied(), policy)
	case StepExpiry:
		outcome.Later = record.Expire(policy, s.AtMs)
	case StepRelease:
		outcome.Later = s.Release.judge(record)
	case StepBan, StepBanOnJudgment, StepBanWithoutCase:
		record.Ban(s.Kind != StepBan)
	case StepNewRules:
		outcome.Later = record.Resume(policy)
	case StepNewPasskey:
		outcome.Later = record.NoteNewPasskey(policy)
	case StepOldPasskey:
		record.NoteOldPasskey()
	case StepOwned, StepNotOwned:
		record.Attribute(s.Kind == StepOwned, policy)
	}
	if s.Price != nil {
		record.Reprice(&outcome.Later, *s.Price)
	}
	if s.Ages != nil {
		record.SetAges(*s.Ages)
	}
	return outcome
}

// denied is for a StepVoid.
func (s *Step) denied() ruling.Denied {
	if s.Cover == nil {
		return ruling.Denied{}
	}
	return s.Cover.Denied
}

// take runs a step on an account and adds it to the history, unless nothing came
// of it. It reports whether it did, and then the caller must save the account. It leaves the
// record's encoding in s.encodedRecord.
func (s *Shard) take(account *Account, step *Step) bool { return s.takeWith(account, step, true) }

func (s *Shard) takeWith(account *Account, step *Step, mayConvict bool) bool {
	before, revision := &s.before, s.policy().Revision
	*before = account.Record
	s.takeFreeCopies(account, step)
	later, needed := s.priceStep(account, before, step, func() {
		step.Outcome = step.judge(&account.Record, s.policy())
		if !mayConvict && account.Standing == judge.Convicted && before.Standing != judge.Convicted {
			account.Record, revision = *before, revision|unpermittedRevision
			step.Outcome = step.judge(&account.Record, withConvictionsPaused(s.policy()))
		}
	})
	later = s.oldHolds.name(account.Member, step, later)
	step.named = needed && (step.Cover != nil || step.Ages != nil || step.opening != nil || step.Unpaid.Bytes != 0 || step.siteIDChangedMs != 0)
	s.encodeRecord(&account.Record)
	if !step.Outcome.HasVerdict && step.Actor == "" && !needed {
		s.scratch = codec.Append(s.scratch[:0], before)
		if bytes.Equal(s.scratch, s.encodedRecord) {
			return false
		}
	}
	step.PolicyRevision, step.After = revision, totalsOf(&account.Record)
	step.Digest = digestOf(s.encodedRecord, s.policy())
	if steps := account.Last.Steps(); steps%checkpointSteps == 0 || steps%firstCheckpointSteps == 0 && !s.policy().CompactHistory {
		step.Before = before
	}
	account.Last += step.stride()
	if step.Outcome.HasVerdict {
		s.verdicts++
	}
	s.record(account, step, totalsOf(before))
	s.noteStep(account, before, step, later)

	convicted := account.Standing == judge.Convicted
	s.followBan(account, step.Kind)
	s.followCase(account, before)
	if convicted && before.Standing != judge.Convicted {
		account.convicting = account.Last
		s.convictions++
	}
	switch {
	case convicted && (account.convicting == account.Last || step.Outcome.Verdict.Kind == judge.Guilty):
		s.wantPins(account)
	case len(step.Finding.Trials) == 0 && step.Kind != StepNewRules:
	case s.policy().Follows(model.OwnersEvidence):
		s.wantTrialPins(account, before, step)
	case s.policy().Follows(model.DialledTrials) && account.Referral() != ruling.ReferralNone:
		s.wantPins(account) // staff may take longer than the inputs are kept
	}
	return true
}

// stride is how far the step moves its member's Position.
func (s *Step) stride() Position {
	if s.Outcome.HasVerdict {
		return 1<<32 + 1
	}
	return 1
}

func digestOf(record []byte, policy *model.Policy) uint32 {
	digest := crc32.ChecksumIEEE(record)
	if policy.CompactHistory {
		digest &= 1<<packedDigestBits - 1
	}
	return digest
}

// record stores the step at the account's last place.
func (s *Shard) record(account *Account, step *Step, before Totals) {
	if !s.policy().CompactHistory {
		s.put(historyKey(account.Member, account.Last), step)
		return
	}
	s.scratch = s.packer.append(s.scratch[:0], account.latest, step, account.Version(), before, s.periods())
	account.latest = nil
	if account.Last.endsPack() || step.opening != nil { // which can be too long to wait in the account
		s.key = appendHistoryKey(s.key[:0], account.Member, account.Last)
		s.archive.Put(s.key, s.scratch)
	} else {
		s.pack, s.scratch = s.scratch, s.pack
		account.latest = s.pack
	}
}

func historyKey(member model.MemberID, position Position) []byte {
	return appendHistoryKey(nil, member, position)
}

func appendHistoryKey(dst []byte, member model.MemberID, position Position) []byte {
	return fsm.AppendKey(append(dst, historyPrefix), uint64(member), uint64(position))
}
