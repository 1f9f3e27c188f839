package directory

import (
	"math"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// A site may have registered both hashes of a hybrid. They then take turns: the second is served while the
// first is deleted. Their swarms lie in different shards, and each may have a record of one client.
//
// Under OneIdentityForAHybrid exactly one of those records counts. A client's announce under the hash whose
// turn it is first fetches its account from the other swarm, which hands it over. So a client that
// knows only the first hash is counted there to its end, and one that knows both is counted without a gap.

// secondRow returns the row of a hybrid's second hash, or nil. If it was given several that
// have rows, that is one of the hybrid's own size, and then the lowest.
func (s *state) secondRow(v1 model.InfoHash) (best *Torrent) {
	var bestFits bool
	for _, v2 := range s.secondHashes[v1] {
		row, own := s.rowOfHash(v2)
		if !own || v2 == v1 || s.hybrids[v2] != v1 {
			continue
		}
		first, _ := s.torrent(v1) // only a known torrent is paired
		second := s.torrents.at(row)
		if fits := second.Size == first.Size; best == nil || fits && !bestFits || fits == bestFits && v2.Compare(best.InfoHash) < 0 {
			best, bestFits = second, fits
		}
	}
	return best
}

// revivals says when an undo last brought each torrent back. That is no new upload, so its row stays as it was.
type revivals map[model.InfoHash]int64

func (r *revivals) Code(c *codec.Coder) {
	codec.MapFunc(c, (*map[model.InfoHash]int64)(r), model.InfoHash.Compare, codeValue[model.InfoHash], codec.Int[int64])
}

// revive undoes a deletion.
func (s *state) revive(atMs int64, t *Torrent) {
	t.Deleted = false
	delete(s.deletionReasons, t.InfoHash)
	if s.policy.Follows(model.UndoBeginsATurn) {
		put((*map[model.InfoHash]int64)(&s.revivals), t.InfoHash, atMs)
	}
}

// servedSinceMs returns when a torrent was last registered or revived. For a hybrid's first hash, its turn began then.
func (s *state) servedSinceMs(t *Torrent) int64 { return max(t.AddedAtMs, s.revivals[t.InfoHash]) }

// handsOver reports whether the hybrid v1 was deleted within the horizon, and hands its clients over.
// It does not after a deletion of an earlier level, since the second hash has counted them unnoticed.
func (s *state) handsOver(v1 model.InfoHash) bool {
	first := s.access.firstOfLevel4
	return first != 0 && s.access.latest[tokenKey{hash: v1}] >= first && s.secondRow(v1) != nil
}

// takeTurn fills in the parts of an announce that concern hybrids.
func (s *state) takeTurn(announce *model.Announce, t *Torrent) {
	a := &announce.Authorization
	if _, second := s.hybrids[t.InfoHash]; !second && len(s.secondHashes[t.InfoHash]) == 0 {
		a.TookOverAtMs, a.TurnAtMs = 0, 0
		return
	}
	a.TookOverAtMs, a.TurnAtMs = s.tookOverAtMs(t), 0
	if !s.policy.Follows(model.OneIdentityForAHybrid) {
		return
	}
	if v1, second := s.hybrids[t.InfoHash]; second && v1 != t.InfoHash {
		a.TurnAtMs = max(a.TookOverAtMs, 1) // which is before any other, once the deletion is forgotten
		// A client may keep a tracker id for each hash, so the second counts as another URL. All others are odd.
		announce.URL = announce.URL&^1 | 2
	} else if !t.Deleted && s.secondRow(t.InfoHash) != nil {
		a.TurnAtMs = s.servedSinceMs(t)
	}
	if s.handsOver(t.InfoHash) {
		a.TookOverAtMs = 0 // its records know whether the other hash has counted
	}
}

// TakeTurn is that part of Authorize for an announce that has its Terms.
func (d *Directory) TakeTurn(a *model.Announce) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if t, known := d.lookUp(a.InfoHash); known {
		d.takeTurn(a, &t)
	}
}

// HandOver returns the authorized a as the hybrid's other swarm knows its client, if torrent.MoveAccount must come first.
// It is nil for nearly all, and once a turn is a horizon old.
func (d *Directory) HandOver(a *model.Announce, nowMs int64) *model.Announce {
	if a.Authorization.TurnAtMs == 0 {
		return nil
	}
	d.mu.RLock()
	defer d.mu.RUnlock()
	var other *Torrent
	v1, second := d.hybrids[a.InfoHash]
	if second && d.handsOver(v1) {
		other, _ = d.torrent(v1) // only a known torrent is paired
	} else if !second && a.Authorization.TurnAtMs > d.horizonStartMs(nowMs) {
		other = d.secondRow(a.InfoHash)
	}
	if other == nil {
		return nil
	}
	former := *a
	former.InfoHash, former.CountOnly, former.Authorization = other.InfoHash, true, model.Authorization{Passkey: a.Authorization.Passkey}
	if !second {
		former.Authorization.TookOverAtMs = math.MaxInt64 // a record that has had no turn is from before the hashes were paired
	}
	return &former
}
