package api

import (
	"cmp"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/model"
	"github.com/lanternhold/lanternhold/internal/core/torrent"
)

// NewMachine names a witness machine to add.
type NewMachine struct {
	Name string `json:"name" required:"" arg:"" help:"A label for staff. Each call adds a machine, whatever its name."`
}

// MachineToken is a new witness machine and its token, which is shown only once.
type MachineToken struct {
	ID    model.MachineID `json:"id"`
	Name  string          `json:"name"`
	Token string          `json:"token"`
}

// AddMachine adds a witness machine.
var AddMachine = operation("machines.add", "POST /v1/witness-machines", ScopeAdmin,
	"Add a witness machine. Its token opens the witness routes and no others.",
	func(c call, r *NewMachine) (MachineToken, error) {
		token := newToken(directory.HolderWitness)
		hash := directory.HashSecret(token)
		if err := do(c, directory.AddMachine, &directory.Credential{Hash: hash, Name: r.Name}); err != nil {
			return MachineToken{}, err
		}
		credential, _ := c.Directory.Credential(hash)
		return MachineToken{credential.Machine, r.Name, token}, nil
	})

// Machine is a witness machine and how it is doing.
type Machine struct {
	ID          model.MachineID `json:"id"`
	Name        string          `json:"name"`
	State       string          `json:"state" help:"live, silent, new or revoked."`
	LastSeenMs  int64           `json:"last_seen_at"`
	Witnesses   int             `json:"witnesses"`
	BytesPerSec int64           `json:"bytes_per_sec" help:"Its bandwidth budget."`
	Reports     int64           `json:"reports"`
	LagMs       int64           `json:"lag_ms" help:"How long after its period the latest report arrived."`
	Received    int64           `json:"received" help:"Its spend: all payload downloaded."`
	Verified    int64           `json:"verified"`
	OpenStays   int64           `json:"open_stays"`
	SilentStays int64           `json:"silent_stays" help:"Stays that ended without a final report."`
	Compared    int64           `json:"compared" help:"Its reports on members whom other machines have also met."`
	Contrary    int64           `json:"contrary" help:"Those that said the opposite of the other machines."`
	Flag        string          `json:"flag" help:"Why staff should look at it, or why it was revoked."`
}

// MachineLive is the State of a machine that can be given assignments.
const MachineLive = "live"

// MachineList is every witness machine.
type MachineList struct {
	Machines []Machine `json:"machines"`
	Voiding  bool      `json:"voiding" help:"Whether a revoked machine's evidence may still be in force somewhere."`
}

// ListMachines lists the witness machines.
var ListMachines = operation("machines.list", "GET /v1/witness-machines", ScopeReview, "Witness machines: health, lag, spend and flags.",
	func(c call, _ *None) (list MachineList, _ error) {
		books, err := c.ledgerStats(0)
		if err != nil {
			return list, err
		}
		policy := c.Directory.Policy()
		list.Voiding = books.Voiding && len(policy.RevokedMachines) > 0
		for _, m := range c.Directory.Machines() {
			list.Machines = append(list.Machines, Machine{
				ID: m.ID, Name: m.Name, State: c.stateOf(&m, &policy), LastSeenMs: m.LastSeenMs, Witnesses: len(m.Witnesses),
				BytesPerSec: m.BytesPerSec, Flag: m.Flag,
			})
		}
		for _, tally := range books.Tallies {
			if i := int(tally.Machine) - 1; i >= 0 && i < len(list.Machines) {
				list.Machines[i].Compared, list.Machines[i].Contrary = tally.Samples, tally.Contrary
			}
		}
		return list, c.addWork(list.Machines)
	})

func (s *Service) addWork(machines []Machine) error {
	shards, err := callEach(s, s.Layout.TorrentGroups(), torrent.WitnessMachines, &codec.Empty{})
	work := slices.Concat(shards...)
	slices.SortFunc(work, func(a, b torrent.MachineWork) int { return cmp.Compare(a.LastReportAtMs, b.LastReportAtMs) })
	for _, w := range work {
		if w.Machine == 0 || int(w.Machine) > len(machines) {
			continue
		}
		m := &machines[w.Machine-1]
		m.Reports, m.OpenStays, m.SilentStays, m.LagMs = m.Reports+w.Reports, m.OpenStays+w.OpenStays, m.SilentStays+w.SilentStays, w.LagMs
		m.Received, m.Verified = model.Add(m.Received, w.ReceivedBytes), model.Add(m.Verified, w.VerifiedBytes)
	}
	return err
}

func (s *Service) stateOf(m *directory.WitnessMachine, policy *model.Policy) string {
	switch {
	case m.Revoked:
		return "revoked"
	case m.Live(policy, s.NowMs()):
		return MachineLive
	case m.LastSeenMs == 0:
		return "new"
	}
	return "silent"
}
