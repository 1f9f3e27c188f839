package backup

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/lanternhold/lanternhold/internal/backup/cut"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// One disk's logs end at different moments, so a member shard may be ahead of a torrent
// shard or behind it. Each batch must still reach its ledger exactly once. So the torrent
// shards are replayed first, and every batch that passes through an outbox is kept. The
// member shards are offered again what they lack. Of a delivery that the torrent shard's
// copy does not surely have they skip the findings, and keep the usage as a surplus that
// is not counted again. Below feature level 4 they skip it all. That fails only where a snapshot is already past
// the end of the other shard's log, which the backup then says.

// route names the batches from one torrent shard to one member shard.
type route struct{ source, destination fsm.Group }

// offered is what a torrent shard's copy knows of a route.
type offered struct {
	// The batches in (dropped, last] can be offered again. Those up to committed are surely
	// the ones that the old cluster delivered under these numbers.
	dropped, committed, last uint64
	// confirmed is the last that the member shard is known to have taken.
	confirmed uint64
	// skippedAtMs is when the member shard took the last batch after committed, and
	// ahead the last of those whose usage it keeps, from this source and from each that was split off it later.
	skippedAtMs int64
	ahead       map[fsm.Group]uint64
	// rowsTaken is how many shelved rows the member shard's snapshot has had, of those that still wait in this copy.
	rowsTaken uint64
	// overtaken is set if the member shard's snapshot has batches from after the end of this copy. They may be from a shard that was split off since.
	overtaken bool
	// lacking is set if the member shard's copy lacks confirmed batches. cost is what reconcile has said.
	lacking bool
	cost    string
}

// momentMs is how far apart the logs of nodes that ran to the end may stop. It is chosen.
const momentMs = 5000

// replay applies every log, and returns what the result may lack.
func (s *salvage) replay() (mayLack []string, _ error) {
	if err := s.copies[fsm.Directory].apply(func(fsm.Stamp, []byte) bool { return true }); err != nil {
		return nil, err
	}
	mayLack = []string{"This backup was salvaged from disks. It lacks whatever the other nodes acknowledged without them: " +
		"moments if these nodes ran to the end, and otherwise all since they stopped or fell behind. " +
		"It may hold announces and changes that were answered with an error. " +
		"Its members, passkeys, torrents, tokens and settings are those of " + s.copies[fsm.Directory].endsAt() + "."}
	routes, lacksDeliveries := map[route]*offered{}, map[fsm.Group]bool{}
	if err := s.replayShards(routes); err != nil {
		return nil, err
	}
	for _, destination := range s.layout.MemberGroups() {
		for _, source := range s.layout.TorrentGroups() {
			r := route{source, destination}
			lacksDeliveries[destination] = lacksDeliveries[destination] || routes[r].lacking
			if routes[r].cost != "" {
				mayLack = append(mayLack, routes[r].cost)
			}
			if behind := s.copies[source]; routes[r].skippedAtMs > behind.log.Last.AtMs+momentMs {
				mayLack = append(mayLack, fmt.Sprintf("The copy of %v ends at %s, before that of %v. %s", source, behind.endsAt(), destination, routes[r].leftOut()))
			}
		}
	}
	lostBalances, err := s.lostBalances()
	if err != nil {
		return nil, fmt.Errorf("%v: %w", fsm.Directory, err)
	}
	mayLack = slices.Concat(mayLack, s.lostDecisions(), lostBalances)
	policyOf := func(shard fsm.Group) model.Policy { return s.copies[shard].policy }
	if c := s.copies[fsm.Directory]; catchUp(c.stateMachine.(*directory.Directory), s.layout, policyOf, s.lastMs()) {
		mayLack = append(mayLack, fmt.Sprintf("The copy of %v ends at %s, before changes that the shards had seen. It is given their policy and revoked machines. "+
			"Repeat all other changes since then, such as bans, new passkeys, deleted tokens and multipliers.", c.group, c.endsAt()))
	}
	return append(mayLack, s.lateCopies(lacksDeliveries)...), nil
}

