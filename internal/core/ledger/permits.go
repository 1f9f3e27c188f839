package ledger

import (
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// The limit on convictions is the whole cluster's, so the directory counts them, by issuing a permit
// for each. A shard asks for permits before it judges, so that no conviction comes a verdict late.

// unpermittedRevision marks the PolicyRevision of a step that would have convicted without a permit.
// It was judged under that revision with convictions paused.
const unpermittedRevision = 1 << 62

func withConvictionsPaused(policy *model.Policy) *model.Policy {
	paused := *policy
	paused.ConvictionsPaused = true
	return &paused
}

// PermittedBatch is a batch, and the members whom it may convict.
type PermittedBatch struct {
	// Asked is set once the directory has been asked for the permits that the shard wanted.
	Asked     bool
	Permitted MemberIDs
	Batch     outbox.Batch
	// siteIDChangedMs says, for the findings' torrents that have had another site id, until when.
	siteIDChangedMs map[model.InfoHash]int64
}

// NoteSiteIDs adds when the site ids of the findings' torrents last changed. changedMs returns zero for never.
func (b *PermittedBatch) NoteSiteIDs(changedMs func(model.InfoHash) int64) {
	b.siteIDChangedMs = map[model.InfoHash]int64{}
	for i := range b.Batch.Findings {
		hash := b.Batch.Findings[i].InfoHash
		if atMs := changedMs(hash); atMs != 0 {
			b.siteIDChangedMs[hash] = atMs
		}
	}
}

// Code implements codec.Value.
func (b *PermittedBatch) Code(c *codec.Coder) {
	codec.Bool(c, &b.Asked)
	b.Permitted.Code(c)
	b.Batch.Code(c)
	codec.MapFunc(c, &b.siteIDChangedMs, model.InfoHash.Compare, func(c *codec.Coder, hash *model.InfoHash) { hash.Code(c) }, codec.Int[int64])
}

// Receipt is the shard's cursor and, if it has not taken the batch for want of permits, whom that would convict.
type Receipt struct {
	Cursor outbox.Cursor
	Wanted MemberIDs
}

// Code implements codec.Value.
func (r *Receipt) Code(c *codec.Coder) {
	r.Cursor.Code(c)
	r.Wanted.Code(c)
}

// DeliverPermitted is Deliver that convicts nobody without a permit. Such a member's conviction stays pending.
var DeliverPermitted = fsm.Command(182, func(s *Shard, at fsm.Stamp, r *PermittedBatch) (receipt Receipt, err error) {
	s.spareBatch = outbox.Batch{Usage: r.Batch.Usage[:0], Findings: r.Batch.Findings[:0]}
	receipt.Cursor = outbox.Cursor{Destination: s.group, Seq: s.cursors[r.Batch.Source]}
	isNext := r.Batch.Seq == receipt.Cursor.Seq+1 && s.hasTaken(r.Batch.After)
	if !r.Asked && isNext && s.checkBatch(&r.Batch) == nil {
		if receipt.Wanted = s.wouldConvict(at, r.Batch.Findings); len(receipt.Wanted) > 0 {
			return receipt, nil
		}
	}
	receipt.Cursor, err = s.deliverWith(at, &r.Batch, r.siteIDChangedMs, func(member model.MemberID) bool { return slices.Contains(r.Permitted, member) })
	return receipt, err
}).Since(model.Level3).Reusing(func(s *Shard) PermittedBatch { return PermittedBatch{Batch: s.spareBatch} })

func (s *Shard) isSuspect(member model.MemberID) bool {
	row := s.accounts.find(member)
	return row != nil && row.standing == judge.Suspect
}

// telling decodes the findings of a page that wouldConvict does not pass over.
func (s *Shard) telling(page []arrival) (findings []evidence.Finding) {
	members := map[model.MemberID]bool{}
	for i := range page {
		s.beforeRow(i, len(page), func(i int) model.MemberID { return page[i].member })
		if a := &page[i]; a.hasTrials || members[a.member] || s.isSuspect(a.member) {
			findings, members[a.member] = append(findings, a.finding()), true
		}
	}
	return findings
}

// wouldConvict judges, on copies, the findings of suspects and of members with audits.
func (s *Shard) wouldConvict(at fsm.Stamp, findings []evidence.Finding) (members MemberIDs) {
	copies := map[model.MemberID]*Account{}
	for i := range findings {
		fsm.Pause(s.archive)
		finding := &findings[i]
		account := copies[finding.Member]
		if account == nil {
			if len(finding.Trials) == 0 && !s.isSuspect(finding.Member) {
				continue
			}
			account = new(s.accounts.get(finding.Member))
			copies[finding.Member] = account
		}
		if account.Standing == judge.Convicted {
			continue
		}
		account.Claim(finding.Claimed) // its usage may be in this batch
		if s.beginStep(&s.step, at, finding); s.step.judge(&account.Record, s.policy()).HasVerdict && account.Standing == judge.Convicted {
			members = append(members, finding.Member)
		}
	}
	return members
}
