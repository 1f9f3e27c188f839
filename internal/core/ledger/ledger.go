// Package ledger is the state machine of a member shard. It takes claims and
// findings from the torrent shards exactly once, has package judge turn them
// into verdicts and credit, and keeps the append-only history and the change feed.
package ledger

import (
	"cmp"
	"errors"
	"iter"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/arena"
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/window"
)

// PageRowsMax is the most rows that one query returns. Queries and commands take
// turns, so a long page would hold credit up.
const PageRowsMax = 1000

// Shard implements fsm.StateMachine.
type Shard struct {
	group   fsm.Group
	layout  fsm.Layout
	archive fsm.Archive
	// inboxMax is inboxFindingsMax, but in tests.
	inboxMax int
	state
	// transfers and bills are those of the command that is being applied.
	transfers transferBlock
	bills     billBlock

	// The rest is memory that one step after another works in.
	scratch, encodedRecord, pack, key []byte
	coder                             codec.Coder
	spareBatch                        outbox.Batch
	spareActivity                     []Activity
	watch                             holdWatch
	stretch                           milliseconds
	account                           Account
	step                              Step
	before                            judge.Record
	finding                           evidence.Finding
	page                              []arrival
	packer                            packer
}

type state struct {
	policies []model.Policy // every one that this shard has used, oldest first
	cursors  map[fsm.Group]uint64
	// dividedFrom is the number of member shards before a restore first raised it, or zero.
	dividedFrom int
	inbox       inbox
	accounts    accounts
	feed        feedState
	tallies     judge.Tallies
	verdicts    uint64
	convictions uint64 // ever, undone ones too
	sweep       sweep
	rounds      uint64 // of housekeeping
	// unpinned holds the history whose windows the torrent shards have not yet been told to keep. See pins.go.
	unpinned  map[model.MemberID]span
	decisions fsm.RecentIDs // of staff, below level 3
	// decided and balanced fence staff's decisions and imported balances.
	decided, balanced fsm.Fence
	passkeyUse        passkeyUseTable
	// served knows, from level 3, the outages during which held bytes could expire.
	served        window.Clock
	holds         map[model.MemberID]holds
	oldHolds      oldHolds
	pairs         pairTable
	free          freeTable
	ahead         aheadTable
	aheadWait     aheadWait
	beforeRestore beforeRestore
	draws         drawTable

	// billsAfterMs is the time of the switch to feature level 5.
	billsAfterMs int64
	unfinished   UnfinishedList
	unended      UnfinishedList
	repricings   repricings
	concerns     concernTable
	unbans       unbans
	endedCases   endedCases

	pause      pause
	heldLately heldLately
	releases   releaseTable
}

// pause is set in the copy of a state that a lazy snapshot takes. The tables that it encodes at once call it for each item.
type pause func()

func (p pause) call() {
	if p != nil {
		p()
	}
}

// New returns an empty member shard of a cluster founded with the given policy.
func New(group fsm.Group, layout fsm.Layout, policy model.Policy, archive fsm.Archive) *Shard {
	s := &Shard{group: group, layout: layout, archive: archive, inboxMax: inboxFindingsMax}
	s.policies = []model.Policy{policy}
	s.cursors = map[fsm.Group]uint64{}
	s.unpinned = map[model.MemberID]span{}
	s.holds = map[model.MemberID]holds{}
	s.accounts.encoded = new(arena.Arena)
	s.accounts.index()
	return s
}

