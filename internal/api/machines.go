package api

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lanternhold/lanternhold/internal/core/codec"
	"github.com/lanternhold/lanternhold/internal/core/directory"
	"github.com/lanternhold/lanternhold/internal/core/machine"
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
		token := c.newToken(directory.HolderWitness)
		hash := directory.HashSecret(token)
		if err := do(c, directory.AddMachine, &directory.Credential{Hash: hash, Name: r.Name}); err != nil {
			return MachineToken{}, err
		}
		credential, _ := c.Directory.Credential(hash)
		return MachineToken{credential.Machine, r.Name, token}, nil
	})

// The operations that end a machine's token and keep its evidence.
var (
	RotateMachineToken = operation("machines.rotate", "POST /v1/witness-machines/{id}/token", ScopeAdmin,
		"Give a machine a new token, and end the old one at once. Its evidence is kept.",
		func(c call, r *MachineRef) (MachineToken, error) {
			first, err := c.Directory.FirstToken(r.ID)
			if err := cmp.Or(err, c.needLevel2()); err != nil {
				return MachineToken{}, err
			}
			token := c.newToken(directory.HolderWitness) + model.TokenSpoolSeparator + model.SpoolName(first)
			if err := do(c, directory.RotateToken, &directory.Credential{Hash: directory.HashSecret(token), Machine: r.ID}); err != nil {
				return MachineToken{}, err
			}
			m, err := c.Directory.Machine(r.ID)
			return MachineToken{m.ID, m.Name, token}, err
		})
	RetireMachine = operation("machines.retire", "POST /v1/witness-machines/{id}/retirement", ScopeAdmin,
		"End a machine's token for good. Its evidence is kept.",
		func(c call, r *MachineRef) (Done, error) {
			if err := c.needLevel2(); err != nil {
				return done(err)
			}
			return done(do(c, directory.RetireMachine, &directory.MachineNote{Machine: r.ID}))
		})
)

func (s *Service) needLevel2() error {
	if policy := s.Directory.Policy(); !policy.Has(model.Level2) {
		return machine.Refuse(machine.Conflict, "this needs feature level 2; upgrade every node first")
	}
	return nil
}

// Machine is a witness machine and how it is doing.
type Machine struct {
	ID            model.MachineID `json:"id"`
	Name          string          `json:"name"`
	State         string          `json:"state" help:"live, capped, silent, new, retired or revoked."`
	Addrs         []netip.Addr    `json:"addresses"`
	Version       string          `json:"version" help:"Empty for a process of feature level 1."`
	LastSeenMs    int64           `json:"last_seen_at"`
	Witnesses     int             `json:"witnesses"`
	BytesPerSec   int64           `json:"bytes_per_sec" help:"Its bandwidth budget."`
	Reports       int64           `json:"reports"`
	LagMs         int64           `json:"lag_ms" help:"How long after its period the latest report arrived."`
	Received      int64           `json:"received" help:"Its spend: all payload downloaded."`
	MonthBytes    int64           `json:"month_bytes" help:"Payload in this calendar month, by its own count."`
	MonthBytesMax int64           `json:"month_bytes_max" help:"Its monthly cap, or zero."`
	Verified      int64           `json:"verified"`
	OpenStays     int64           `json:"open_stays"`
	SilentStays   int64           `json:"silent_stays" help:"Stays that ended without a final report."`
	Compared      int64           `json:"compared" help:"Its reports on members whom other machines have also met."`
	Contrary      int64           `json:"contrary" help:"Those that said the opposite of the other machines."`
	Flag          string          `json:"flag" help:"Why staff should look at it, or why it was revoked."`
	Problems      []Problem       `json:"problems" help:"What its operator should mend."`
}

// The State of a machine that can be given assignments, and of one that has stopped asking for them.
const (
	MachineLive   = "live"
	MachineSilent = "silent"
)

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
		list.Voiding = books.Voiding && len(c.Directory.Policy().RevokedMachines) > 0
		list.Machines, err = c.Machines()
		for _, tally := range books.Tallies {
			if i := int(tally.Machine) - 1; i >= 0 && i < len(list.Machines) {
				list.Machines[i].Compared, list.Machines[i].Contrary = tally.Samples, tally.Contrary
			}
		}
		return list, err
	})

// Machines describes the witness machines, but for Compared and Contrary. With an
// error, they lack the work of the shards that did not answer.
func (s *Service) Machines() (machines []Machine, _ error) {
	policy, nowMs := s.Directory.Policy(), s.NowMs()
	for _, m := range s.Directory.Machines() {
		status := &m.Host.Status
		machines = append(machines, Machine{
			ID: m.ID, Name: m.Name, State: stateOf(&m, &policy, nowMs), Addrs: m.Addrs(), Version: status.Version, LastSeenMs: m.LastSeenMs,
			Witnesses: len(m.Witnesses), BytesPerSec: m.BytesPerSec, MonthBytes: status.MonthBytes, MonthBytesMax: status.MonthBytesMax,
			Flag: m.Flag, Problems: problemsOf(&m, &policy, nowMs),
		})
	}
	return machines, s.addWork(machines)
}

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

func stateOf(m *directory.WitnessMachine, policy *model.Policy, nowMs int64) string {
	switch {
	case m.Revoked:
		return "revoked"
	case m.Host.Retired:
		return "retired"
	case m.Live(policy, nowMs):
		return MachineLive
	case m.LastSeenMs == 0:
		return "new"
	case m.Host.Status.Capped() && m.SeenLately(policy, nowMs):
		return "capped"
	}
	return MachineSilent
}
