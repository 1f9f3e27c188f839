package directory

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/model"
)

// These work outside the log. They are for the state in a backup, from which every founder
// of a restored cluster starts, and never for a running replica.

// StartMovingIn sets Settings.MovingIn.
func (d *Directory) StartMovingIn() { d.settings.MovingIn = true }

// ForgetNodes drops the credentials that belong to the old cluster's machines, and which a restore replaces: the
// operator's tokens of a rotation, and the front-end nodes' tokens, which pin the old authority. Their PortSettings go too.
func (d *Directory) ForgetNodes() {
	d.operatorTokens.byNode, d.operatorTokens.leftBy, d.ports = nil, nil, nil
	maps.DeleteFunc(d.credentials, func(_ SecretHash, c Credential) bool { return c.Holder == HolderOperator || c.Holder == HolderFrontEnd })
}

// NoteRestore sets Settings.RestoredToMs and AfterRestore, and marks the multipliers as the backup's. It needs feature level 5.
func (d *Directory) NoteRestore(takenAtMs int64) {
	d.settings.repeated = model.Period{}
	d.settings.RestoredToMs, d.settings.AfterRestore = takenAtMs, true
	d.settings.UpFromBackup, d.settings.DownFromBackup = true, true
}

// NoteParent takes the epoch of the cluster that the backup is of, or zero if it may lack something from before its moment. It needs feature level 7.
func (d *Directory) NoteParent(epoch uint64) { d.parent = epoch }

// LogLength returns the number of the audit log's last entry.
func (d *Directory) LogLength() uint64 { return d.log.length }

// DecidedAfter returns, in order, the members whose Standing was copied after more steps than a ledger has.
func (d *Directory) DecidedAfter(steps func(model.MemberID) uint32) (members []model.MemberID) {
	for id, standing := range d.standings {
		if standing.Steps > steps(id) {
			members = append(members, id)
		}
	}
	slices.Sort(members)
	return members
}

// CatchUpWith takes over a shard's policy if this copy has missed it, and reports whether it had.
// The shard would otherwise pass over every change until the revisions had met.
func (d *Directory) CatchUpWith(policy model.Policy, nowMs int64) (missed bool) {
	policy.Level, policy.CompactHistory = max(policy.Level, d.policy.Level), policy.CompactHistory || d.policy.CompactHistory
	if policy.Revision < d.policy.Revision || bytes.Equal(codec.Encode(&policy), codec.Encode(&d.policy)) {
		return false
	}
	if d.policy.ConvictionsPaused && !policy.ConvictionsPaused {
		d.settings.ResumedAtMs, d.permits = nowMs, nil
	}
	d.policy, d.settings.intervalFallsAtMs = policy, 0
	if policy.ShorterIntervalMs != 0 {
		d.settings.intervalFallsAtMs = nowMs + shorteningMs(&policy)
	}
	for _, id := range policy.RevokedHosts {
		// A new machine under a revoked id would have all its evidence voided, so the ids stay taken.
		for len(d.hosts) < int(id) {
			d.hosts = append(d.hosts, WitnessHost{ID: model.HostID(len(d.hosts) + 1), Name: "lost with a disk", CreatedAtMs: nowMs, Host: Host{Retired: true}})
		}
		if m := &d.hosts[id-1]; !m.Revoked {
			m.Revoked, m.Flag = true, "revoked after the salvaged directory ends"
			d.endTokens(id)
		}
	}
	return true
}
