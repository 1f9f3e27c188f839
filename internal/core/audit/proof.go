package audit

import (
	"errors"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/evidence"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// noteWitnesses tells the shards that witnesses are at work, and in which torrents that wait for a piece they can ask for one.
func (r *round) noteWitnesses() (missed error) {
	byShard := map[fsm.Group]torrent.AuditableTorrents{}
	for _, hash := range r.needProof {
		group := r.Layout.TorrentGroup(hash)
		torrents := byShard[group]
		if r.torrents[hash] == nil {
			torrents.Without = append(torrents.Without, hash)
		} else {
			torrents.With = append(torrents.With, hash)
		}
		byShard[group] = torrents
	}
	for _, group := range r.surveyed {
		if torrents := byShard[group]; r.policy.Follows(model.ProofOfPossession) {
			_, err := torrent.NoteWitnesses.Call(r.Caller, group, &torrents)
			missed = errors.Join(missed, err)
		}
	}
	return missed
}

// lapsedSamples is how often a member whose proof has lapsed is asked in vain. Two hosts must agree to refute it.
const lapsedSamples = 2

// passOverProved takes out of the free downloaders, from level 3, those of whom another piece would
// tell nothing. While a member is audited it can have no trial in that swarm.
func (r *round) passOverProved() (missed error) {
	if !r.policy.Follows(model.ProofOfPossession) {
		return nil
	}
	priors := map[model.MemberID]evidence.Prior{}
	for _, group := range r.Layout.MemberGroups() {
		var members ledger.MemberIDs
		for i := range r.free {
			if r.Layout.MemberGroup(r.free[i].Member) == group {
				members = append(members, r.free[i].Member)
			}
		}
		for page := range slices.Chunk(members, pageItems) {
			found, err := ledger.Priors.Call(r.Caller, group, &page)
			if missed = errors.Join(missed, err); err != nil {
				break
			}
			for _, prior := range found {
				priors[prior.Member] = prior
			}
		}
	}
	r.free = slices.DeleteFunc(r.free, func(c torrent.Candidate) bool {
		prior := priors[c.Member]
		refuted := r.policy.Follows(model.DrawnPieces) && prior.Possession == evidence.PossessionRefuted
		if refuted || c.ProofLapsed && c.Audits.Sampled < lapsedSamples {
			return false
		}
		return prior.Possession == evidence.PossessionProved || prior.EverVerified && c.Audits.Sampled > 0
	})
	return missed
}