var operations = fsm.NewTable[*Shard](
	SetAddresses, EraseAddresses, NotePasskey, ReadAddresses, RaiseConcerns, ReadConcerns, listConcerned, listConcernedSummaries, ReadUnban, ReadEndedCases, ForgetEndedCases,
	CorrectOnce, NoteChargeOrder, Reprice, SupersedeUnfinished, AddUnfinished, UpdateUnfinished, ListUnfinished, ListUnended, ListDueRepricings, ReadBills, ListActive, addUp, listSummaries,
	ReadHeldNow, ListWithholdings,
	ListRepricings, OrderRepricing, SettleRepricing, ListHolders, ReadHolder, ListLateRepricings, ListRemainders, nextOldHolder, nameOldHolds,
	ReadStatement, readRanking, ListReleasable, QuoteRelease, KeepPreview, ReadRelease, PayRelease,
	ReadDueDraws, PlanDraws, ReportDraws, DrawHistory,
	Enqueue, NextTurn, ReadJudged, judgePage, readInboxRow, ReadActs, DeliverPermitted, DecideOnce, SetBalancesOnce, ReadEndings,
	Deliver, SetPolicy, Decide, SetBalances, housekeep, housekeepInOutage, advanceAhead,
	Priors, GetMember, ListMembers, readHistory, Timeline, Snatches, readFeed, ReadStats, PreviewVoid, chores,
	Snatchers, Stretches, ReadTransfers, CountConvictions, NumberTrials, AuditTargets, listCircles, readDownloads,
	ReadPairs, ListPairs, WriteSubtotals, ReadCursors, readFreeRows, loadFreeRows,
)

// Apply implements fsm.StateMachine.
func (s *Shard) Apply(at fsm.Stamp, command []byte, wantReply bool) []byte {
	defer s.endCommand(at.AtMs)
	s.keepAct(at, command)
	return operations.Apply(s, at, command, wantReply)
}

func (s *Shard) endCommand(atMs int64) {
	s.archiveBills()
	s.publishTransfers(atMs)
	s.releases.expire(atMs)
	if s.accounts.encoded.Fragmented() {
		s.accounts.compact(s.archive)
	}
}

// Query implements fsm.StateMachine.
func (s *Shard) Query(query []byte) []byte { return operations.Query(s, query) }

// Snapshot implements fsm.StateMachine.
func (s *Shard) Snapshot(dst []byte) []byte { return codec.Append(dst, &s.state) }

// LazySnapshot implements fsm.LazySnapshotter.
func (s *Shard) LazySnapshot() iter.Seq[[]byte] {
	taken := s.state
	taken.pause = func() { fsm.Pause(s.archive) }
	taken.accounts, taken.passkeyUse.rows = s.accounts.view(taken.pause), cloneRows(s.passkeyUse.rows, taken.pause)
	return codec.LazySnapshot(&taken)
}

// Restore implements fsm.StateMachine.
func (s *Shard) Restore(snapshot []byte) error {
	restored := state{holds: map[model.MemberID]holds{}}
	if err := codec.Decode(snapshot, &restored); err != nil {
		return err
	}
	restored.accounts.index()
	s.state = restored
	return nil
}

// Code implements codec.Value.
func (s *state) Code(c *codec.Coder) {
	// The format's version is the feature level.
	level := model.Level1
	if !c.Decoding() {
		level = s.policy().FeatureLevel()
	}
	c.SetLevel(codec.VersionUpTo(c, "ledger snapshot", uint8(level), uint8(model.LevelMax)))
	codec.Slice(c, &s.policies)
	if len(s.policies) == 0 {
		c.Fail("no policy")
	}
	codec.Map(c, &s.cursors, codec.Uint[fsm.Group], codec.Uint[uint64])
	s.accounts.Code(c)
	s.feed.Code(c)
	s.tallies.Code(c)
	codec.Uint(c, &s.verdicts)
	codec.Uint(c, &s.convictions)
	s.sweep.Code(c)
	codec.Uint(c, &s.rounds)
	codec.Map(c, &s.unpinned, codec.Uint[model.MemberID], func(c *codec.Coder, v *span) { v.Code(c) })
	s.decisions.Code(c)
	if c.AtLevel(2) {
		s.passkeyUse.Code(c)
	}
	if c.AtLevel(3) {
		s.decided.Code(c)
		s.feed.events.Code(c)
		s.feed.transfers.Code(c)
		codec.Uint(c, &s.feed.unmarked)
		s.balanced.Code(c)
		s.served.Code(c)
		codec.Map(c, &s.holds, codec.Uint[model.MemberID], func(c *codec.Coder, h *holds) {
			s.pause.call()
			h.code(c)
		})
	}
	if c.AtLevel(4) {
		s.codeSections(c)
	}
}

func (s *state) policy() *model.Policy { return &s.policies[len(s.policies)-1] }

