package ledger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// Deliver applies a batch if it is the next from its source. Either way it
// returns this shard's cursor for that source.
var Deliver = fsm.Command(1, (*Shard).deliver)

func (s *Shard) deliver(at fsm.Stamp, batch *outbox.Batch) (outbox.Cursor, error) {
	return s.deliverWith(at, batch, nil, func(model.MemberID) bool { return true })
}

func (s *Shard) deliverWith(at fsm.Stamp, batch *outbox.Batch, siteIDChangedMs map[model.InfoHash]int64, mayConvict func(model.MemberID) bool) (outbox.Cursor, error) {
	return s.takeBatch(at, batch, func(_ int, f *evidence.Finding) {
		if s.inbox.len() > 0 { // its courier has yet to hear of feature level 5
			s.enqueue(at, f, s.encode(f), siteIDChangedMs[f.InfoHash])
		} else {
			s.judgeFinding(at, f, siteIDChangedMs[f.InfoHash], mayConvict(f.Member))
		}
	})
}

func (s *Shard) takeBatch(at fsm.Stamp, batch *outbox.Batch, takeFinding func(int, *evidence.Finding)) (outbox.Cursor, error) {
	cursor := outbox.Cursor{Destination: s.group, Seq: s.cursors[batch.Source]}
	if batch.Seq != cursor.Seq+1 {
		return cursor, nil
	}
	if !s.hasTaken(batch.After) {
		return cursor, fmt.Errorf("%w: the batches of %v from before its split have to come first", fsm.ErrUnavailable, batch.After.Source)
	}
	if err := s.checkBatch(batch); err != nil {
		return cursor, err
	}
	if !s.hasFreeRows(batch) {
		return cursor, errRowsNotLoaded
	}
	events := eventBlock{atMs: at.AtMs, activity: s.spareActivity, outages: batch.Outages}
	s.followUsage(batch)
	for i := range batch.Usage {
		s.beforeUsage(i, batch.Usage)
		s.netAhead(&batch.Usage[i])
		s.use(&batch.Usage[i], &events)
	}
	for i := range batch.Findings {
		fsm.Pause(s.archive)
		takeFinding(i, &batch.Findings[i])
	}
	s.endAhead(at.AtMs)
	s.publish(&events)
	s.spareActivity = events.activity[:0]
	cursor.Seq, s.cursors[batch.Source] = batch.Seq, batch.Seq
	return cursor, nil
}

func (s *Shard) judgeFinding(at fsm.Stamp, finding *evidence.Finding, siteIDChangedMs int64, mayConvict bool) {
	account, step := &s.account, &s.step
	s.accounts.load(finding.Member, account)
	account.Tally(&s.tallies, finding)
	s.followFinding(finding)
	s.beginStep(step, at, finding)
	step.siteIDChangedMs = siteIDChangedMs
	if taken := s.takeWith(account, step, mayConvict); taken {
		s.voidLateDenials(account, finding, at.AtMs)
		s.reviewClaims(account, finding, at.AtMs)
		s.saveEncoded(at.AtMs, account)
	}
	for _, part := range finding.Prices {
		s.repricings.noteArrival(finding.Member, part.Revision, false)
	}
	s.passkeyUse.noteTrials(finding.Member, finding.Trials, at.AtMs)
}

func (s *Shard) hasTaken(id outbox.BatchID) bool { return s.cursors[id.Source] >= id.Seq }

func (s *Shard) beginStep(step *Step, at fsm.Stamp, finding *evidence.Finding) {
	*step = Step{}
	step.Kind, step.AtMs, step.Finding = StepFinding, at.AtMs, *finding
	if len(finding.Trials) > 0 {
		step.PasskeyUse = s.passkeyUse.passkeyUse(finding.Member, at.AtMs, s.policy())
	}
}

// checkBatch refuses what no torrent shard sends, since it could lower a total.
// Findings that are newer than the shard's rules have to be sent again.
func (s *Shard) checkBatch(batch *outbox.Batch) error {
	s.dropSiblings(batch)
	for i := range batch.Usage {
		u := &batch.Usage[i]
		if u.Endpoint.Address != 0 && !s.policy().Follows(model.SecondScorer) {
			return errLevelNotReached
		}
		if u.Recharged != 0 && !s.policy().Follows(model.TermsOnBytes) {
			return errLevelNotReached
		}
		if min(u.Uploaded, u.Downloaded, u.Recharged, u.Snatches, u.SeededMs) < 0 {
			return fsm.Refuse(fsm.Invalid, "usage of member %d is negative", u.Member)
		}
		if err := s.checkOwner(u.Member); err != nil {
			return err
		}
	}
	for i := range batch.Findings {
		if batch.Findings[i].Version >= evidence.Version2 && !s.policy().Follows(model.SecondScorer) {
			return errLevelNotReached
		}
		if err := s.checkOwner(batch.Findings[i].Member); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) checkOwner(member model.MemberID) error {
	if s.layout.MemberGroup(member) != s.group {
		return fsm.Refuse(fsm.Invalid, "member %d does not belong to %s", member, s.group)
	}
	return nil
}

func (s *Shard) use(u *outbox.Usage, events *eventBlock) {
	if u.Endpoint.Address != 0 {
		s.seeEndpoint(u, events.atMs)
		return
	}
	r, tab := s.openTab(u.Member)
	own := u.Uploaded
	if !r.explainsNoUpload {
		s.changeStorage(r, func(account *Account) { own = account.Storage.OwnUpload(u.InfoHash, u.Uploaded) })
	}
	if own > uploadedBytesMin && s.policy().Follows(model.SecondScorer) {
		s.passkeyUse.row(u.Member).uploadedAtMs = events.atMs
	}
	before := tab.Amounts
	tab.Claimed = model.Add(tab.Claimed, u.Uploaded)
	tab.download(u.Downloaded, u.DownPercent)
	if u.Recharged > 0 {
		tab.charge(u.Recharged, u.DownPercent)
	}
	tab.snatches = model.Add(tab.snatches, u.Snatches)
	tab.SeededMs = model.Add(tab.SeededMs, u.SeededMs)
	s.accounts.noteUsage(r, &before)
	if s.noteSeeding(events.atMs, &tab.stake, u.InfoHash, tab.SeededMs-before.SeededMs) {
		s.changeStorage(r, func(account *Account) { s.draw(events.atMs, account) })
	}
	s.accounts.changed(r, s.feed.advance(events.atMs))
	s.recordActivity(events.atMs, tab, u)
	s.noteUsage(events.atMs, &before, &tab.Amounts, u)
	s.noteBill(events.atMs, u, tab.Charged-before.Charged)
	activity := Activity{
		Member: u.Member, InfoHash: u.InfoHash, AnnouncedUnder: u.SiteID,
		Snatched: u.Snatches > 0, SeededMs: u.SeededMs, MemberSeededMs: tab.SeededMs,
	}
	for range max(s.snatchesIn(u), min(u.SeededMs, 1)) {
		events.activity, activity.SeededMs = append(events.activity, activity), 0
	}
}

// ReadCursors returns this shard's cursor for each torrent shard.
var ReadCursors = fsm.Query(127, func(s *Shard, _ *codec.Empty) (outbox.Seqs, error) { return s.allCursors(), nil })

func (s *Shard) allCursors() (cursors outbox.Seqs) {
	layout := s.layout
	for _, source := range slices.Sorted(maps.Keys(s.cursors)) {
		layout = layout.Including(source)
	}
	for _, source := range layout.TorrentGroups() {
		cursors = append(cursors, s.cursors[source])
	}
	return cursors
}
