package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/judge"
	"github.com/lanternhold/lanternhold/internal/core/ledger"
	"github.com/lanternhold/lanternhold/internal/core/machine"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// MachineRef names a witness machine.
type MachineRef struct {
	ID model.MachineID `path:"id" arg:"" help:"The witness machine's id."`
}

// Revocation is what voiding a machine's evidence does.
type Revocation struct {
	Machine           model.MachineID     `json:"machine"`
	Name              string              `json:"name"`
	ConvictionsUndone int                 `json:"convictions_undone"`
	Awarded           int64               `json:"awarded" help:"The credit given back in all."`
	Members           []ledger.VoidEffect `json:"members" help:"The members affected, those whose standing changes first."`
}

// PreviewRevocation changes nothing.
var PreviewRevocation = operation("machines.preview_revocation", "GET /v1/witness-machines/{id}/revocation", ScopeReview,
	"List the members whom revoking a machine would affect.",
	func(c call, r *MachineRef) (Revocation, error) { return c.previewRevocation(r.ID) })

func (s *Service) previewRevocation(id model.MachineID) (Revocation, error) {
	m, err := s.Directory.Machine(id)
	if err != nil {
		return Revocation{}, err
	}
	parts, err := each(s.Layout.MemberGroups(), func(group machine.Group) ([]ledger.VoidEffect, error) {
		return ledger.ReadPages(func(from uint64) (ledger.VoidPage, error) {
			return ledger.PreviewVoid.Call(s.Cluster, group, &ledger.VoidRequest{Machine: id, From: from})
		})
	})
	result := Revocation{Machine: id, Name: m.Name, Members: slices.Concat(parts...)}
	for _, effect := range result.Members {
		result.Awarded = model.Add(result.Awarded, effect.Awarded)
		if effect.Before == judge.Convicted && effect.After != judge.Convicted {
			result.ConvictionsUndone++
		}
	}
	slices.SortFunc(result.Members, func(a, b ledger.VoidEffect) int {
		return cmp.Or(cmp.Compare(int(b.Before)-int(b.After), int(a.Before)-int(a.After)), cmp.Compare(a.Member, b.Member))
	})
	return result, err
}

// MachineRevocation is a machine to revoke, and why.
type MachineRevocation struct {
	MachineRef
	Reason string `json:"reason" required:"" help:"Why, for the audit log."`
}

// RevokeMachine revokes a witness machine.
var RevokeMachine = operation("machines.revoke", "POST /v1/witness-machines/{id}/revocation", ScopeAdmin,
	"End a machine's token and void its evidence by new entries. It cannot be undone.",
	func(c call, r *MachineRevocation) (Revocation, error) {
		affected, err := c.previewRevocation(r.ID)
		if err != nil {
			return affected, err
		}
		return affected, do(c, directory.RevokeMachine, &directory.MachineNote{Machine: r.ID, Reason: r.Reason})
	})