// AppliedLevel implements fsm.Leveled.
func (s *Shard) AppliedLevel() model.Level { return s.policy().FeatureLevel() }

// periods returns a policy that is the same whenever it is asked for.
func (s *state) periods() *model.Policy { return &s.policies[0] }

// policyAt finds a revision in a list that rises by revision.
func policyAt(policies []model.Policy, revision uint64) *model.Policy {
	i, found := slices.BinarySearchFunc(policies, revision&^unpermittedRevision, func(p model.Policy, r uint64) int { return cmp.Compare(p.Revision, r) })
	if !found {
		return nil
	}
	return &policies[i]
}

// errLevelNotReached is no refusal, so the caller tries again.
var errLevelNotReached = errors.New("this member shard has not reached the feature level of the request yet")

// SetPolicy replaces the policy, unless its revision is not newer. Tend then
// voids the evidence of newly revoked machines.
var SetPolicy = fsm.Command(2, func(s *Shard, at fsm.Stamp, policy *model.Policy) (codec.Empty, error) {
	if policy.Revision <= s.policy().Revision {
		return codec.Empty{}, nil
	}
	policy.CompactHistory = policy.CompactHistory || s.policy().CompactHistory // steps may be waiting in accounts
	for _, id := range policy.RevokedHosts {
		if !s.policy().Revokes(id) {
			s.sweep = sweep{voiding: append(s.sweep.voiding, id)}
		}
	}
	switch {
	case !policy.Follows(model.ServedTime):
	case !s.policy().Follows(model.ServedTime), s.policy().HeldExpiryMs == 0 && len(s.served.Restores(0)) > 0:
		s.served = window.Clock{}
		s.served.Skip(at.AtMs) // any of the earlier time may have been an outage, or lost to a restore
	case s.policy().HeldExpiryMs == 0 || s.served.NowMs == 0:
		s.served.NowMs = at.AtMs // no regular housekeeping has told served time from an outage
	}
	switches := policy.FeatureLevel() > s.policy().FeatureLevel()
	if policy.Follows(model.ExactTransfers) && !s.policy().Follows(model.ExactTransfers) {
		s.feed.unmarked = s.feed.position
	}
	if policy.Follows(model.DatedBills) && !s.policy().Follows(model.DatedBills) {
		s.billsAfterMs = at.AtMs
	}
	s.notePairPolicy(policy, at.AtMs)
	s.policies = append(s.policies, *policy)
	if switches {
		s.reopenConvictions(at.AtMs)
	}
	return codec.Empty{}, nil
})

// reopenConvictions brings the convicted, and those whose bets have reached the bar, under the rules of
// a new feature level. All other records are converted by their next step.
func (s *Shard) reopenConvictions(atMs int64) {
	for i := range s.accounts.rows {
		if s.accounts.rows[i].standing == judge.Good {
			continue
		}
		account := s.accounts.at(&s.accounts.rows[i])
		if account.Standing != judge.Convicted && !account.Referral().StopsCredit() {
			continue
		}
		s.take(&account, &Step{Kind: StepNewRules, AtMs: atMs})
		s.save(atMs, &account)
	}
}

// The first bytes of the archive's keys.
const (
	historyPrefix   = 'h'
	eventsPrefix    = 'e'
	snatchPrefix    = 's'
	snatcherPrefix  = 'n'
	stretchPrefix   = 't'
	transfersPrefix = 'x'
	pairPrefix      = 'p'
	freePrefix      = 'f'
	actPrefix       = 'a'
	billPrefix      = 'b'
	inboxPrefix     = 'i'
)

func (s *Shard) put(key []byte, value codec.Value) { s.archive.Put(key, s.encode(value)) }

// encode leaves a value's encoding in s.scratch.
func (s *Shard) encode(value codec.Value) []byte {
	s.coder = codec.Encoder(s.scratch[:0])
	value.Code(&s.coder)
	s.scratch = s.coder.Buffer()
	return s.scratch
}

func pageSize(limit int) int {
	if limit <= 0 {
		return PageRowsMax
	}
	return min(limit, PageRowsMax)
}