// replayShards has one torrent shard in memory at a time.
func (s *salvage) replayShards(routes map[route]*offered) error {
	sealed := map[fsm.Group]*cut.Sealed{}
	for _, source := range s.layout.TorrentGroups() {
		spool := newSpool()
		defer spool.Reset()
		sealed[source] = cut.NewSealed(s.layout, spool)
		if err := s.copies[source].use(func(*torrent.Shard) error { return s.replayTorrentShard(s.copies[source], sealed[source], routes) }); err != nil {
			return err
		}
	}
	for _, destination := range s.layout.MemberGroups() {
		c := s.copies[destination]
		s.findOvertaken(c, routes)
		if err := s.noteJudged(c, routes); err != nil {
			return fmt.Errorf("%v: %w", destination, err)
		}
		if err := s.replayMemberShard(c, routes); err != nil {
			return err
		}
		c.putAway()
	}
	for _, source := range s.layout.TorrentGroups() {
		cursorOf := func(destination fsm.Group) uint64 {
			return s.copies[destination].stateMachine.(*ledger.Shard).Cursor(source)
		}
		if err := s.copies[source].use(func(*torrent.Shard) error {
			owed, err := sealed[source].After(cursorOf)
			for i := 0; i < len(owed) && err == nil; i++ {
				r := route{source, s.layout.MemberGroups()[i]}
				routes[r].lacking = cursorOf(r.destination) < routes[r].confirmed
				routes[r].cost = s.reconcile(r, routes[r], owed[i])
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// lateCopies names each copy that is far behind the newest. Only a torrent shard logs all the time. Another
// group may just be quiet, unless its whole disk has stopped or it is known to lack deliveries.
func (s *salvage) lateCopies(lacksDeliveries map[fsm.Group]bool) (sentences []string) {
	recentMs := s.lastMs() - momentMs
	for _, group := range groupsInOrder(s.layout) {
		c := s.copies[group]
		if c.log.Last.AtMs >= recentMs {
			continue
		}
		lacks := "Repeat all changes of members, torrents, tokens and settings since then."
		switch stopped := c.diskEndMs != 0 && c.diskEndMs < recentMs; {
		case group.Kind() == fsm.KindTorrent:
			lacks = "It lacks the announces on its torrents since then."
		case !stopped && !lacksDeliveries[group]:
			continue
		case group.Kind() == fsm.KindMember:
			lacks = "Repeat its members' corrections, pardons, dismissals and confirmed addresses since then, which the audit log shows."
		}
		sentences = append(sentences, fmt.Sprintf("The copy of %v is far behind the newest, and reaches only %s. %s", group, c.endsAt(), lacks))
	}
	return sentences
}

// holder returns the shard of the salvage that has a source's torrents. That is the source itself, unless it was split off after all copies end.
func (s *salvage) holder(source fsm.Group) fsm.Group {
	lineage := s.layout.Including(source).Lineage(source)
	return slices.Max(slices.DeleteFunc(lineage, func(shard fsm.Group) bool { return s.layout.SplitOf(shard) > s.layout.Splits }))
}

// findOvertaken comes before the member shard's log is applied.
func (s *salvage) findOvertaken(destination *groupCopy, routes map[route]*offered) {
	members := destination.stateMachine.(*ledger.Shard)
	for _, source := range s.layout.TorrentGroups() {
		known := routes[route{source, destination.group}]
		known.overtaken = members.Cursor(source) > known.last
	}
	for _, lost := range members.SourcesBeyond(s.layout) {
		routes[route{s.holder(lost), destination.group}].overtaken = true
	}
}

// replayMemberShard applies a member shard's log, as far as the torrent shards' copies allow.
func (s *salvage) replayMemberShard(c *groupCopy, routes map[route]*offered) error {
	members := c.stateMachine.(*ledger.Shard)
	subtotals := ledger.WriteSubtotals.Encode(new(ledger.PairSums))[:1]
	return c.apply(func(at fsm.Stamp, command []byte) bool {
		batch, isDelivery := ledger.DeliveryIn(command)
		if !isDelivery {
			return !bytes.HasPrefix(command, subtotals) // they may include credit that is left out
		}
		holder := s.holder(batch.Source)
		known := routes[route{holder, c.group}]
		if known == nil || holder == batch.Source && batch.Seq <= known.committed {
			return known != nil
		}
		known.skippedAtMs = at.AtMs
		isNext := batch.Seq == max(members.Cursor(batch.Source), known.ahead[batch.Source])+1
		if isNext && members.AppliedLevel().Follows(model.TotalsByTorrent) && members.TakeAhead(at, &batch, known.overtaken) == nil {
			known.ahead[batch.Source] = batch.Seq
		}
		return false
	})
}

func (o *offered) leftOut() string {
	if len(o.ahead) == 0 {
		return "The upload, credit and verdicts that those members had from those torrents since then are left out. " +
			"Clients that still run report their upload again."
	}
	return "Those members keep their upload and download on those torrents, but the credit and verdicts since then are left out. " +
		"Upload that running clients report again is judged anew. The rest is held after six days of service, and a pardon pays it."
}

// lostDecisions names the members of whom the directory knows more than their shards' copies do.
func (s *salvage) lostDecisions() (sentences []string) {
	members := s.copies[fsm.Directory].stateMachine.(*directory.Directory).DecidedAfter(func(member model.MemberID) uint32 {
		return s.copies[s.layout.MemberGroup(member)].stateMachine.(*ledger.Shard).Steps(member)
	})
	for _, group := range s.layout.MemberGroups() {
		c, own := s.copies[group], slices.DeleteFunc(slices.Clone(members), func(m model.MemberID) bool { return s.layout.MemberGroup(m) != group })
		if len(own) > 0 {
			sentences = append(sentences, fmt.Sprintf("The copy of %v ends at %s, before decisions about the members %v. "+
				"Repeat their bans, pardons and dismissals since then, which the audit log shows.", group, c.endsAt(), own))
		}
	}
	return sentences
}

// importMs is ample for an import's balances to reach their shards.
const importMs = 5 * 60 * 1000

// lostBalances names the member shards whose copies end before an import of opening balances, or during one of
// which some are missing. Their ends alone say nothing, since a quiet shard logs nothing.
func (s *salvage) lostBalances() (sentences []string, _ error) {
	d := s.copies[fsm.Directory]
	last, err := directory.LastBalanceImport(d.stored, d.recent)
	if err != nil {
		return nil, err
	}
	missing := last.Balances
	for _, group := range s.layout.MemberGroups() {
		missing -= s.copies[group].stateMachine.(*ledger.Shard).BalancesSince(last.AtMs)
	}
	for _, group := range s.layout.MemberGroups() {
		c := s.copies[group]
		if endMs := c.log.Last.AtMs; endMs < last.AtMs || missing > 0 && endMs < min(last.AtMs+importMs, s.lastMs()-momentMs) {
			sentences = append(sentences, fmt.Sprintf("The copy of %v ends at %s, and may lack the opening balances that were imported then or later. "+
				"If it has any of those members, import them again.", group, c.endsAt()))
		}
	}
	return sentences, nil
}

// noteJudged tells each torrent shard that ends before a member shard's snapshot what that has judged, or may have.
func (s *salvage) noteJudged(destination *groupCopy, routes map[route]*offered) (err error) {
	members := destination.stateMachine.(*ledger.Shard)
	var lostUntilMs map[model.MemberID]int64
	if destination.lacksHistory() {
		if lostUntilMs, err = members.LostUntil(destination.stored); err != nil {
			return err
		}
	}
	windowMs := members.Policy().WindowMs
	mayHave := func(member model.MemberID, windowStartMs int64) bool {
		return windowStartMs+windowMs <= min(lostUntilMs[member], destination.log.Snapshot.AtMs)
	}
	for _, source := range s.layout.TorrentGroups() {
		c, known := s.copies[source], routes[route{source, destination.group}]
		if !known.overtaken {
			continue
		}
		findings := func(visit func(*evidence.Finding)) error { return members.EachFinding(destination.stored, visit) }
		if err := c.use(func(shard *torrent.Shard) (err error) {
			if err = shard.NoteJudged(findings); err == nil && len(lostUntilMs) > 0 {
				err = shard.PresumeJudged(mayHave)
			}
			if err == nil {
				known.rowsTaken, err = c.outbox().RowsTaken(destination.group, findings, mayHave, c.stored, c.recent)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// lastMs is when the newest copy ends.
func (s *salvage) lastMs() (lastMs int64) {
	for _, c := range s.copies {
		lastMs = max(lastMs, c.log.Last.AtMs)
	}
	return lastMs
}

func (c *groupCopy) outbox() *outbox.Outbox { return c.stateMachine.(*torrent.Shard).Outbox() }

func (s *salvage) replayTorrentShard(c *groupCopy, sealed *cut.Sealed, routes map[route]*offered) error {
	destinations := s.layout.MemberGroups()
	for _, destination := range destinations {
		dropped, err := c.outbox().Dropped(destination, c.stored)
		if err != nil {
			return fmt.Errorf("%v: %w", c.group, err)
		}
		routes[route{c.group, destination}] = &offered{dropped: dropped, ahead: map[fsm.Group]uint64{}}
	}
	known := make([]*offered, len(destinations))
	for i, destination := range destinations {
		known[i] = routes[route{c.group, destination}]
	}
	applied := c.log.Snapshot.Index
	observe := func() {
		sealed.Note(c.outbox())
		for i, destination := range destinations {
			if known[i].last, known[i].confirmed = sealed.Last(destination), c.outbox().Confirmed(destination); applied <= c.log.Committed {
				known[i].committed = known[i].last
			}
		}
	}
	defer observe()
	return c.apply(func(at fsm.Stamp, _ []byte) bool {
		observe()
		applied = at.Index
		return true
	})
}

// reconcile makes an outbox go on where its destination's cursor is, and says what that costs.
func (s *salvage) reconcile(r route, o *offered, owed []outbox.Batch) (cost string) {
	source, destination := s.copies[r.source], s.copies[r.destination]
	members := destination.stateMachine.(*ledger.Shard)
	cursor := members.Cursor(r.source)
	if o.overtaken {
		// The members have been given upload that the counters in this copy would count again.
		source.stateMachine.(*torrent.Shard).ForgetCounters(r.destination)
		members.SetCursor(r.source, source.outbox().Discard(r.destination, max(cursor, o.ahead[r.source]), o.rowsTaken))
		windows := "Replay may differ for a window that was open then."
		if !new(source.stateMachine.(policyHolder).Policy()).Follows(model.RestoredTerms) {
			windows = "A window that was open then may be judged twice, and replay may differ for it."
		}
		return fmt.Sprintf("The copy of %v ends at %s, before that of %v. On those torrents, those members lose what they did before their next announce. %s",
			r.source, source.endsAt(), r.destination, windows)
	}
	source.outbox().Requeue(r.destination, owed)
	if cursor >= o.dropped {
		return ""
	}
	members.SetCursor(r.source, o.dropped)
	return fmt.Sprintf("The copy of %v ends at %s, before that of %v. Those members have lost the upload and verdicts in %d batches from those torrents.",
		r.destination, destination.endsAt(), r.source, o.dropped-cursor)
}

func (c *groupCopy) endsAt() string {
	return time.UnixMilli(c.log.Last.AtMs).UTC().Format(time.RFC3339)
}
