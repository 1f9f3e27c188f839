package directory

import (
	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// Hybrid pairs the two hashes that clients announce for one torrent (BEP 52).
// Neither follows from the other without the torrent's file.
type Hybrid struct{ V1, V2 model.InfoHash }

// Code implements codec.Value.
func (h *Hybrid) Code(c *codec.Coder) {
	h.V1.Code(c)
	h.V2.Code(c)
}

// Hybrids is a list of hybrid torrents.
type Hybrids = codec.List[Hybrid, *Hybrid]

// NameHybrids gives torrents that were registered without their files their v2
// hashes. It passes over unknown torrents.
var NameHybrids = fsm.Command(19, func(d *Directory, _ fsm.Stamp, hybrids *Hybrids) (codec.Empty, error) {
	d.nameHybrids(*hybrids)
	return codec.Empty{}, nil
})

func (s *state) nameHybrids(hybrids Hybrids) {
	for _, h := range hybrids {
		if _, known := s.rowOfHash(h.V1); known {
			s.pair(h)
		}
	}
}

// pair keeps any other second hash that the torrent was given. One of the two is a mistake, and the right one would count twice without its pair.
func (s *state) pair(h Hybrid) {
	if v1, paired := s.hybrids[h.V2]; !paired || v1 != h.V1 {
		s.hybrids[h.V2], s.secondHashes[h.V1] = h.V1, append(s.secondHashes[h.V1], h.V2)
	}
}

// yieldsToSecondHash reports whether hash is that of a deleted hybrid whose v2 hash is served in its place, or was until its own deletion.
func (s *state) yieldsToSecondHash(hash model.InfoHash) bool {
	second := s.secondRow(hash)
	if second == nil || !s.deleted(hash) {
		return false
	}
	return !second.Deleted || s.access.latest[tokenKey{hash: second.InfoHash}] > s.access.latest[tokenKey{hash: hash}]
}

// tookOverAtMs returns when t began to count in place of a hybrid's other hash: at that one's deletion, or at its own second upload.
func (s *state) tookOverAtMs(t *Torrent) int64 {
	if v1, second := s.hybrids[t.InfoHash]; second && s.yieldsToSecondHash(v1) {
		return fsm.Ticket(s.access.latest[tokenKey{hash: v1}]).IssuedAtMs()
	}
	if second := s.secondRow(t.InfoHash); second != nil && !second.Deleted && !t.Deleted && s.access.latest[tokenKey{hash: t.InfoHash}] != 0 {
		return s.servedSinceMs(t)
	}
	return 0
}

// isCountedElsewhere reports whether a refused announce's bytes count under the hybrid's other hash.
func (s *state) isCountedElsewhere(hash model.InfoHash) bool {
	if v1, second := s.hybrids[hash]; second && v1 != hash {
		return !s.yieldsToSecondHash(v1)
	}
	return !s.handsOver(hash) && s.yieldsToSecondHash(hash)
}

// isSecondHash reports whether hash is the v2 hash of a hybrid that is tracked by its v1 hash. A row of its
// own, which it can have got before that was known, is served only while the hybrid is deleted.
func (s *state) isSecondHash(hash model.InfoHash) bool {
	v1, hybrid := s.hybrids[hash]
	if !hybrid || v1 == hash {
		return false
	}
	_, own := s.rowOfHash(hash)
	return !own || !s.deleted(v1)
}

// checkNotSecondHash refuses, from feature level 3, to give a hybrid's v2 hash a row. One that it has
// may be imported again, and counts nothing.
func (s *state) checkNotSecondHash(hash model.InfoHash) error {
	if _, own := s.rowOfHash(hash); !own && s.policy.Follows(model.SiteIDs) && s.isSecondHash(hash) && !s.deleted(s.hybrids[hash]) {
		return fsm.Refuse(fsm.Invalid, "info_hash: is the second hash of the hybrid torrent %s, which counts its transfers", s.hybrids[hash])
	}
	return nil
}
