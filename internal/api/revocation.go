package api

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternhold/lanternhold/internal/api/fanout"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/fsm"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// HostRef names a witness host.
type HostRef struct {
	ID model.HostID `path:"id" arg:"" help:"The witness machine's id."`
}

// Revocation is what voiding a machine's evidence does.
type Revocation struct {
	Delay
	Host              model.HostID       `json:"machine"`
	Name              string             `json:"name"`
	AlreadyRevoked    bool               `json:"already_revoked" help:"Whether another request had revoked it."`
	ConvictionsUndone int                `json:"convictions_undone"`
	BansLifted        int                `json:"bans_lifted"`
	Awarded           int64              `json:"awarded" help:"The credit that would be given back now, in all. Each member's entries say what was."`
	Members           []RevocationEffect `json:"members" help:"The members whose standing changes, and then those who are only paid."`
	Unchanged         int                `json:"unchanged" help:"The members who lose some evidence, and whose standing and credit stay as they are."`
	Seen              string             `json:"seen" help:"Give this with the revocation, so that it is refused if it would now lift other convictions or bans."`
}

// RevocationEffect is what a revocation does for one member.
type RevocationEffect struct {
	ledger.VoidEffect
	Unbanned bool `json:"unbanned"`
}

// Summary puts the effect in a sentence. It gives no amount, since verdicts go on until the evidence is void.
func (e *RevocationEffect) Summary() string {
	var parts []string
	if e.Before != e.After {
		parts = append(parts, fmt.Sprintf("was %v and is %v", e.Before, e.After))
	}
	if e.Unbanned {
		parts = append(parts, "its ban is lifted")
	}
	if e.Awarded > 0 {
		parts = append(parts, "is paid what the machine's evidence cost it")
	}
	return strings.Join(parts, ", ") + "."
}

// PreviewRevocation changes nothing.
var PreviewRevocation = operation("machines.preview_revocation", "GET /v1/witness-machines/{id}/revocation", ScopeReview,
	"List the members whom revoking a machine would affect.",
	func(c call, r *HostRef) (Revocation, error) { return c.previewRevocation(r.ID) })

func (s *Service) previewRevocation(id model.HostID) (Revocation, error) {
	m, err := s.Directory.Host(id)
	if err != nil {
		return Revocation{}, err
	}
	parts, delay, err := fromServing(s.Layout.MemberGroups(), func(group fsm.Group) ([]ledger.VoidEffect, error) {
		return ledger.ReadPages(func(from uint64) (ledger.VoidPage, error) {
			return ledger.PreviewVoid.Call(s.Cluster, group, &ledger.VoidRequest{Host: id, From: from})
		})
	})
	if err != nil {
		return Revocation{}, err
	}
	result := Revocation{Delay: delay, Host: id, Name: m.Name, AlreadyRevoked: m.Revoked}
	for _, effect := range slices.Concat(fanout.Present(parts)...) {
		if effect.Before == effect.After && effect.Awarded == 0 {
			result.Unchanged++
			continue
		}
		undone, unbanned := effect.Before == judge.Convicted && effect.After != judge.Convicted, false
		if undone {
			if unbanned, err = s.liftsBan(effect.Member, id); err != nil {
				return Revocation{}, err
			}
		}
		result.Members = append(result.Members, RevocationEffect{effect, unbanned})
		result.Awarded = model.Add(result.Awarded, effect.Awarded)
		if undone {
			result.ConvictionsUndone++
		}
		if unbanned {
			result.BansLifted++
		}
	}
	slices.SortFunc(result.Members, func(a, b RevocationEffect) int {
		return cmp.Or(cmp.Compare(int(b.Before)-int(b.After), int(a.Before)-int(a.After)), cmp.Compare(a.Member, b.Member))
	})
	digest := sha256.New()
	for _, effect := range result.Members {
		if effect.Before == judge.Convicted && effect.After != judge.Convicted {
			_, _ = fmt.Fprintln(digest, effect.Member, effect.Unbanned) // a hash never fails
		}
	}
	result.Seen = hex.EncodeToString(digest.Sum(nil)[:8])
	return result, nil
}

// liftsBan asks the member's own record, since a ban on staff's judgment outlasts a conviction.
func (s *Service) liftsBan(member model.MemberID, revoked model.HostID) (bool, error) {
	account, err := askLedger(s, member, ledger.GetMember, &member)
	account.Void(revoked, new(s.Directory.Policy()))
	return account.Banned && !account.KeepsBan(), err
}

// HostRevocation is a machine to revoke, and why.
type HostRevocation struct {
	HostRef
	Reason string `json:"reason" required:"" help:"Why, for the audit log."`
	Seen   string `json:"seen,omitempty" help:"The seen of the preview that you read."`
}

// RevokeHost revokes a witness host.
var RevokeHost = operation("machines.revoke", "POST /v1/witness-machines/{id}/revocation", ScopeAdmin,
	"End a machine's token and void its evidence by new entries. It cannot be undone.",
	func(c call, r *HostRevocation) (Revocation, error) {
		affected, err := c.previewRevocation(r.ID)
		if err != nil || affected.AlreadyRevoked {
			affected.AlreadyRevoked = affected.AlreadyRevoked && !c.repeated() // or else this request did it
			return affected, err
		}
		// What it does to the members of a shard that is down could be neither shown nor logged.
		if err := affected.failure(); err != nil {
			return affected, err
		}
		if r.Seen != "" && r.Seen != affected.Seen {
			return affected, fsm.Refuse(fsm.Conflict, "revoking machine %d would now lift other convictions or bans than you were shown; nothing was changed, so look again", r.ID)
		}
		notes := &directory.Riders{Notes: c.effectNotes(affected.Members)}
		return affected, doWith(c, directory.RevokeNotedHost, &directory.HostNote{Host: r.ID, Reason: r.Reason}, notes)
	})

// effectsLoggedMax bounds the entries of one revocation. Each member's own history has the rest.
const effectsLoggedMax = 200

// effectNotes says, for the audit log, who is lifted, unbanned or paid.
func (c call) effectNotes(effects []RevocationEffect) (notes []directory.Act) {
	for _, effect := range effects[:min(len(effects), effectsLoggedMax)] {
		note := newAct(c.act.Actor, "members.void_evidence", fmt.Sprintf("/v1/members/%d", effect.Member), effect.Summary())
		note.ID = c.act.ID ^ uint64(effect.Member)<<1 // the same in every attempt
		notes = append(notes, note)
	}
	return notes
}
