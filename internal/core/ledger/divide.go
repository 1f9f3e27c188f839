package ledger

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/outbox"
)

// A restore can multiply the member shards. Each new one begins as a copy of the old one that had its members, and drops
// the others. It keeps that one's cursors and feed positions, so outboxes and readers go on where they were.

// Divide makes a backup's shard into one of a larger layout. The shard then serves only for KeepRow and Snapshot.
func (s *Shard) Divide(group fsm.Group, layout fsm.Layout) {
	if group != s.group { // readers add these up
		s.tallies, s.verdicts, s.convictions, s.draws.spentBytes = nil, 0, 0, 0
	}
	s.dividedFrom = cmp.Or(s.dividedFrom, s.layout.MemberShards)
	s.group, s.layout, s.sweep.next, s.oldHolds.next = group, layout, 0, 0
	s.pairs.rises, s.free.rows, s.draws.events = 0, 0, 0 // KeepRow counts them again

	s.accounts.rows = slices.DeleteFunc(s.accounts.rows, func(r row) bool { return !s.owns(r.member) })
	s.passkeyUse.rows = slices.DeleteFunc(s.passkeyUse.rows, func(r passkeyUseRow) bool { return !s.owns(r.member) })
	s.draws.drop(func(member model.MemberID) bool { return !s.owns(member) })
	s.concerns = slices.DeleteFunc(s.concerns, func(c Concern) bool { return !s.owns(c.Member) })
	maps.DeleteFunc(s.free.cache, func(p freePair, _ cachedRow) bool { return !s.owns(p.uploader) })
	maps.DeleteFunc(s.ahead.pairs, func(p Pair, _ surplus) bool { return !s.owns(p.Member) })
	s.unfinished = slices.DeleteFunc(s.unfinished, func(u Unfinished) bool { return u.Member != WholeShard && !s.owns(u.Member) })
	s.inbox.keepOnly(s.owns)
	for _, r := range s.repricings.standing {
		dropOthers(s, r.remainders)
	}
	dropOthers(s, s.unpinned)
	dropOthers(s, s.holds)
	for _, changes := range s.heldLately {
		dropOthers(s, changes)
	}
	s.releases = nil // their places are rows, and no preview outlasts a restore
	dropOthers(s, s.oldHolds.byMember)
	dropOthers(s, s.free.pardoned)
	dropOthers(s, s.unbans)
	dropOthers(s, s.endedCases)
}

func (s *Shard) owns(member model.MemberID) bool { return s.layout.MemberGroup(member) == s.group }

func dropOthers[M ~map[model.MemberID]V, V any](s *Shard, byMember M) {
	maps.DeleteFunc(byMember, func(member model.MemberID, _ V) bool { return !s.owns(member) })
}

// KeepRow puts a divided shard's part of a row of the old archive into the new one.
func (s *Shard) KeepRow(key, value []byte, into fsm.Archive) error {
	return rowKinds.Divide(s, fsm.Row{Key: key, Value: value}, into)
}

// rowKinds has all that a member shard puts in its archive.
var rowKinds = fsm.RowKinds[*Shard]{
	eventsPrefix:    dividedBy((*Shard).keepEvents),
	transfersPrefix: dividedBy((*Shard).keepTransfers),
	billPrefix:      dividedBy((*Shard).keepBills),
	inboxPrefix:     dividedBy((*Shard).keepInboxRow),
	actPrefix:       dividedBy(func(*Shard, fsm.Row, fsm.Archive) error { return nil }), // only a backup of the old cluster reads them
	historyPrefix:   ofMemberAt(1, nil),
	snatchPrefix:    ofMemberAt(1, nil),
	stretchPrefix:   ofMemberAt(1, nil),
	snatcherPrefix:  ofMemberAt(1+len(model.InfoHash{}), nil),
	freePrefix:      ofMemberAt(1, func(s *Shard, _ []byte) { s.free.rows++ }),
	drawEventPrefix: ofMemberAt(1, func(s *Shard, _ []byte) { s.draws.events++ }),
	pairPrefix: ofMemberAt(1, func(s *Shard, key []byte) {
		if key[len(key)-1] == riseRow {
			s.pairs.rises++
		}
	}),
}

func dividedBy(divide func(*Shard, fsm.Row, fsm.Archive) error) fsm.RowKind[*Shard] {
	return fsm.RowKind[*Shard]{
		AtSplit:   "Member shards do not split.",
		AtErasure: "It stays, since it knows a member only by its id.",
		Divide:    divide,
	}
}

// ofMemberAt declares rows whose keys have their member at an offset. count, unless nil, is told of each that is kept.
func ofMemberAt(offset int, count func(s *Shard, key []byte)) fsm.RowKind[*Shard] {
	return dividedBy(func(s *Shard, row fsm.Row, into fsm.Archive) error {
		if !s.owns(model.MemberID(binary.BigEndian.Uint64(row.Key[offset:]))) {
			return nil
		}
		if into.Put(row.Key, row.Value); count != nil {
			count(s, row.Key)
		}
		return nil
	})
}

func (s *Shard) keepEvents(row fsm.Row, into fsm.Archive) error {
	var block eventBlock
	err := codec.Decode(row.Value, &block)
	if s.group.Index() > 0 {
		block.outages = nil
	}
	block.activity = slices.DeleteFunc(block.activity, func(a Activity) bool { return !s.owns(a.Member) })
	if len(block.activity)+len(block.outages) > 0 {
		into.Put(row.Key, codec.Encode(&block))
	}
	return err
}

func (s *Shard) keepTransfers(row fsm.Row, into fsm.Archive) error {
	var block transferBlock
	err := codec.Decode(row.Value, &block)
	if block = slices.DeleteFunc(block, func(t Transfer) bool { return !s.owns(t.Member) }); len(block) > 0 {
		into.Put(row.Key, codec.Encode(&block))
	}
	return err
}

// dropSiblings leaves a batch only this shard's part. One that was sealed before the restore goes to every part of the old shard.
func (s *Shard) dropSiblings(batch *outbox.Batch) {
	if s.dividedFrom == 0 {
		return
	}
	ofSibling := func(member model.MemberID) bool {
		return !s.owns(member) && s.layout.MemberGroup(member).Index()%s.dividedFrom == s.group.Index()%s.dividedFrom
	}
	batch.Usage = slices.DeleteFunc(batch.Usage, func(u outbox.Usage) bool { return ofSibling(u.Member) })
	batch.Findings = slices.DeleteFunc(batch.Findings, func(f evidence.Finding) bool { return ofSibling(f.Member) })
	if s.group.Index() > 0 {
		batch.Outages = nil
	}
}
